package bwe

import "time"

const (
	// A link with no estimate is taken to carry assumedRate, or else what it has been seen to. Only a measurement of over fasterPercent of that raises it.
	assumedRate, fasterPercent = 3_000_000, 125
	// Video may queue there for allowedQueue. Until the link has been seen full, leastAllowance bytes may, which is 130 ms at assumedRate.
	allowedQueue, leastAllowance = 40 * time.Millisecond, 48_000
	// A rate is measured over trainBytes, so any burst that fills the allowance measures it.
	trainBytes = leastAllowance / 3
	// A keyframe's burst is over after burstLength, or is an overload.
	burstLength = 600 * time.Millisecond
)

// allowance bounds a burst before feedback can tell of it. A link that carries all of a viewer's tiles has no estimate, and
// their keyframes together may still be more than its queue holds. What is held back would only have waited there, with audio behind it.
type allowance struct {
	// queued is how many bytes the link had yet to deliver when the last packet was sent, at its rate. idle is when it last had none.
	queued     int64
	last, idle time.Duration
	// shown is the link's rate, and filled says that it was measured behind a queue, and is what video is held to.
	shown  int
	filled bool
	// until is when the last keyframe's burst should be over.
	until time.Duration
	// The present measurement began at an arrival, with so many bytes delivered.
	trainFrom    int64
	trainArrived time.Duration
}

func (a *allowance) bytesIn(span time.Duration) int64 {
	return int64(max(a.shown, assumedRate)) * int64(min(span, time.Second)) / int64(8*time.Second)
}

func (a *allowance) sent(size int, now time.Duration) {
	a.queued -= a.bytesIn(now - a.last)
	if a.queued <= 0 {
		a.queued, a.idle = 0, now
	}
	a.queued, a.last = a.queued+int64(size), now
}

// bursting goes on for as long as a burst keeps a link full, since what was held back would otherwise leave all at once.
func (a *allowance) bursting(now time.Duration) bool {
	return now < a.until || a.filled && a.idle < a.until
}

// overloaded reports that the link has been full for longer than a burst lasts.
func (a *allowance) overloaded(now time.Duration) bool {
	return a.filled && a.bursting(now) && a.last-a.idle > burstLength
}

func (a *allowance) ready(now time.Duration) bool {
	if !a.bursting(now) {
		return true
	}
	queued := a.queued - a.bytesIn(now-a.last)
	return queued < a.bytesIn(allowedQueue) || !a.filled && queued < leastAllowance
}

// observe takes each newly reported arrival.
func (a *allowance) observe(at progress) {
	if a.trainFrom != 0 {
		if at.bytes-a.trainFrom < trainBytes {
			return
		}
		start := at
		start.bytes, start.arrived = a.trainFrom, a.trainArrived
		if rate := at.rateSince(start); rate > a.shown/100*fasterPercent {
			a.learn(rate, false)
		}
	}
	a.trainFrom, a.trainArrived = at.bytes, at.arrived
}

// learn takes a measurement. A link that is faster than was presumed has been so all along, and holds that much less.
func (a *allowance) learn(rate int, filled bool) {
	presumed := a.bytesIn(a.last - a.idle)
	a.shown, a.filled = rate, filled
	a.queued -= max(a.bytesIn(a.last-a.idle)-presumed, 0)
}

// absorbs takes the rate at which the link delivered behind a growing queue, and reports whether that queue is a burst that it keeps in bounds.
func (a *allowance) absorbs(rate int, now time.Duration) bool {
	a.learn(rate, rate > assumedRate)
	return a.filled && a.bursting(now)
}
