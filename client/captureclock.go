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
	// last is the track's newest audio frame, which arrived at lastAt, lastStep ticks after the one before.
	last, lastStep uint32
	lastAt         time.Duration
}

func (c *captureClock) report(timestamp uint32, at, now time.Duration) {
	c.timestamp, c.at, c.reported = timestamp, at, now
}

// captured takes the time of day for a guide to the rollover, until a report has come.
func (c *captureClock) captured(p *Packet, rate int, now time.Duration) time.Time {
	perMillisecond := int64(rate / 1000)
	ticks := func(at time.Duration) uint32 { return uint32(at.Microseconds() * perMillisecond / 1000) }
	skew := int32(c.timestamp - ticks(c.at))
	switch step := int32(p.Timestamp - c.last); {
	case c.track != p.Track:
		if timeOfDay := time.Duration(time.Now().UnixNano()); (timeOfDay - c.at).Abs() > time.Hour {
			c.at, c.reported = timeOfDay, now
		}
		// The skew was the last track's. The slot has kept as much of it as would put this frame in the future.
		ahead := int32(p.Timestamp - ticks(c.at+now-c.reported))
		c.track, c.timestamp = p.Track, ticks(c.at)+uint32(max(min(ahead, skew), 0))
		c.last, c.lastStep, c.lastAt = p.Timestamp, 0, now
	case step > 0 && !p.Video:
		// A slot gives up its skew in a talker's pause, which its timestamps then show as shorter than it was.
		if uint32(step) > c.lastStep && now-c.lastAt >= audioPause {
			c.timestamp -= uint32(max(min(int32(ticks(now-c.lastAt))-step, skew), 0))
			// It makes up a lag there too, which would put this frame in the future.
			ahead := int32(p.Timestamp - c.timestamp - ticks(now-c.reported))
			c.timestamp += uint32(max(min(ahead, -skew), 0))
		}
		c.last, c.lastStep, c.lastAt = p.Timestamp, uint32(step), now
	}
	since := time.Duration(int32(p.Timestamp-c.timestamp)) * time.Millisecond / time.Duration(perMillisecond)
	return time.Unix(0, int64(c.at+since))
}
