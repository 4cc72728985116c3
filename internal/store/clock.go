package store

import (
	"sync/atomic"
	"time"
)

// maxCatchUp is how far a new leader may move a running clock toward its wall
// clock. It makes up for the replication delay that each change of leader loses.
const maxCatchUp = 100 * time.Millisecond

// clock is this node's copy of the shard's clock, in microseconds since 1970.
// It runs on the monotonic clock from the newest time that it has seen in a
// batch, so it neither goes back nor leaps when the leader changes. Any
// goroutine may read it; one may change it.
type clock struct {
	origin time.Time
	offset atomic.Int64
	// live means that the clock was set by a batch as it was committed, and
	// not only by old ones from the disk.
	live bool
}

func newClock() *clock { return &clock{origin: time.Now()} }

func (c *clock) at(now time.Time) int64 { return c.offset.Load() + now.Sub(c.origin).Microseconds() }

// when is the inverse of at.
func (c *clock) when(reading int64) time.Time {
	return c.origin.Add(time.Duration(reading-c.offset.Load()) * time.Microsecond)
}

// raise makes sure that the clock shows at least a reading.
func (c *clock) raise(now time.Time, reading int64) { c.offset.Add(max(reading-c.at(now), 0)) }

// consult lets a new leader's wall clock have its say.
func (c *clock) consult(now time.Time) {
	wall := now.UnixMicro()
	if c.live {
		wall = min(wall, c.at(now)+maxCatchUp.Microseconds())
	}
	c.raise(now, wall)
	c.live = true
}
