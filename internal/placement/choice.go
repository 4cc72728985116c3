package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// awayFactor makes a worker seem fuller to every shard but its home. Shards that
	// place rooms at the same moment then choose different workers, and most of a
	// worker's writes go to one leader, in fewer packets.
	awayFactor = 1.25
	// largeNeighbour is how much fuller each large room makes a worker seem to another.
	largeNeighbour = 0.2

	// standbyBonus is how much fuller than the emptiest worker a room's standby may be, when all are short of space.
	standbyBonus = 0.05

	// penaltyUnproven keeps rooms off a worker that may crash again, unless the others are all but full.
	penaltyUnproven = maxLoad

	// Penalties rank the last resorts. Each outweighs any difference in fill.
	penaltyLost      = 100
	penaltyNear      = 2
	penaltyTight     = 5
	penaltyFlaw      = 10
	penaltyVictim    = 10
	penaltyCrowded   = 1e4
	penaltyUntrusted = 1e5
	penaltyDraining  = 1e6
)

// cheapest returns the live worker with the lowest cost, or
// nil. An infinite cost rules a worker out.
func (p *Placer) cheapest(cost func(*worker) float64) (best *worker) {
	lowest := math.Inf(1)
	for _, w := range p.workers {
		if !w.alive() || w.Lost() {
			continue
		}
		if c := cost(w); c < lowest {
			best, lowest = w, c
		}
	}
	return best
}

// searchesPerStep bounds the work that can wait, since the shard commits nothing during a Step.
const searchesPerStep = 32

// maySearch counts one pass over the workers, or over one worker's rooms, and reports whether the step has time for it.
func (p *Placer) maySearch() bool {
	p.searches++
	return p.searches <= searchesPerStep
}

// cost ranks a worker as a room's next owner.
func (p *Placer) cost(w *worker, r *room) float64 {
	// Rooms that arrive together count twice: their people all resume at once,
	// so even an empty worker should not get the whole storm.
	extra, factor := r.weight()+w.arriving, 1.0
	if !w.home() {
		// Its home shard is filling it too, probably as fast as this one fills its own.
		extra, factor = extra+p.homeHeadroom, awayFactor
	}
	cost := factor * p.fill(w, extra)
	if w == r.standby && !r.suspect() {
		cost -= standbyBonus
	}
	if r.quickCrashes > 1 {
		cost += float64(w.arriving) / float64(max(r.weight(), 1)) // Only parting the suspects shows which is guilty.
	}
	if r.large() {
		cost += largeNeighbour * float64(w.largeRooms())
	}
	if r.quarantined {
		// It harms the fewest beside its own kind, or else on the emptiest worker.
		cost += penaltyVictim * float64(len(w.rooms)-w.quarantined)
	} else if w.quarantined > 0 {
		cost += penaltyCrowded
	}
	if !p.trusted(w) || p.avoided(w, r) {
		cost += penaltyUntrusted
	}
	if p.unproven(w) {
		cost += penaltyUnproven
	}
	if w.draining() {
		cost += penaltyDraining
	}
	return cost
}

// inReach reports whether the store, gateways and clients all get through to a worker, for all that is known.
func (w *worker) inReach() bool {
	return !w.suspected() && !w.Heartbeat.GetUnreached() && !w.Heartbeat.GetNeverLinked() && !w.outOfReach
}

// sound reports whether a worker is in reach and has served its probation.
func (p *Placer) sound(w *worker) bool { return w.inReach() && !p.now.Before(w.trustedAt) }

// trusted reports whether a worker is sound, and not sick either.
func (p *Placer) trusted(w *worker) bool { return p.sound(w) && !p.unwell(w) }

// maxClaims keeps a commit to about half a megabyte. It is the rooms of 30 full workers.
const maxClaims = 4096

// rehome finds owners for the rooms that have none. It is never refused for
// want of capacity: a crowded call is better than none.
func (p *Placer) rehome() {
	if len(p.unassigned) == 0 || !slices.ContainsFunc(p.workers, (*worker).alive) {
		return
	}
	for _, r := range slices.SortedFunc(maps.Keys(p.unassigned), suspectsFirst) {
		if len(p.plan.Moves) == maxClaims {
			return
		}
		cause, why := logpb.Claim_CAUSE_FAILED, WhyFailed
		if r.owner.failed == "" {
			cause, why = logpb.Claim_CAUSE_RELEASED, WhyReleased
		}
		if p.now.Before(r.notBefore) {
			if to := p.placeDuringBackOff(r); to != nil {
				p.move(r, to, cause, why)
			}
			continue
		}
		if to := p.successor(r); to != nil {
			p.move(r, to, cause, why)
		}
	}
}

// successor returns the next owner of a room that has none, or nil.
func (p *Placer) successor(r *room) *worker {
	answers := func(w *worker) bool { return w != nil && w.alive() && !w.suspected() }
	switch announced := r.Ended && r.Expected > 0; {
	case answers(r.preloaded) && r.owner.prepared && !r.quarantined && (r.preloaded != r.standby || !p.overloads(r, r.standby)):
		return r.preloaded
	case answers(r.previous) && r.owner.Heartbeat.GetUnreached():
		return r.previous // It still carries the room's media, and while it has rooms the rollout cannot go on.
	case r.owner.serving() && !r.owner.Lost() && !announced && !r.quarantined:
		return r.owner // Its clients are on their way to it already.
	case p.readyStandby(r) != nil && !announced:
		return r.standby
	}
	to := p.cheapest(func(w *worker) float64 { return p.cost(w, r) })
	if to != nil && r.owner.failed != "" && p.overloads(r, to) {
		to = cmp.Or(p.standIn(r), to)
	}
	return to
}
