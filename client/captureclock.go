package client

import "time"

// captureClock turns a slot's RTP timestamps into times on the room's clock. A worker
// stamps each frame with its time of capture plus a small skew, which its sender reports give.
type captureClock struct {
	// timestamp is that of a frame which was captured at a time.
	timestamp uint32
	at        time.Duration
	track     uint32
}

// captured takes the time of day for a guide to the rollover, until a report has come.
func (c *captureClock) captured(p *Packet, rate int) time.Time {
	perMillisecond := int64(rate / 1000)
	if c.track != p.Track {
		// The skew was the last track's.
		c.track = p.Track
		if now := time.Duration(time.Now().UnixNano()); (now - c.at).Abs() > time.Hour {
			c.at = now
		}
		c.timestamp = uint32(c.at.Microseconds() * perMillisecond / 1000)
	}
	since := time.Duration(int32(p.Timestamp-c.timestamp)) * time.Millisecond / time.Duration(perMillisecond)
	return time.Unix(0, int64(c.at+since))
}
