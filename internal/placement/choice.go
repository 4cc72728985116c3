package placement

import (
	"maps"
	"math"
	"slices"
	"time"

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
	standbyBonus = 0.15

	// Any room that was not announced may be an all-hands. So in a fleet of more than
	// fewWorkers, those that begin within rushTime go to different workers, unless the others are hot.
	fewWorkers, rushTime = 4, 2 * time.Second

	// Penalties rank the last resorts. Each outweighs any difference in fill.
	penaltyLost        = 100
	penaltyMemory      = 1.5
	penaltyNear        = 2
	penaltyAvoided     = 3
	penaltyTightLink   = 4.5
	penaltyTight       = 8
	penaltyFlaw        = 10
	penaltyVictim      = 10
	penaltyCrowded     = 1e4
	penaltyUnreachable = 1e5
	penaltyDraining    = 1e6
)

// cheapest returns the live worker with the lowest rank, or nil. An infinite rank rules a worker out.
func (p *Placer) cheapest(rank func(*worker) float64) *worker { return cheapestOf(p.workers, rank) }

// cheapestAmong is cheapest for some of the workers.
func (p *Placer) cheapestAmong(chosen func(*worker) bool, rank func(*worker) float64) *worker {
	return cheapestOf(slices.DeleteFunc(slices.Clone(p.workers), func(w *worker) bool { return !chosen(w) }), rank)
}

func cheapestOf(workers []*worker, rank func(*worker) float64) (best *worker) {
	lowest := math.Inf(1)
	for _, w := range workers {
		if !w.Heard() {
			continue
		}
		if c := rank(w); c < lowest {
			best, lowest = w, c
		}
	}
	return best
}

// sampleSize is how many workers are compared for a standby or an ordinary new room, so that the search does not grow with the fleet.
const sampleSize = 96

// sample returns the workers whose turn it is, and moves the turn on.
func (p *Placer) sample(turn *int) []*worker {
	all := p.workers
	if len(all) <= sampleSize {
		return all
	}
	*turn = (*turn + sampleSize) % len(all)
	end := *turn + sampleSize
	return slices.Concat(all[*turn:min(end, len(all))], all[:max(end-len(all), 0)])
}

// searchesPerStep bounds the work that can wait, since the shard commits nothing during a Step.
const searchesPerStep = 32

// maySearch counts one pass over the workers, or over one worker's rooms, and reports whether the step has time for it.
func (p *Placer) maySearch() bool {
	p.searches++
	return p.searches <= searchesPerStep
}

// rank is lowest for the worker that would be a room's best next owner.
func (p *Placer) rank(w *worker, r *room) float64 {
	// Rooms that arrive together count twice: their people all resume at once,
	// so even an empty worker should not get the whole storm.
	coming := r.soon.plus(w.arriving)
	if r.seats() <= smallRoom { // A larger one goes to a home worker, and must not be turned away from it.
		coming = coming.plus(w.boundElsewhere())
	}
	rank := w.fill(coming)
	if !w.home() {
		// Its home shard is filling it too, probably as fast as this one fills its own.
		rank = awayFactor * w.fill(coming.plus(p.unseen))
	}
	switch {
	case w.overloadedBy(r) || !w.fits(r.present()):
		rank += 2 * penaltyAvoided
	case w.LinkIsTight():
		rank += penaltyTightLink
	case w.Avoided():
		rank += penaltyAvoided
	case w.shortOfMemory():
		rank += penaltyMemory
	}
	if w == r.standby {
		rank -= standbyBonus
	}
	if r.quickCrashes > 1 {
		rank += w.arriving.seats / max(r.soon.seats, 1) // Only parting the suspects shows which is guilty.
	}
	if r.large() {
		rank += largeNeighbour * float64(w.largeRooms())
	}
	if r.quarantined {
		// It harms the fewest beside its own kind, or else on the emptiest worker.
		rank += penaltyVictim * float64(len(w.rooms)-w.quarantined)
	} else if w.quarantined > 0 {
		rank += penaltyCrowded
	}
	if !w.Reachable() || p.strands(w, r) {
		rank += penaltyUnreachable
	}
	if w.draining() {
		rank += penaltyDraining
	}
	return rank
}

// admit returns the owner for a new room, or nil if the fleet is full.
func (p *Placer) admit(r *room) *worker {
	loaded := p.tooLoadedForRooms()
	if loaded && p.margin() > 0 {
		p.reserve.crowdAt = p.now
	}
	if loaded || !p.hasSeats(r) {
		return nil
	}
	spread := r.Expected == 0 && len(p.workers) > fewWorkers
	rank := func(w *worker) float64 {
		if w.draining() || w.load() >= maxLoad || w.Choked() {
			return math.Inf(1)
		}
		rank := p.rank(w, r) + w.crowding(r)
		away := !w.home() && !w.borrowed() // A lender's cell must see the load that is counted on it.
		if spread && (p.now.Sub(w.openedAt) < rushTime || away || rank >= hotFill) {
			return rank + hotFill
		}
		return rank
	}
	owner := cheapestOf(p.sample(&p.nextOpening), rank)
	if len(p.workers) > sampleSize && (owner == nil || !spread || p.rank(owner, r)+owner.crowding(r) >= hotFill) {
		owner = p.cheapest(rank)
	}
	if owner != nil && spread {
		owner.openedAt = p.now
	}
	return owner
}

// maxClaims keeps a commit to about half a megabyte. It is the rooms of 30 full workers.
const maxClaims = 4096

// rehome finds owners for the rooms that have none. It is never refused for
// want of capacity: a crowded call is better than none.
func (p *Placer) rehome() {
	if len(p.unassigned) == 0 || !slices.ContainsFunc(p.workers, (*worker).Alive) {
		return
	}
	for _, r := range slices.SortedFunc(maps.Keys(p.unassigned), suspectsFirst) {
		if len(p.plan.Moves) == maxClaims {
			return
		}
		cause, why := logpb.Claim_CAUSE_FAILED, WhyFailed
		if !r.owner.Failed() {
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
	answers := func(w *worker) bool { return w != nil && w.Alive() && !w.Suspect() }
	switch announced := r.Ended && r.Expected > 0; {
	case answers(r.preloaded) && r.owner.prepared && !r.quarantined && (r.preloaded != r.standby || p.readyStandby(r) != nil):
		return r.preloaded
	case answers(r.previous) && r.owner.Heartbeat.GetUnreached():
		return r.previous // It still carries the room's media, and while it has rooms the rollout cannot go on.
	case r.owner.serving() && !r.owner.Lost() && !announced && !r.quarantined:
		return r.owner // Its clients are on their way to it already.
	case p.pairedWorker(r) != nil && !announced:
		return p.pairedWorker(r)
	}
	return p.cheapest(func(w *worker) float64 { return p.rank(w, r) })
}
