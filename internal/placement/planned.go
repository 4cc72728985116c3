package placement

import (
	"math"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// settleTime lets a handoff finish before the same room has another.
	settleTime = time.Second
	// LargeRoom is the size from which rooms are kept on separate workers.
	LargeRoom = 500
	// A planned move keeps both of its workers busy for this long, so that 150
	// rooms with 2,000 people leave in about 1.3 s.
	moveTime          = 5 * time.Millisecond
	moveTimePerPerson = 250 * time.Microsecond
	// stuckRetry is how soon a drain that found no space looks again.
	stuckRetry = 250 * time.Millisecond
	// youthBonus is how much fuller than its elders a worker that has just
	// started may get during a drain. It is probably upgraded already.
	youthBonus = 0.3

	// Each heavy worker sheds at most one room in balanceEvery, once it has
	// been heavy for balancePatience.
	balanceEvery    = 50 * time.Millisecond
	balancePatience = time.Second
	// A worker is heavy from warmFill if another has under half its fill, as
	// when workers are added; and from hotFill if another has hotGap less, as
	// when one of its rooms swells.
	warmFill = 0.3
	hotFill  = 0.7
	hotGap   = 0.2
	// waveQuiet is how long after a drain only hot workers shed rooms. Evening
	// out a rolling upgrade would send rooms back to workers that are next to go.
	waveQuiet = 30 * time.Second
	// restTime keeps a room from being moved for balance again and again.
	restTime = 5 * time.Second
)

// drain empties the workers that are leaving, and clears the neighbours away
// from quarantined rooms.
func (p *Placer) drain() {
	for _, w := range p.workers {
		switch {
		case !w.alive() || w.doubted():
		case w.draining():
			p.lastDrain = p.now
			p.evacuate(w, "drain", func(*room) bool { return true })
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
			p.handOver(r, to, why)
		}
	}
}

// youth is 1 for a worker that has just started, and 0 for one as old as elder.
func (p *Placer) youth(w, elder *worker) float64 {
	// The extra seconds keep a fleet that has only just started from seeming to have generations.
	return max(float64(w.Started.Sub(elder.Started)), 0) / float64(p.now.Sub(elder.Started)+2*time.Second)
}

// balance moves rooms from heavy workers to light ones. A worker's largest room
// stays, so a swelling room gets space from its neighbours and is not disturbed.
func (p *Placer) balance() {
	if p.now.Before(p.nextBalance) {
		return
	}
	p.nextBalance = p.now.Add(balanceEvery)
	lightest := math.Inf(1)
	for _, w := range p.workers {
		if p.welcoming(w) && w.quarantined == 0 {
			lightest = min(lightest, p.fill(w, 0))
		}
	}
	for _, w := range p.workers {
		if !p.welcoming(w) || !p.heavy(p.fill(w, 0), lightest) {
			w.heavySince = time.Time{}
			continue
		}
		if w.heavySince.IsZero() {
			w.heavySince = p.now
		}
		if p.now.Sub(w.heavySince) >= balancePatience && !w.busyUntil.After(p.now) {
			p.shed(w, lightest)
		}
	}
}

func (p *Placer) heavy(fill, lightest float64) bool {
	return fill >= hotFill && fill-lightest >= hotGap ||
		fill >= warmFill && lightest < fill/2 && p.now.Sub(p.lastDrain) > waveQuiet
}

// shed moves one room that narrows the gap and cannot reverse it.
func (p *Placer) shed(from *worker, lightest float64) {
	anchor := p.largest(from, 0, func(*room) bool { return true })
	r := p.largest(from, restTime, func(r *room) bool {
		after := p.fill(from, -r.weight())
		return r != anchor && !r.quarantined && after-lightest >= p.fill(from, 0)-after
	})
	if r == nil {
		return
	}
	to := p.destination(r, func(*worker) float64 { return 0 })
	if to != nil && to.quarantined == 0 && !to.busyUntil.After(p.now) && p.fill(to, r.weight()) <= p.fill(from, -r.weight()) {
		p.handOver(r, to, "balance")
	}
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

func (p *Placer) handOver(r *room, to *worker, why string) {
	// Time left over from the last tick is kept, or the tick would set the pace.
	for _, w := range []*worker{r.owner, to} {
		w.busyUntil = later(w.busyUntil, p.now.Add(-TickEvery)).Add(moveTime + time.Duration(r.Participants)*moveTimePerPerson)
	}
	p.move(r, to, logpb.Claim_CAUSE_DRAINED, why)
}
