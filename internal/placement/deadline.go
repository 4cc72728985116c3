package placement

import "time"

const (
	// A worker with a deadline aims to be empty in this share of the time that is left, so that a slow commit or a busy destination still fits.
	deadlineShare = 0.5
	// lastMoment is how long before the deadline a room must have left, for its clients to have followed it.
	lastMoment = 500 * time.Millisecond
)

// deadline is for a worker that will be killed soon after it was told to stop. A hasty drain harms less than a crash.
type deadline struct {
	// leaveBy is zero if it has none.
	leaveBy time.Time
	// haste is how many times faster than usual its rooms leave. It is at least 1.
	haste float64
}

// heedDeadline sets a worker's haste by the work and the time that are left.
func (p *Placer) heedDeadline(w *worker) {
	within := w.Heartbeat.GetStopWithinMs()
	if within == 0 {
		return
	}
	if by := p.now.Add(time.Duration(within)*time.Millisecond - lastMoment); w.leaveBy.IsZero() || by.Before(w.leaveBy) {
		w.leaveBy = by
	}
	var needed time.Duration
	for _, r := range w.rooms {
		needed += max(signallingTime(r), mediaTime(r, w))
	}
	w.haste = float64(needed) / (deadlineShare * float64(max(w.leaveBy.Sub(p.now), TickEvery)))
}

// hastened returns for how long some work for one of the worker's rooms holds up the next.
func (d *deadline) hastened(work time.Duration) time.Duration {
	return time.Duration(float64(work) / max(d.haste, 1))
}

// canWait returns as much of a wait as the deadline allows.
func (d *deadline) canWait(now time.Time, wait time.Duration) time.Duration {
	if d.leaveBy.IsZero() {
		return wait
	}
	return min(wait, time.Duration(deadlineShare*float64(d.leaveBy.Sub(now))))
}
