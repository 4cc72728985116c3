package recorder

import (
	"sync"
	"time"
)

// roomClock follows a room's clock, which need not agree with this machine's.
type roomClock struct {
	mu sync.Mutex
	// The room's clock showed room when this machine's monotonic clock showed local.
	room, local time.Time
}

// observe takes what the room's clock showed at some moment between a call and its answer.
// It corrects the clock no more than that proves necessary, so a slow answer changes nothing.
func (c *roomClock) observe(shown, asked, answered time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.local.IsZero() || c.room.Add(answered.Sub(c.local)).Before(shown) {
		c.room, c.local = shown, answered
	} else if c.room.Add(asked.Sub(c.local)).After(shown) {
		c.room, c.local = shown, asked
	}
}

func (c *roomClock) now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.room.Add(time.Since(c.local))
}
