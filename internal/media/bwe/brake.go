package bwe

import (
	"cmp"
	"time"
)

const (
	// A surge is a queue that grows by surgeRise within surgeSpan, over at least surgeBytes. A
	// bottleneck adds a little with each packet, so no single step may make up half of it, as one
	// does when a route changes, or a radio or a processor stands still.
	surgeRise  = 25 * time.Millisecond
	surgeSpan  = 300 * time.Millisecond
	surgeBytes = 3000
	// So short a measurement is rough, and is a fall only under fallPercent of an estimate.
	fallPercent = 70

	// maxDrain bounds the wait for the queue to drain, and so what a false alarm costs.
	maxDrain = 200 * time.Millisecond
	// Video then goes at trialPercent of the surge's rate, and ever faster, until after trialRamp
	// it has gained that rate again. So a link that really is that slow soon surges again, and on
	// any other the backlog is gone before the trial is over.
	trialPercent = 115
	trialRamp    = 700 * time.Millisecond
	trialLength  = time.Second
)

// brake holds video back at the first sign of a falling link, so that the queue does not fill and
// spill audio while the detector waits for proof. Such a sign is often only a keyframe, so one
// surge changes no estimate and no layer. A second, during the trial that follows, is overload.
type brake struct {
	from, last progress      // the last arrival that found no queue, and the newest
	low, step  time.Duration // the least delay lately, and the largest step since from
	// scatter is how far packets have lately overtaken each other, which no queue makes them do.
	scatter time.Duration

	rate         int           // of the surge on trial
	drained, end time.Duration // the trial
}

// surge is what the link delivered while its queue grew.
type surge struct {
	rate    int
	began   time.Duration
	spilled bool
}

// observe takes each newly reported arrival.
func (b *brake) observe(at progress) (s surge, surging bool) {
	delay, last := at.delay(), cmp.Or(b.last, at)
	b.last, b.low, b.step = at, min(b.low, delay), max(b.step, delay-last.delay())
	b.scatter = min(max(b.scatter-b.scatter/256, last.arrived-at.arrived), surgeSpan)
	afresh := at.sent-b.from.sent > surgeSpan || last.sent < b.drained
	if afresh {
		b.low = delay
	}
	if afresh || last.arrived < at.sent+b.low {
		b.from, b.step = at, 0
	}
	rise := delay - b.from.delay()
	if rise < max(surgeRise, 4*b.scatter) || 2*b.step > rise || at.bytes-b.from.bytes < surgeBytes {
		return surge{}, false
	}
	return surge{max(at.rateSince(b.from), minEstimate), b.from.sent, at.lost > b.from.lost}, true
}

// confirms reports that a surge shows the link to be as slow as the one on trial did.
func (b *brake) confirms(s surge) bool { return s.began < b.end && s.rate < b.rate/100*newsPercent }

// apply starts a trial, and returns when the link will have delivered the bytes in flight.
func (b *brake) apply(rate int, inFlight int64, now time.Duration) time.Duration {
	queued := min(b.last.delay()-b.low+timeFor(inFlight, rate)-(now-b.last.sent), maxDrain)
	b.rate, b.drained = rate, now+max(queued-paceBurst, 0)
	b.end = b.drained + trialLength
	return now + queued
}

// pace returns the rate of the trial, or 0 if there is none.
func (b *brake) pace(now time.Duration) int {
	if now >= b.end {
		return 0
	}
	ramp := int(100 * max(now-b.drained, 0) / trialRamp)
	return b.rate / 100 * (trialPercent + ramp*ramp/100)
}

// release ends a trial, and ignores all that has been sent so far.
func (b *brake) release(now time.Duration) { b.drained, b.end = now, now }
