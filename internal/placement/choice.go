package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// maxLoad is the measured load from which a worker gets no new rooms. The
	// rest is for its rooms to grow into, and for takeovers.
	maxLoad = 0.85

	// awayFactor makes a worker seem fuller to every shard but its home. Shards that
	// place rooms at the same moment then choose different workers, and most of a
	// worker's writes go to one leader, in fewer packets.
	awayFactor = 1.25
	// largeNeighbour is how much fuller each large room makes a worker seem to another.
	largeNeighbour = 0.2

	// Penalties rank the last resorts. Each outweighs any difference in fill.
	penaltyVictim    = 10
	penaltyCrowded   = 1e4
	penaltyUntrusted = 1e5
	penaltyDraining  = 1e6
)

// cheapest returns the live worker that can run a room at the lowest cost, or
// nil. An infinite cost rules a worker out.
func (p *Placer) cheapest(r *room, cost func(*worker) float64) (best *worker) {
	lowest := math.Inf(1)
	for _, w := range p.workers {
		if !w.alive() || w.Lost() || w.Hello.GetVersion() < r.Version {
			continue
		}
		if c := cost(w); c < lowest {
			best, lowest = w, c
		}
	}
	return best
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
	if r.large() {
		cost += largeNeighbour * float64(w.largeRooms())
	}
	if r.quarantined {
		// It harms the fewest beside its own kind, or else on the emptiest worker.
		cost += penaltyVictim * float64(len(w.rooms)-w.quarantined)
	} else if w.quarantined > 0 {
		cost += penaltyCrowded
	}
	if !p.trusted(w) {
		cost += penaltyUntrusted
	}
	if w.draining() {
		cost += penaltyDraining
	}
	return cost
}

func (p *Placer) trusted(w *worker) bool {
	return !w.suspected() && !w.Heartbeat.GetUnreached() && w.unlinkedSince.IsZero() && !p.now.Before(w.trustedAt)
}

// admit returns the owner for a new room, or nil if the fleet is full.
func (p *Placer) admit(r *room) *worker {
	if !p.hasSpare(r) {
		return nil
	}
	return p.cheapest(r, func(w *worker) float64 {
		if w.draining() || w.load >= maxLoad || !w.fits(r) {
			return math.Inf(1)
		}
		return p.cost(w, r)
	})
}

// hasSpare reports whether, with this room, the fleet could still seat everyone
// after losing its largest zone. A fleet in one zone can only plan for the loss of
// a host, one host for a worker, a lone worker for nothing, and none holds back
// more than a third.
func (p *Placer) hasSpare(r *room) bool {
	var capacity, taken, largestWorker int
	for _, w := range p.workers {
		taken += w.taken()
		if w.alive() && !w.draining() {
			capacity += w.capacity()
			largestWorker = max(largestWorker, w.capacity())
		}
	}
	// However many people are announced, a room takes one worker at most.
	wanted := taken + min(r.seats(), largestWorker)
	if taken == 0 || 3*wanted <= 2*capacity {
		return true
	}
	spare := p.largestShare(func(h *clusterpb.Hello) string { return cmp.Or(h.GetZone(), h.GetHost()) })
	if spare == capacity {
		spare = p.largestShare((*clusterpb.Hello).GetHost)
	}
	if spare == capacity {
		spare = largestWorker
	}
	if spare == capacity {
		spare = 0
	}
	return wanted <= capacity-spare
}

// largestShare returns the most seats that workers with one label provide. A
// worker with no label counts by itself.
func (p *Placer) largestShare(label func(*clusterpb.Hello) string) (largest int) {
	shares := map[string]int{}
	for _, w := range p.workers {
		if !w.alive() || w.draining() {
			continue
		}
		share := label(w.Hello)
		if share == "" {
			share = strconv.FormatUint(w.ID, 16)
		}
		shares[share] += w.capacity()
		largest = max(largest, shares[share])
	}
	return largest
}

// maxClaims keeps a commit to about half a megabyte. It is the rooms of 30 full workers.
const maxClaims = 4096

// rehome finds owners for the rooms that have none. It is never refused for
// want of capacity: a crowded call is better than none.
func (p *Placer) rehome() {
	if len(p.unassigned) == 0 || !slices.ContainsFunc(p.workers, (*worker).alive) {
		return
	}
	for _, r := range slices.SortedFunc(maps.Keys(p.unassigned), largestFirst) {
		if len(p.plan.Moves) == maxClaims {
			return
		}
		cause, why := logpb.Claim_CAUSE_FAILED, "failed"
		if r.owner.failed == "" {
			cause, why = logpb.Claim_CAUSE_RELEASED, "released"
		}
		if p.now.Before(r.notBefore) {
			if to := p.placeDuringBackOff(r); to != nil {
				p.move(r, to, cause, why)
			}
			continue
		}
		to := p.cheapest(r, func(w *worker) float64 {
			if w == r.standby && r.owner.prepared && !w.suspected() && !r.quarantined {
				return -1 // It has loaded the room already.
			}
			if w == r.previous && r.owner.Heartbeat.GetUnreached() && !w.suspected() {
				return -1 // It still carries the room's media, and while it has rooms the rollout cannot go on.
			}
			if w == r.owner && !r.quarantined && !w.draining() {
				return 0 // Its clients are on their way to it already.
			}
			return p.cost(w, r)
		})
		if to != nil {
			p.move(r, to, cause, why)
		} else {
			p.noteUnplaceable(r)
		}
	}
}
