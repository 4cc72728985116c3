package bwe

import "time"

const (
	// A surge is a queue that grows by surgeRise within surgeSpan, over at least surgeBytes.
	surgeRise  = 25 * time.Millisecond
	surgeSpan  = 300 * time.Millisecond
	surgeBytes = 3000
	// One that would confirm a trial must grow further or spill, as a wrong one costs a layer.
	confirmingRise = 40 * time.Millisecond
	// So short a measurement is rough, and is a fall only under fallPercent of an estimate.
	fallPercent      = 70
	remeasurePercent = 80

	// maxDrain bounds the wait for the queue to drain, and so what a false alarm costs.
	maxDrain = 200 * time.Millisecond
	// Video then goes at trialPercent of the surge's rate, and ever faster, until after trialRamp
	// it has gained that rate again, or doubtfulEstimate if that is more. So a link that really is that slow soon surges again, and on
	// any other the backlog is gone before the trial is over.
	trialPercent = 115
	trialRamp    = 700 * time.Millisecond
	trialLength  = time.Second
)

// brake holds video back at the first sign of a falling link, so that the queue does not fill and
// spill audio while the detector waits for proof. Such a sign is often only a keyframe, so one
// surge changes no estimate and no layer. A second, during the trial that follows, is overload.
type brake struct {
	from progress      // the last arrival that found no queue
	low  time.Duration // the least delay lately
	// scatter is the recent delay that no queue explains. A bottleneck adds a little with each
	// packet and keeps their order, unlike a radio, a new route or a processor that stands still.
	scatter time.Duration

	surge                      // on trial
	drained, end time.Duration // the trial
	// failed says that video has been given up during it. After a false alarm the backlog would have gone by then.
	failed bool
	// When the trial began, and the newest arrival then.
	applied time.Duration
	alarm   progress
}

// surge is what the link delivered while its queue grew.
type surge struct {
	rate    int
	since   progress
	spilled bool
	// remeasured says that it is the surge on trial, measured better.
	remeasured bool
}

// observe takes each newly reported arrival, and the last before it.
func (b *brake) observe(last, at progress) (s surge, surging bool) {
	delay := at.delay()
	b.low = min(b.low, delay)
	b.scatter = min(max(b.scatter-b.scatter/256, last.arrived-at.arrived, delay-last.delay()-noise), surgeSpan)
	afresh := at.sent-b.from.sent > surgeSpan || last.sent < b.drained
	if afresh {
		b.low = delay
	}
	// A bottleneck also spaces packets evenly, where a radio holds some back and hands them over at once.
	bunched := at.bytes-last.bytes > surgeBytes/6 && at.rateSince(last)/3 > at.rateSince(b.from)
	if slower, ok := b.remeasure(at); ok {
		return slower, true
	}
	if idle := last.arrived < at.sent+b.low; afresh || bunched || idle {
		b.from = at
	}
	rise := surgeRise
	if b.from.sent < b.end && !at.spilledSince(b.from) {
		rise = confirmingRise
	}
	if delay-b.from.delay() < max(rise, 5*b.scatter) || at.bytes-b.from.bytes < surgeBytes {
		return surge{}, false
	}
	return surge{max(at.rateSince(b.from), minEstimate), b.from, at.spilledSince(b.from), false}, true
}

// remeasure follows the packets that were queued when a trial began. A surge that began as
// the link fell is measured partly at the old rate, and its trial would fill the queue again.
func (b *brake) remeasure(at progress) (s surge, slower bool) {
	if at.sent >= b.applied || at.bytes-b.alarm.bytes < 2*surgeBytes {
		return surge{}, false
	}
	s = surge{max(at.rateSince(b.alarm), minEstimate), b.alarm, at.spilledSince(b.alarm), true}
	return s, s.rate < b.rate/100*remeasurePercent && at.delay() > b.alarm.delay()
}

// refuted reports that the link has since been faster than the surge on trial allows.
func (b *brake) refuted(newest progress, now time.Duration) bool {
	return now < b.end && newest.rateSince(b.since) > b.rate/100*probePercent
}

// confirms reports that a surge shows the link to be as slow as the one on trial did. One
// that is far slower than that, or than what the link has delivered since, is a chance bunching.
func (b *brake) confirms(s surge) bool {
	return !s.remeasured && s.since.sent < b.end && s.rate < b.rate/100*newsPercent &&
		s.rate > max(b.rate, s.since.rateSince(b.alarm))/100*fallPercent
}

// apply starts a trial, and returns when the link will have delivered the bytes in flight.
func (b *brake) apply(s surge, newest progress, inFlight int64, now time.Duration) time.Duration {
	queued := min(newest.delay()-b.low+timeFor(inFlight, s.rate)-(now-newest.sent), maxDrain)
	b.surge, b.drained = s, now+max(queued-paceBurst, 0)
	b.end, b.applied, b.alarm = b.drained+trialLength, now, newest
	return now + queued
}

// pace returns the rate of the trial, or 0 if there is none.
func (b *brake) pace(now time.Duration) int {
	if now >= b.end {
		return 0
	}
	ramp := int(100 * max(now-b.drained, 0) / trialRamp)
	return b.rate/100*trialPercent + max(b.rate, doubtfulEstimate)/100*(ramp*ramp/100)
}

// release ends a trial, and ignores all that has been sent so far.
func (b *brake) release(now time.Duration) { b.drained, b.end, b.applied = now, now, 0 }
