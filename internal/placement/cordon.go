package placement

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// maxCordons bounds the cordons, and the drains of absent workers, since every batch's header repeats them.
const maxCordons = 256

// cordonID is how a cordon is stored: among the ids of drained workers, where a build that
// knows no cordons ignores it, and so can still be rolled back to. It is even, and so no worker's own.
func cordonID(name string) uint64 { return xxhash.Sum64String(name)&^1 | 1<<63 }

func isCordon(id uint64) bool { return id&1 == 0 && id>>63 == 1 }

// Cordon starts or stops the drain of every worker of a name, those yet to start included.
// Stopping also ends the drains of those that are absent. It reports false for a cordon too many, and if there is nothing to stop.
func (p *Placer) Cordon(name string, on bool) bool {
	recalled := !on && p.dropAbsent(func(a absentee) bool { return a.name == name })
	return p.cordon(cordonID(name), on) || recalled
}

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

// Drain starts or stops an operator's drain, and reports whether the worker is known.
func (p *Placer) Drain(id uint64, on bool) bool {
	i, found := p.find(id)
	if found {
		p.workers[i].drained = on
	}
	return found || !on && p.recallDrain(id)
}

// Drained lists the workers that an operator is draining, and the cordons.
func (p *Placer) Drained() []uint64 {
	ids := slices.Clone(p.cordons)
	for _, a := range p.absent {
		ids = append(ids, a.id)
	}
	for _, w := range p.workers {
		if w.drained {
			ids = append(ids, w.ID)
		}
	}
	return ids
}

// absentee is a drained worker that has been forgotten and may come back. Its name is not stored, so a later leader lacks it.
type absentee struct {
	id   uint64
	name string
}

// rememberDrain keeps the drain of a worker that is out of touch, as in the maintenance that it was drained for.
func (p *Placer) rememberDrain(a absentee) {
	p.absent = append(p.absent[max(len(p.absent)+1-maxCordons, 0):], a)
}

// recallDrain takes back what rememberDrain has kept, and reports whether it had the worker.
func (p *Placer) recallDrain(id uint64) bool {
	return p.dropAbsent(func(a absentee) bool { return a.id == id })
}

func (p *Placer) dropAbsent(matches func(absentee) bool) bool {
	before := len(p.absent)
	p.absent = slices.DeleteFunc(p.absent, matches)
	return len(p.absent) < before
}
