package bwe

import "time"

const (
	// After a cut, a queue of our own shrinks by busyQueue in far less than foreignAfter.
	foreignAfter = 700 * time.Millisecond
	// No verdict is given while the link delivers under steadyPercent of its load, since audio alone may be too much for it.
	steadyPercent = 85
	// Viewers who share a link could keep its queue filled for each other. So at each multiple of retestEvery on
	// the clock, which rooms and workers have in common, they all test it together.
	retestEvery = 30 * time.Second
	// The other flow has gone once there has been no queue for goneAfter. TCP may empty a short queue after each loss.
	goneAfter = 3 * time.Second
	// TCP needs little loss to keep to its share. More than crowdedLoss for a whole lossWindow means that nobody yields.
	crowdedLoss = 0.03
	lossWindow  = 2 * time.Second
	// TCP takes a round trip to make way, and so a probe shows less than video would get. It counts as sharedPercent
	// of that. Any more would make usablePercent of it too much for a link that was wrongly taken for shared.
	sharedPercent = 117
)

// crossTraffic finds out whether another flow, such as a download, keeps the bottleneck's queue filled. Behind such a queue
// the link delivers about what it is given, however little, so each overload would lower the estimate again.
//
// Every cut is a test: a queue of our own drains after it, and another flow's does not. See journal/bugs/633-shared-and-policed-links.md.
type crossTraffic struct {
	// shared is the verdict that the queue is another flow's.
	shared bool
	// measured is what the link delivered at the cut that began the test. It is 0 once the queue has gone.
	measured int

	base  time.Duration // the delay with no queue
	from  progress      // the first arrival that was sent at or after since
	since time.Duration // when the queue last shrank or, once it is shared, was last seen

	window progress // where the open lossWindow began
	loss   float64  // in the window before
}

// cut takes each overload that has lowered the estimate.
func (x *crossTraffic) cut(at progress, base time.Duration, measured int, now time.Duration) {
	if x.measured == 0 {
		*x = crossTraffic{measured: measured, base: base, window: at}
	}
	x.since = now
}

// retest withdraws the verdict when it is due to be tested again.
func (x *crossTraffic) retest(estimate int, now time.Duration) {
	if x.shared && now/retestEvery != x.since/retestEvery {
		x.shared, x.measured, x.since = false, estimate, now
	}
}

// draining reports that a test is under way, and that the queue is still long.
func (x *crossTraffic) draining(newest progress) bool {
	return x.measured > 0 && !x.shared && newest.delay()-x.base > longQueue
}

// observe takes each newly reported arrival and the last before it, and reports whether it has brought the verdict.
func (x *crossTraffic) observe(last, at progress) (found bool) {
	if x.measured == 0 {
		return false
	}
	if at.sent-x.window.sent > lossWindow {
		x.loss, x.window = at.lossSince(x.window), at
	}
	x.base = min(x.base+(at.sent-last.sent)/driftDivisor, at.delay())
	switch queue := at.delay() - x.base; {
	case at.sent < x.since:
	case queue <= shortQueue:
		if !x.shared || at.sent-x.since > goneAfter {
			*x = crossTraffic{}
		}
	case x.shared, x.from.sent < x.since, at.delay() < x.from.delay()-busyQueue:
		x.from, x.since = at, at.sent
	case at.sent-x.since > foreignAfter:
		found = at.deliveredSince(x.from) > steadyPercent
		x.shared, x.from, x.since = found, at, at.sent
	}
	return found
}

// explains reports whether an overload may be the other flow's doing, because the link still delivered most of what it was given.
func (x *crossTraffic) explains(since, newest progress) bool {
	return x.measured > 0 && newest.deliveredSince(since) > fallPercent && min(x.loss, newest.lossSince(since)) < crowdedLoss
}
