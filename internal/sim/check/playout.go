package check

import (
	"math"
	"time"
)

// The constants of a jitter buffer. journal/what-people-see.md compares it with Chromium's.
const (
	// leastDepth is what a buffer holds on a perfect path.
	leastDepth = 30 * time.Millisecond
	// mostDepth is what it holds on the worst.
	mostDepth = 400 * time.Millisecond
	// jitterMemory is about how many frames the estimate of jitter covers.
	jitterMemory = 100
	// coveredDeviations of jitter make a buffer that 99% of frames are in time for, if their delays are normal.
	coveredDeviations = 2.33
	// outlierDeviations is the most by which one frame counts as late, so that an outage does not deepen the buffer for long.
	outlierDeviations = 4
)

// jitterBuffer decides when frames are played. It holds each one back until a fixed time after
// its capture, and adapts that time to the delays that it has seen.
type jitterBuffer struct {
	// These are of the time from capture to arrival, in seconds.
	mean, variance float64
	frames         int
}

// playAt returns when a frame is meant to be played. If it arrived later than that, it is late.
func (b *jitterBuffer) playAt(captured, arrived time.Duration) time.Duration {
	delay := (arrived - captured).Seconds()
	if b.frames == 0 {
		b.mean = delay
	}
	deviation := math.Sqrt(b.variance)
	depth := min(leastDepth.Seconds()+coveredDeviations*deviation, mostDepth.Seconds())
	at := captured + time.Duration((b.mean+depth)*float64(time.Second))

	b.frames = min(b.frames+1, jitterMemory)
	weight, off := 1/float64(b.frames), min(delay-b.mean, leastDepth.Seconds()+outlierDeviations*deviation)
	b.mean += weight * off
	b.variance += weight * (min(off*off, mostDepth.Seconds()*mostDepth.Seconds()) - b.variance)
	return at
}

// WebRTC's statistics define a freeze (freezeCount, in the W3C's webrtc-stats) as an interval between two rendered
// frames of at least three times the mean of the last 30, and of at least that mean plus 150 ms.
const (
	freezeHistory = 30
	freezeFactor  = 3
	freezeExcess  = 150 * time.Millisecond
)

// Player renders one tile's frames from behind a jitter buffer, and finds its freezes. The zero value is ready.
type Player struct {
	buffer    jitterBuffer
	rendered  time.Duration // When the last frame was.
	intervals [freezeHistory]time.Duration
	sum       time.Duration // Of the intervals.
	count     int           // How many there have been.
}

// Render takes a frame at the moment that it can be decoded. It returns the freeze that this frame ends, if there is one.
func (p *Player) Render(captured, now time.Duration) (freeze Span, frozen bool) {
	started, at := p.buffer.frames > 0, max(now, p.buffer.playAt(captured, now))
	if started && at <= p.rendered {
		return Span{}, false // It is one of several that came together, and only the last of those is seen.
	}
	freeze, frozen = p.frozenUntil(at)
	p.rendered = at
	if started {
		oldest := &p.intervals[p.count%freezeHistory]
		p.sum += freeze.length() - *oldest
		*oldest = freeze.length()
		p.count++
	}
	return freeze, frozen
}

// frozenUntil returns the time since the last rendered frame, and whether that is a freeze.
func (p *Player) frozenUntil(at time.Duration) (Span, bool) {
	wait := Span{p.rendered, at}
	if p.count == 0 {
		return wait, false
	}
	mean := p.sum / time.Duration(min(p.count, freezeHistory))
	return wait, wait.length() >= max(freezeFactor*mean, mean+freezeExcess)
}
