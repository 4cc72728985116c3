package placement

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// settleTime lets a handoff finish before the same room has another.
	settleTime = time.Second
	// stuckRetry is how soon a drain that found no space looks again.
	stuckRetry = 250 * time.Millisecond
	// youthBonus is how much fuller than its elders a worker that has just
	// started may get during a drain. It is probably upgraded already.
	youthBonus = 0.3
	// A drain that finds its best destination busy takes another, if that stays under
	// hotFill or within evenMargin of the mean. A wave would otherwise queue for one fresh worker.
	evenMargin = 0.05
	// A large room waits for no destination that is idle within largeLead. Small rooms would keep it busy until it is full.
	largeLead = 100 * time.Millisecond
	// A planned move takes a large room to a worker that has none, and any but a small room
	// to a home worker. Other shards cannot know of the move until it is over.
	penaltyLargeNeighbour, penaltyAway = 1, 0.5
)

// drain empties the workers that are leaving or sick, and clears the neighbours
// away from quarantined rooms. While clients cannot reach some worker, no other is emptied:
// it may be the first of a rollout, and the workers that remain are the only good ones.
func (p *Placer) drain() {
	halted := slices.ContainsFunc(p.workers, p.disqualified)
	for _, w := range p.workers {
		p.endTrial(w)
		p.reportStall(w)
		if w.leaving.track(p.now, w.draining()); !w.alive() || w.suspected() {
			continue
		}
		p.recallRooms(w)
		switch p.rescueRooms(w); {
		case w.draining() && halted:
			w.waiting = waitsForReach
			p.beginTrial(w)
		case w.draining():
			p.lastDrain = p.now
			p.evacuate(w, WhyDrain, func(*room) bool { return true })
		case p.sidelined(w):
			p.evacuate(w, w.sidelinedFor, func(r *room) bool { return !fromClients(w.sidelinedFor) || !p.fled(r) })
		case w.quarantined > 0:
			p.evacuate(w, WhyQuarantine, func(r *room) bool { return !r.quarantined })
		}
	}
}

// evacuate moves as many of the chosen rooms off a worker as the pace allows.
// The largest go first, while there is most space for them.
func (p *Placer) evacuate(from *worker, why string, chosen func(*room) bool) {
	if len(from.rooms) > from.quarantined || from.draining() {
		p.lastEvacuation = p.now
	}
	// One room that nobody can take stands for all with its needs, and the others still go.
	stuck := map[needs]bool{}
	for from.pace.idle(p.now) && p.pace.idle(p.now) {
		r := p.largest(from, settleTime, func(r *room) bool { return chosen(r) && !stuck[r.needs()] })
		if r == nil {
			if len(stuck) > 0 {
				from.pace.spend(p.now, stuckRetry)
			}
			return
		}
		switch to, wait := p.refuge(r); {
		case wait:
			return
		case to == nil:
			stuck[r.needs()], from.waiting = true, p.obstacle(r)
		default:
			from.waiting = ""
			p.handOver(r, to, why, 1)
		}
	}
}

// needs is all that decides whether a room has somewhere to go.
type needs struct {
	seats  int
	avoids *worker
}

func (r *room) needs() needs { return needs{min(r.seats(), r.present()), r.avoids} }

// refuge returns where an evacuation can take a room now, or whether it should wait for a busy worker.
func (p *Placer) refuge(r *room) (to *worker, wait bool) {
	youngFirst := func(w *worker) float64 {
		if p.fill(w, r.weight()) >= hotFill {
			return 0
		}
		return -youthBonus * p.youth(w, r.owner)
	}
	best := p.destination(r, youngFirst)
	switch {
	case best != nil && p.sidelined(r.owner) && !r.owner.draining() && p.overloads(r, best):
		return nil, false // It would take its trouble to the healthy.
	case best == nil || best.idle(p.now):
		return best, false
	case !best.warm(p.now) && r.owner.leaving.holds() && !r.owner.leaving.lasted(p.now, warmUp):
		return nil, true // It is probably this worker's replacement.
	case r.large():
		return best, !best.idle(p.now.Add(largeLead))
	}
	to = p.destination(r, func(w *worker) float64 {
		if !w.idle(p.now) || w.quarantined > 0 || !p.trusted(w) || p.unproven(w) || p.fill(w, r.weight()) >= max(hotFill, p.meanFill+evenMargin) {
			return math.Inf(1)
		}
		return youngFirst(w)
	})
	return to, to == nil
}

// youth is 1 for a worker that has just started, and 0 for one as old as elder.
func (p *Placer) youth(w, elder *worker) float64 {
	// The extra seconds keep a fleet that has only just started from seeming to have generations.
	return max(float64(w.Started.Sub(elder.Started)), 0) / float64(p.now.Sub(elder.Started)+2*time.Second)
}

// largest returns the largest chosen room that has been running on a worker for a time.
func (p *Placer) largest(w *worker, settled time.Duration, chosen func(*room) bool) (largest *room) {
	for _, r := range w.rooms {
		if !r.released && p.now.Sub(r.claimed) >= settled && (largest == nil || largestFirst(r, largest) < 0) && chosen(r) {
			largest = r
		}
	}
	return largest
}

// welcoming reports whether a worker is fit for a move that could wait.
func (p *Placer) welcoming(w *worker) bool { return w.serving() && p.trusted(w) }

// destination returns where a planned move should take a room, or nil if it had
// better wait. Penalty is added to each worker's cost.
func (p *Placer) destination(r *room, penalty func(*worker) float64) *worker {
	if p.now.Sub(p.evidence.began) < reachReportLife {
		return nil // Gateways have yet to tell this leader which workers they have lost.
	}
	leaving := r.owner.draining()
	return p.cheapest(func(w *worker) float64 {
		// An operator's drain must end, so it may use what is merely undesirable.
		undesirable := w.quarantined > 0 || p.avoided(w, r) || p.unwell(w)
		if w == r.owner || !w.serving() || !p.sound(w) || undesirable && !leaving {
			return math.Inf(1)
		}
		cost := p.cost(w, r) + w.crowding(r) + penalty(w)
		if r.large() && w.largeRooms() > 0 {
			cost += penaltyLargeNeighbour
		}
		if r.seats() > smallRoom && !w.home() {
			cost += penaltyAway
		}
		return cost
	})
}

// handOver starts a planned move. Slowdown multiplies the time for which it keeps its destination busy.
func (p *Placer) handOver(r *room, to *worker, why string, slowdown int) {
	// Every shard may be moving a worker's rooms, so each takes only its share of the worker's pace.
	took := handoffTime(r)
	r.owner.pace.spend(p.now, took*time.Duration(r.owner.shards()))
	to.pace.spend(p.now, took*time.Duration(slowdown*to.shards()))
	p.occupyHost(to, took*time.Duration(to.shards()))
	p.pace.spend(p.now, time.Duration(float64(took)/p.parallelism(to.shards())))
	p.move(r, to, logpb.Claim_CAUSE_DRAINED, why)
}
