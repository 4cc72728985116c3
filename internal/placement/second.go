package placement

import (
	"cmp"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"slices"
)

// Clients also keep a path to a room's second standby, so that they have one left when the first takes over, fails, or
// gives way to the destination of a move. It is chosen as the first's standby. It has no copy of the room, and its duties are no load.

// secondTo returns the second standby that should go with a first, or nil.
// Beside a first that is new to the clients it is one that they know, so that they never have to replace both.
func (p *Placer) secondTo(first *worker, r *room) *worker {
	if first == nil || r.standbyOfLog {
		return nil
	}
	known := slices.DeleteFunc([]*worker{r.standby, r.second}, func(w *worker) bool { return w == first || w == nil || p.gone(w) && !w.Alive() })
	if len(known) == 0 {
		return p.bestSecond(first, r)
	}
	unproven := p.onlySecondPaired(r)
	if unproven {
		slices.Reverse(known) // The first of equals is kept.
	}
	unfitness := func(w *worker) int {
		if p.gone(w) {
			return nearnessLimit
		}
		return nearness(w, first, r)
	}
	fittest := func(workers ...*worker) *worker {
		return slices.MinFunc(workers, func(a, b *worker) int { return cmp.Compare(unfitness(a), unfitness(b)) })
	}
	kept, firstIsNew := fittest(known...), first != r.second && (first != r.standby || unproven)
	if firstIsNew { //mutant:keep-a-standby
		return kept
	}
	if p.gone(kept) || p.tooNear(kept, first, r) {
		return fittest(kept, p.bestSecond(first, r))
	}
	return kept
}

// wantsOtherSecond leaves one in place while it may be the only standby that the clients have.
func (p *Placer) wantsOtherSecond(r *room) bool {
	if r.standby == nil || r.standbyOfLog || p.onlySecondPaired(r) {
		return false
	}
	return p.gone(r.second) || p.tooNear(r.second, r.standby, r)
}

// gone holds for nil, and for a worker that has failed or is leaving.
func (p *Placer) gone(w *worker) bool { return !p.expected(w) && p.ownFlaws(w) == flawMissing }

// tooNear reports that the fleet probably has a worker that is farther from a room's first standby, or from its owner.
func (p *Placer) tooNear(second, first *worker, r *room) bool {
	if p.expected(second) || p.expected(first) {
		return false
	}
	return closeness(second, first) > p.unavoidable.ofFirst || closeness(second, r.owner) > p.unavoidable.ofSecond
}

// nearness is under nearnessLimit. Closeness to the first standby outweighs that to the owner.
func nearness(second, first *worker, r *room) int {
	return 3*closeness(second, first) + closeness(second, r.owner)
}

const nearnessLimit = 9

// bestSecond draws lots among equals. Any count of duties would have the same two workers follow each other in many rooms.
func (p *Placer) bestSecond(first *worker, r *room) *worker {
	name := fnv.New64a()
	_, _ = name.Write([]byte(r.name)) // A hash takes everything.
	lots := rand.New(rand.NewPCG(name.Sum64(), first.ID))
	return cheapestOf(p.sample(&p.nextSecond), func(w *worker) float64 {
		if w == r.owner || w == first || !w.serving() || !w.InReach() {
			return math.Inf(1)
		}
		ownFlaws := p.flaws(w, r, r.now, hotFill) - closeness(w, r.owner)
		return float64(nearnessLimit*ownFlaws+nearness(w, first, r)) + lots.Float64()
	})
}
