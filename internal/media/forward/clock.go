package forward

import "time"

// Every slot's RTP timestamps follow the room's clock at the moment of capture.
// So they move forward across switches and handoffs with nothing to remember
// but how far a slot has drifted ahead.

// clockRate is in ticks a millisecond.
type clockRate int64

const (
	audioRate clockRate = 48
	videoRate clockRate = 90

	// A timestamp this far from the expected one has jumped, and is not just late.
	clockJump = 2 * time.Second
)

func (r clockRate) ticks(d time.Duration) uint32 { return uint32(d.Microseconds() * int64(r) / 1000) }

// between returns the time from timestamp a to timestamp b.
func (r clockRate) between(a, b uint32) time.Duration {
	return time.Duration(int32(b-a)) * time.Millisecond / time.Duration(r)
}

// clock places a layer's timestamps on the room's clock. Sender reports set it
// exactly; until one comes, the quickest packet is taken to have had no delay.
type clock struct {
	timestamp uint32
	at        time.Duration
}

// captured returns when a packet was captured. Only the newest moves the clock.
func (c *clock) captured(timestamp uint32, rate clockRate, newest bool, now time.Duration) time.Duration {
	at := c.at + rate.between(c.timestamp, timestamp)
	switch {
	case !newest:
	case at > now || now-at > clockJump:
		*c, at = clock{timestamp, now}, now
	case at-c.at > time.Hour: // Well before the difference of timestamps overflows.
		*c = clock{timestamp, at}
	}
	return min(at, now)
}
