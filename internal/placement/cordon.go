package placement

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/lanternwork/lantern/internal/roomlog"
)

// maxCordons bounds the cordons, and the drains of absent workers, since every batch's header repeats them.
const maxCordons = 256

// cordonID is how a cordon is stored: among the ids of drained workers, where a build that
// knows no cordons ignores it, and so can still be rolled back to. It is even, and so no worker's own.
func cordonID(name string) uint64 { return xxhash.Sum64String(name)&^1 | 1<<63 }

func isCordon(id uint64) bool { return id&1 == 0 && id>>63 == 1 }

// Cordon starts or stops the drain of every worker of a name, those yet to start included.
// Stopping also ends the drains of that name's workers, absent or not. It reports false for a cordon too many, and if there is nothing to stop.
func (p *Placer) Cordon(name string, on bool) bool {
	recalled := !on && p.dropAbsent(func(d roomlog.Drain) bool { return d.Name == cordonID(name) })
	for _, w := range p.workers {
		if !on && w.drained && w.Identity.GetName() == name {
			w.drained, recalled = false, true
		}
	}
	return p.cordon(cordonID(name), on) || recalled
}

// Cordons returns their ids.
func (p *Placer) Cordons() []uint64 { return slices.Clone(p.cordons) }

// CopyCordon starts one that another shard has, and reports false if it cannot.
func (p *Placer) CopyCordon(id uint64) bool { return isCordon(id) && p.cordon(id, true) }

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
	w.cordoned = len(p.cordons) > 0 && slices.Contains(p.cordons, cordonID(w.Identity.GetName()))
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
func (p *Placer) Drained() []roomlog.Drain {
	var drains []roomlog.Drain
	for _, id := range p.cordons {
		drains = append(drains, roomlog.Drain{ID: id})
	}
	drains = append(drains, p.absent...)
	for _, w := range p.workers {
		if w.drained {
			drains = append(drains, w.drain())
		}
	}
	return drains
}

// drain has the worker's name too, since an operator undoes a drain by name, and the worker may be out of touch by then.
func (w *worker) drain() roomlog.Drain {
	return roomlog.Drain{ID: w.ID, Name: cordonID(w.Identity.GetName())}
}

// rememberDrain keeps the drain of a worker that is out of touch, as in the maintenance that it was drained for.
func (p *Placer) rememberDrain(d roomlog.Drain) {
	p.absent = append(p.absent[max(len(p.absent)+1-maxCordons, 0):], d)
}

// recallDrain takes back what rememberDrain has kept, and reports whether it had the worker.
func (p *Placer) recallDrain(id uint64) bool {
	return p.dropAbsent(func(d roomlog.Drain) bool { return d.ID == id })
}

func (p *Placer) dropAbsent(matches func(roomlog.Drain) bool) bool {
	before := len(p.absent)
	p.absent = slices.DeleteFunc(p.absent, matches)
	return len(p.absent) < before
}
