// Package roomclock has a room's clock, which runs on its worker's and is steered to its shard's.
// A successor starts from the shard's clock, so an owner must not part from that. journal/clock-drift.md has the reasons.
package roomclock

import (
	"sync/atomic"
	"time"
)

const (
	// slewDivisor is the inverse of the rate of a correction. That is above any crystal's drift, and below what the estimate of a link takes for a queue.
	slewDivisor = 2000
	// tolerance is above the jitter in a worker's reckoning of its shard's clock.
	tolerance = 10 * time.Millisecond
)

// Clock turns a worker's time into a room's, and never steps. Any goroutine may read it, and one may steer it.
// The zero value shows the worker's time.
type Clock struct {
	course atomic.Pointer[course]
}

// course is the offset at a moment of the worker's time, and the correction that is made from then on.
type course struct {
	from, offset, correction time.Duration
}

// Start sets the clock, before anybody reads it.
func (c *Clock) Start(now, reading time.Duration) {
	c.course.Store(&course{from: now, offset: reading - now})
}

// Offset returns how far the room's time is ahead of the worker's.
func (c *Clock) Offset(now time.Duration) time.Duration {
	course := c.course.Load()
	if course == nil {
		return 0
	}
	most := max(now-course.from, 0) / slewDivisor
	return course.offset + min(max(course.correction, -most), most)
}

// At returns the room's time at a time of the worker's.
func (c *Clock) At(now time.Duration) time.Duration { return now + c.Offset(now) }

// Steer takes what the clock should show now.
func (c *Clock) Steer(now, reading time.Duration) {
	if correction := reading - c.At(now); correction.Abs() > tolerance {
		c.course.Store(&course{from: now, offset: c.Offset(now), correction: correction})
	}
}
