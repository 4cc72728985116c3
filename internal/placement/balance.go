package placement

import (
	"math"
	"slices"
	"time"
)

const (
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
	// loadSwing is how much the load of a steady, heavy room varies.
	loadSwing = 0.05
	// waveQuiet is how long after a drain only hot workers shed rooms. Evening
	// out a rolling upgrade would send rooms back to workers that are next to go.
	waveQuiet = 30 * time.Second
	// restTime is how long a room runs on a worker before it may be moved for balance.
	restTime = 5 * time.Second
	// For reversalTime, a room that was moved for balance stays, and the worker that gave it takes
	// none. So rooms cannot go back and forth, however the measured load jumps. A worker that
	// has started since is no way back, and may have the room at once.
	reversalTime = 30 * time.Second
	// balanceSlowdown is how much longer a move for balance keeps its destination
	// busy than a drain's does. Every other worker has rooms for one that is empty.
	balanceSlowdown = 4
	// Rooms of up to smallRoom people move first, since their handoffs disturb least.
	smallRoom = 100
)

// balance moves rooms from heavy workers to light ones. A worker's largest room
// stays, so a swelling room gets space from its neighbours and is not disturbed.
func (p *Placer) balance() {
	if p.now.Before(p.nextBalance) {
		return
	}
	p.nextBalance = p.now.Add(balanceEvery)
	p.appraiseMoves()
	lightest, mayMove := math.Inf(1), time.Time{}
	for _, w := range p.workers {
		if fill := p.fill(w, 0); fill < lightest && p.mayReceive(w) {
			lightest, mayMove = fill, later(w.Started, p.now.Add(-reversalTime))
		}
	}
	for _, w := range p.workers {
		w.heavy.track(p.now, p.welcoming(w) && p.heavy(p.fill(w, 0), lightest))
		if !p.welcoming(w) {
			continue
		}
		if w.large > 0 && w.largeRooms() > 1 && w.standbyPace.idle(p.now) {
			p.separate(w)
		}
		if w.heavy.lasted(p.now, balancePatience) && w.standbyPace.idle(p.now) {
			p.shed(w, lightest, mayMove)
		}
	}
}

// appraiseMoves finds the rooms that are the load: within reversalTime, their move has reversed the gap.
func (p *Placer) appraiseMoves() {
	p.balanced = slices.DeleteFunc(p.balanced, func(r *room) bool {
		if r.next != nil {
			return false
		}
		movedOn := r.previous == nil || r.claimed.After(r.balancedAt)
		r.broughtLoad = !movedOn && r.previous.serving() && p.heavy(p.fill(r.owner, 0), p.fill(r.previous, 0))
		return r.broughtLoad || movedOn || p.now.Sub(r.balancedAt) >= reversalTime
	})
}

func (p *Placer) mayReceive(w *worker) bool {
	return p.welcoming(w) && !p.unproven(w) && w.quarantined == 0 && p.now.Sub(w.shedAt) >= reversalTime
}

func (p *Placer) heavy(fill, lightest float64) bool {
	return fill >= hotFill && fill-lightest >= hotGap ||
		fill >= warmFill && lightest < fill/2 && p.now.Sub(p.lastDrain) > waveQuiet
}

// shed moves one room that narrows the gap and cannot reverse it. It was last moved for balance before mayMove.
func (p *Placer) shed(from *worker, lightest float64, mayMove time.Time) {
	anchor := p.largest(from, 0, func(*room) bool { return true })
	narrows := func(r *room) bool {
		after := p.fill(from, -r.weight())
		// A steady room's load swings too, so only a hot worker that is far fuller is worth another try. No load is over 1.
		isLoad := r.broughtLoad && p.fill(from, 0) <= max(hotFill, r.leftFill+min(max((1-r.leftFill)/2, loadSwing), hotGap))
		return r != anchor && !isLoad && !r.Ended && !r.quarantined && r.balancedAt.Before(mayMove) && after-lightest >= p.fill(from, 0)-after
	}
	r := p.largest(from, restTime, func(r *room) bool { return r.seats() <= smallRoom && narrows(r) })
	if r == nil {
		r = p.largest(from, restTime, narrows)
	}
	if r == nil {
		return
	}
	to := p.destination(r, func(w *worker) float64 {
		if !p.mayReceive(w) || !w.fits(r.seats()) {
			return math.Inf(1)
		}
		return 0
	})
	if to != nil && p.fill(to, r.weight()) <= min(p.fill(from, -r.weight()), fullLoad) {
		from.shedAt, r.balancedAt, r.leftFill = p.now, p.now, p.fill(from, 0)
		p.balanced = append(p.balanced, r)
		p.bind(r, to, WhyBalance)
	}
}

// separate moves a large room away from another. Rooms start small, so placement
// cannot always tell. The largest of the home shard's rooms is the one that stays.
func (p *Placer) separate(from *worker) {
	var stays *room
	if from.home() || from.largeElsewhere == 0 {
		stays = p.largest(from, 0, (*room).large)
	}
	r := p.largest(from, restTime, func(r *room) bool { return r.large() && r != stays && !r.quarantined })
	if r == nil {
		return
	}
	to := p.destination(r, func(*worker) float64 { return 0 })
	if to != nil && to.fits(r.seats()) && !p.unproven(to) && to.largeRooms() == 0 && p.fill(to, r.weight()) < maxLoad {
		p.bind(r, to, WhyBalance)
	}
}
