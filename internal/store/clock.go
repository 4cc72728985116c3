package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// redialWait is how long after a node starts every running worker and gateway has dialled it.
	redialWait = 300 * time.Millisecond
	// clockTolerance is how far a peer's copy of the clock may be ahead before it is told.
	clockTolerance = time.Millisecond
)

// clock is this node's copy of the shard's clock, in microseconds since 1970.
// It runs on the monotonic clock from the newest time that it has seen in a
// batch, less what the leader has found it to gain, so it neither goes back nor leaps when the leader changes. Rooms' media
// timestamps follow it. Any goroutine may read it; one may change it.
type clock struct {
	origin time.Time
	offset atomic.Int64
	// ahead is how far the leader has last found it to be ahead, until that is taken off.
	ahead atomic.Int64
	// live means that the clock was set by a batch as it was committed, and
	// not only by old ones from the disk.
	live bool
	// wallError is added to the wall clock, by tests.
	wallError time.Duration

	mu sync.Mutex
	// remembered is the furthest offset that any peer's Hello has implied, or 0.
	remembered int64
}

func newClock() *clock { return &clock{origin: time.Now()} }

func (c *clock) at(now time.Time) int64 { return c.offset.Load() + now.Sub(c.origin).Microseconds() }

// when is the inverse of at.
func (c *clock) when(reading int64) time.Time {
	return c.origin.Add(time.Duration(reading-c.offset.Load()) * time.Microsecond)
}

// raise makes sure that the clock shows at least a reading.
func (c *clock) raise(now time.Time, reading int64) { c.offset.Add(max(reading-c.at(now), 0)) }

// setBack takes off what the leader has found the clock to be ahead. Only a follower may, and a batch must then raise it.
func (c *clock) setBack() { c.offset.Add(-c.ahead.Swap(0)) }

// remember takes a peer's own reckoning of the shard's clock, or 0. Any goroutine may call it.
func (c *clock) remember(now time.Time, reading int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if reading != 0 {
		c.remembered = max(c.remembered, reading-now.Sub(c.origin).Microseconds())
	}
}

// resume starts a clock that stood still because every node was down. Workers and
// gateways have kept the time meanwhile, and the wall clock counts only if none has.
// So it waits for them to dial, which the first decisions of a term need too.
func (c *clock) resume(ctx context.Context) {
	if c.live {
		return
	}
	select {
	case <-time.After(time.Until(c.origin.Add(redialWait))):
	case <-ctx.Done():
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	reading := now.Add(c.wallError).UnixMicro()
	if c.remembered != 0 {
		reading = c.remembered + now.Sub(c.origin).Microseconds()
	}
	c.raise(now, reading)
	c.live = true
}
