package plane

import (
	"sync/atomic"
	"time"
)

// spareLoad is the load under which a loop has time to spare, so that a delay is not of its own making.
const spareLoad = 0.8

// delay measures for how long something else keeps a loop from emptying its socket.
type delay struct {
	// since is when it last did, or 0 if it was then dozing, short of time, or busy with a takeover.
	since   time.Duration
	longest atomic.Int64
}

// caughtUp ends a pass that left no input.
func (d *delay) caughtUp(l *Loop) {
	if l.settling() {
		d.since = 0
		return
	}
	if waited := int64(l.now - d.since); d.since != 0 && waited > d.longest.Load() {
		d.longest.Store(waited)
	}
	if d.since = 0; l.now < l.awakeUntil && l.pressure() < spareLoad {
		d.since = l.now
	}
}

// TakeDelay returns the longest that a loop with time to spare has kept its input waiting, since the last call.
func (p *Plane) TakeDelay() (longest time.Duration) {
	for _, l := range p.loops {
		longest = max(longest, time.Duration(l.delay.longest.Swap(0)))
	}
	return longest
}
