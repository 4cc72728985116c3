package plane

import (
	"sync/atomic"
	"time"
)

// spareLoad is the load under which the plane has time to spare, so that a delay is not of its own making.
const spareLoad = 0.8

// delay measures for how long something else keeps the first loop, which always polls, from emptying the sockets.
type delay struct {
	// since is when it last did, or 0 if it was then dozing, short of time, or busy with a takeover.
	since   time.Duration
	longest atomic.Int64
}

// caughtUp ends a pass of the first loop that left no input.
func (d *delay) caughtUp(p *Plane, now time.Duration) {
	if p.pace.settling(now) {
		d.since = 0
		return
	}
	if waited := int64(now - d.since); d.since != 0 && waited > d.longest.Load() {
		d.longest.Store(waited)
	}
	d.since = 0
	if now < p.pace.awakeUntil.get() && p.pressure() < spareLoad {
		d.since = now
	}
}

// TakeDelay returns the longest that a plane with time to spare has kept its input waiting, since the last call.
func (p *Plane) TakeDelay() time.Duration { return time.Duration(p.delay.longest.Swap(0)) }
