package shards

import (
	"sync/atomic"
	"time"
)

// maxDrift is the inverse of a rate at which no two clocks part.
const maxDrift = 1000

// Clock follows a shard's clock from readings that come late by unknown amounts.
// The one that was least late counts. One goroutine at a time may add readings.
type Clock struct {
	offset atomic.Int64
	// last is when the last reading came, and lastOffset what that alone implied.
	last, lastOffset time.Duration
}

// Observe takes a reading, in microseconds since 1970, and the local time at which it came.
func (c *Clock) Observe(timeUs int64, now time.Duration) {
	drifted := c.At(now) - (now-c.last)/maxDrift
	c.offset.Store(int64(max(time.Duration(timeUs)*time.Microsecond, drifted) - now))
	c.last, c.lastOffset = now, time.Duration(timeUs)*time.Microsecond-now
}

// SetBack takes the leader's word that the clock was ahead. Several may be on their way, so it goes no lower than the last reading.
func (c *Clock) SetBack(by time.Duration) {
	c.offset.Store(max(c.offset.Load()-int64(by), int64(c.lastOffset)))
}

// At returns the shard's time since 1970 at a local time.
func (c *Clock) At(now time.Duration) time.Duration { return now + time.Duration(c.offset.Load()) }
