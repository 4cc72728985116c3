package bwe

import (
	"cmp"
	"time"
)

const (
	// A surge is a queue that grows by surgeRise within surgeSpan, over at least surgeBytes.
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
	low        time.Duration // the least delay lately
	// scatter is the recent delay that no queue explains. A bottleneck adds a little with each
	// packet and keeps their order, unlike a radio, a new route or a processor that stands still.
	scatter time.Duration

	surge                      // on trial
	drained, end time.Duration // the trial
}

// surge is what the link delivered while its queue grew.
type surge struct {
	rate    int
	since   progress
	spilled bool
}

// observe takes each newly reported arrival.
func (b *brake) observe(at progress) (s surge, surging bool) {
	delay, last := at.delay(), cmp.Or(b.last, at)
	b.last, b.low = at, min(b.low, delay)
	b.scatter = min(max(b.scatter-b.scatter/256, last.arrived-at.arrived, delay-last.delay()-noise), surgeSpan)
	afresh := at.sent-b.from.sent > surgeSpan || last.sent < b.drained
	if afresh {
		b.low = delay
	}
	// A bottleneck also spaces packets evenly, where a radio holds some back and hands them over at once.
	bunched := at.bytes-last.bytes > surgeBytes/6 && at.rateSince(last)/3 > at.rateSince(b.from)
	if idle := last.arrived < at.sent+b.low; afresh || bunched || idle {
		b.from = at
	}
	if delay-b.from.delay() < max(surgeRise, 5*b.scatter) || at.bytes-b.from.bytes < surgeBytes {
		return surge{}, false
	}
	return surge{max(at.rateSince(b.from), minEstimate), b.from, at.lost > b.from.lost}, true
}

// refuted reports that the link has since been faster than the surge on trial allows.
func (b *brake) refuted(now time.Duration) bool {
	return now < b.end && b.last.rateSince(b.since) > b.rate/100*probePercent
}

// confirms reports that a surge shows the link to be as slow as the one on trial did.
func (b *brake) confirms(s surge) bool {
	return s.since.sent < b.end && s.rate < b.rate/100*newsPercent
}

// apply starts a trial, and returns when the link will have delivered the bytes in flight.
func (b *brake) apply(s surge, inFlight int64, now time.Duration) time.Duration {
	queued := min(b.last.delay()-b.low+timeFor(inFlight, s.rate)-(now-b.last.sent), maxDrain)
	b.surge, b.drained = s, now+max(queued-paceBurst, 0)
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
