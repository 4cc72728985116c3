package forward

import (
	"math"
	"time"
)

const (
	// A slot that was idle this long is sure to be behind the room's clock.
	stampMemory = 2 * maxLead
	// A slot goes back to the room's clock if its source strays this far from it.
	maxSkew = time.Second

	// Chromium takes frames whose timestamps have leapt ahead for early ones, and holds them back. So rather than
	// leap by over maxLeap, a video slot stays behind the room's clock, and makes up catchUpStep each second.
	maxLeap, catchUpStep = 200 * time.Millisecond, 10 * time.Millisecond
	// Chromium forgets a stream's timing after leapMemory without a frame.
	leapMemory = 10 * time.Second

	audioFrame = 20 * time.Millisecond
)

// keptSkew returns the skew for a new segment. Video that goes straight on keeps its
// own, so that the viewer's last sender report stays true and lips stay in step.
func (s *slot) keptSkew(now time.Duration) time.Duration {
	if s.rate == videoRate && s.packets > 0 && now-s.stamped < reportInterval && s.skew.Abs() < maxSkew/2 {
		return s.skew
	}
	return 0
}

// entrySkew returns the skew for a segment that begins at p. The slot's last source may have been much later than this one.
func (s *slot) entrySkew(p *Packet, now time.Duration) time.Duration {
	kept, idle := s.keptSkew(now), now-s.stamped
	if s.rate != videoRate || s.packets == 0 || idle > leapMemory {
		return kept
	}
	if s.shown == p.Track {
		if s.skew < -maxLeap {
			return s.skew
		}
		return kept
	}
	straightOn := s.rate.between(s.rate.ticks(p.Captured), s.timestamp) + idle
	if straightOn < -maxLeap && straightOn > -s.maxBehind() {
		return straightOn
	}
	return max(kept, -maxLeap)
}

// maxBehind is how far a slot may stay behind the room's clock. No source is taken to be later than clockJump.
func (s *slot) maxBehind() time.Duration {
	if s.rate == videoRate {
		return clockJump
	}
	return maxSkew
}

// retime puts a segment on the room's clock from p on, plus a skew, but never behind
// what the slot has sent. Video catches up by squeezing frames together. Audio
// cannot overlap, so it stays ahead until its next segment.
func (s *slot) retime(g *segment, p *Packet, skew, now time.Duration) {
	natural := s.rate.ticks(p.Captured + skew)
	g.offset, g.origin, g.lag = natural-p.Timestamp, p.Timestamp, 0
	ahead := int32(s.timestamp + s.step(now) - natural)
	switch {
	case now-s.stamped > stampMemory:
		s.timestamp, s.stamped = natural-1, now
	case ahead <= 0:
	case s.rate == audioRate:
		g.offset += uint32(ahead)
	default:
		g.lag = uint32(ahead)
	}
	for i := len(s.segments) - 1; i >= 0 && (!s.segments[i].capped || &s.segments[i] == g); i-- {
		if earlier := &s.segments[i]; earlier != g {
			earlier.capped, earlier.ceiling, earlier.ceilingFrame = true, g.stamp(p.Timestamp), p.Timestamp
			if earlier.layer != g.layer || p.Index < earlier.end {
				earlier.ceilingFrame = earlier.origin - 1<<31 // None of its packets is of that frame.
			} else {
				earlier.unused = uint8(min(max(int32(earlier.ceiling-s.timestamp)-1, 0), math.MaxUint8))
			}
		}
	}
}

// step returns the least that a new segment's first timestamp must add to the last one sent.
func (s *slot) step(now time.Duration) uint32 {
	// A long lead is kept through pauses, but for this much of each. A listener would
	// take a pause that the timestamps do not show for delay, and buffer for it.
	const leadDecay = 100 * time.Millisecond
	switch {
	case s.rate == videoRate && s.rate.between(s.horizon(now), s.timestamp) > 0:
		return 1
	case s.rate == videoRate:
		return s.rate.ticks(time.Millisecond)
	case s.skew > maxSkew:
		return s.rate.ticks(max(audioLength(s.duration), now-s.stamped-leadDecay))
	}
	return s.rate.ticks(audioLength(s.duration))
}

// horizon is the latest timestamp that a successor to a crash would be sure to follow.
func (s *slot) horizon(now time.Duration) uint32 {
	if s.rate == audioRate {
		// A successor's first audio frame follows one that it takes to have been sent.
		now += clockMargin + audioFrame
	}
	return s.rate.ticks(now + s.safeLead + leadStep)
}

// keepTime holds the slot's timestamps to the room's clock, and reports whether p can
// be sent. A burst of delayed packets, a fast clock or a screen's old frames would run ahead of where a
// successor starts. Video is then squeezed. Audio cannot be: it keeps its lead, which
// the log follows, and drops what is ahead of that.
func (s *slot) keepTime(g *segment, p *Packet, now time.Duration) bool {
	captured, limit := s.rate.ticks(p.Captured), s.horizon(now)
	s.skew = s.rate.between(captured, p.Timestamp+g.offset)
	early := int32(g.stamp(p.Timestamp)-limit) > 0
	videoAhead := s.skew > maxSkew && s.rate == videoRate
	astray := early || s.skew < -s.maxBehind() || videoAhead
	catchesUp := s.skew < -maxLeap && s.rate == videoRate && s.rate.between(g.origin, p.Timestamp) >= time.Second
	if (astray || catchesUp) && g.stamp(p.Timestamp) != s.timestamp {
		skew := s.skew + catchUpStep
		if astray {
			skew = 0
		}
		g = s.split()
		s.retime(g, p, skew, now)
		s.skew = s.rate.between(captured, p.Timestamp+g.offset)
	}
	g.settle(p.Timestamp)
	s.realign(now)
	return s.rate == videoRate || int32(g.stamp(p.Timestamp)-limit) <= 0
}

// mayFill reports whether a late packet can be sent. If only padding and dropped
// frames followed its hole, it is the newest that the viewer gets, and is held to the clock.
func (s *slot) mayFill(g *segment, p *Packet, now time.Duration) bool {
	if g.layer.track.heldUp(p, now) {
		return false
	}
	if len(p.Payload) == 0 || p.info.Temporal > g.temporal {
		return true
	}
	if g.pictureIsTaken(p) {
		return false
	}
	stamp := g.stamp(p.Timestamp)
	if int32(stamp-s.timestamp) <= 0 {
		return true
	}
	if int32(stamp-s.horizon(now)) > 0 {
		return false
	}
	s.sent(g, p, now)
	return true
}
