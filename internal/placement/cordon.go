package placement

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// maxCordons bounds the list that every batch's header repeats.
const maxCordons = 256

// cordonID is how a cordon is stored: among the ids of drained workers, where a build that
// knows no cordons ignores it, and so can still be rolled back to. It is even, and so no worker's own.
func cordonID(name string) uint64 { return xxhash.Sum64String(name)&^1 | 1<<63 }

func isCordon(id uint64) bool { return id&1 == 0 && id>>63 == 1 }

// Cordon starts or stops the drain of every worker of a name, those yet to start included.
// It reports false for a cordon too many, and for lifting one that is not there.
func (p *Placer) Cordon(name string, on bool) bool { return p.cordon(cordonID(name), on) }

func (p *Placer) cordon(id uint64, on bool) bool {
	switch i, found := slices.BinarySearch(p.cordons, id); {
	case found && !on:
		p.cordons = slices.Delete(p.cordons, i, i+1)
	case !found && on && len(p.cordons) < maxCordons:
		p.cordons = slices.Insert(p.cordons, i, id)
	case !found:
		return false
	}
	for _, w := range p.workers {
		p.applyCordon(w)
	}
	return true
}

func (p *Placer) applyCordon(w *worker) {
	w.cordoned = len(p.cordons) > 0 && slices.Contains(p.cordons, cordonID(w.identity.GetName()))
}
