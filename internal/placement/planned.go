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
	// A planned move keeps both of its workers busy for this long, so that 150
	// rooms with 2,000 people leave in about 1.3 s.
	moveTime          = 5 * time.Millisecond
	moveTimePerPerson = 250 * time.Microsecond
	// stuckRetry is how soon a drain that found no space looks again.
	stuckRetry = 250 * time.Millisecond
	// youthBonus is how much fuller than its elders a worker that has just
	// started may get during a drain. It is probably upgraded already.
	youthBonus = 0.3
)

// drain empties the workers that are leaving or impaired, and clears the neighbours
// away from quarantined rooms. While clients cannot reach some worker, no other is emptied:
// it may be the first of a rollout, and the workers that remain are the only good ones.
func (p *Placer) drain() {
	halted := slices.ContainsFunc(p.workers, p.disqualified)
	// If the clients of many workers suffer, the cause is not a worker's own link.
	var impaired, fleet int
	for _, w := range p.workers {
		if w.alive() {
			fleet++
		}
		if w.alive() && w.Heartbeat.GetImpaired() {
			impaired++
		}
	}
	for _, w := range p.workers {
		switch {
		case !w.alive() || w.suspected():
		case w.draining() && halted:
		case w.draining():
			p.lastDrain = p.now
			p.evacuate(w, "drain", func(*room) bool { return true })
		case w.Heartbeat.GetImpaired() && !mass(impaired, fleet) && impaired < fleet:
			// With its rooms gone it will look well, and must not be given them back.
			w.trustedAt = p.now.Add(maxProbation)
			p.evacuate(w, "impaired", func(*room) bool { return true })
		case w.quarantined > 0:
			p.evacuate(w, "quarantine", func(r *room) bool { return !r.quarantined })
		}
	}
}

// evacuate moves as many of the chosen rooms off a worker as the pace allows.
// The largest go first, while there is most space for them.
func (p *Placer) evacuate(from *worker, why string, chosen func(*room) bool) {
	// Each room that nobody can take is tried once, and the smaller ones still go.
	var stuck *room
	for !from.busyUntil.After(p.now) {
		r := p.largest(from, settleTime, func(r *room) bool {
			return chosen(r) && (stuck == nil || largestFirst(stuck, r) < 0)
		})
		if r == nil {
			if stuck != nil {
				from.busyUntil = p.now.Add(stuckRetry)
			}
			return
		}
		to := p.destination(r, func(w *worker) float64 { return youthBonus * p.youth(w, from) })
		switch {
		case to == nil:
			stuck = r
		case to.busyUntil.After(p.now):
			return
		default:
			p.handOver(r, to, why, 1)
		}
	}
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
func (p *Placer) welcoming(w *worker) bool { return w.alive() && p.trusted(w) && !w.draining() }

// destination returns where a planned move should take a room, or nil if it had better wait.
func (p *Placer) destination(r *room, bonus func(*worker) float64) *worker {
	return p.cheapest(r, func(w *worker) float64 {
		switch {
		case w == r.owner || !p.welcoming(w) || !w.fits(r):
			return math.Inf(1)
		case w.quarantined > 0 && !r.owner.draining():
			return math.Inf(1)
		case p.fill(w, r.weight()) >= hotFill:
			return p.cost(w, r)
		}
		return p.cost(w, r) - bonus(w)
	})
}

// handOver starts a planned move. Slowdown multiplies the time for which it keeps its destination busy.
func (p *Placer) handOver(r *room, to *worker, why string, slowdown int) {
	took := moveTime + time.Duration(r.Participants)*moveTimePerPerson
	p.occupy(r.owner, took)
	p.occupy(to, took*time.Duration(slowdown))
	p.move(r, to, logpb.Claim_CAUSE_DRAINED, why)
}

// occupy keeps a worker from further planned moves for a time. Every shard may
// be moving rooms there, so each takes only its share of the worker's pace.
func (p *Placer) occupy(w *worker, d time.Duration) {
	// Time left over from the last tick is kept, or the tick would set the pace.
	w.busyUntil = later(w.busyUntil, p.now.Add(-TickEvery)).Add(d * time.Duration(w.shards()))
}
