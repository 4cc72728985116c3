package client

import "time"

// captureClock turns a slot's RTP timestamps into times on the room's clock. A worker
// stamps each frame with its time of capture plus a skew, which its sender reports give.
type captureClock struct {
	// timestamp is that of a frame which was captured at a time.
	timestamp uint32
	at        time.Duration
	// reported is when that time was heard of, on the client's own clock.
	reported time.Duration
	track    uint32
}

func (c *captureClock) report(timestamp uint32, at, now time.Duration) {
	c.timestamp, c.at, c.reported = timestamp, at, now
}

// captured takes the time of day for a guide to the rollover, until a report has come.
func (c *captureClock) captured(p *Packet, rate int, now time.Duration) time.Time {
	perMillisecond := int64(rate / 1000)
	if c.track != p.Track {
		ticks := func(at time.Duration) uint32 { return uint32(at.Microseconds() * perMillisecond / 1000) }
		skew := int32(c.timestamp - ticks(c.at))
		if timeOfDay := time.Duration(time.Now().UnixNano()); (timeOfDay - c.at).Abs() > time.Hour {
			c.at, c.reported = timeOfDay, now
		}
		// The skew was the last track's. The slot has kept as much of it as would put this frame in the future.
		ahead := int32(p.Timestamp - ticks(c.at+now-c.reported))
		c.track, c.timestamp = p.Track, ticks(c.at)+uint32(max(min(ahead, skew), 0))
	}
	since := time.Duration(int32(p.Timestamp-c.timestamp)) * time.Millisecond / time.Duration(perMillisecond)
	return time.Unix(0, int64(c.at+since))
}
