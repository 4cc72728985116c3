package standstill

import "time"

// Delay is how much longer than at its best a path took, from a moment until the next Delay.
type Delay struct {
	At time.Time
	By time.Duration
}

// mostDrift is the most by which two clocks differ in a second.
const mostDrift = 500 * time.Microsecond

// queue follows the delay of one path. The two ends need no common clock, since only the rise above the quickest probe counts.
type queue struct {
	// process names the sender, whose clock starts with it.
	process uint64
	// quickest is the least difference between arrival and stamp, and sent the newest stamp.
	quickest, sent time.Duration
	// delay is rounded down to a multiple of least.
	delay time.Duration
}

// observe takes a probe, and reports whether the delay has changed.
func (q *queue) observe(process uint64, sent, came time.Duration) bool {
	took, before := came-sent, q.delay
	if q.process != process {
		*q = queue{process: process, quickest: took, sent: sent}
	}
	q.quickest = min(took, q.quickest+time.Duration(float64(mostDrift)*max(sent-q.sent, 0).Seconds()))
	q.sent, q.delay = max(sent, q.sent), (took - q.quickest).Truncate(least)
	return q.delay != before
}
