package bwe

import "time"

const (
	// For rescueSpan after an overload has paused a tile, a rescue may begin every rescueSpacing, once nothing has spilled for rescueCalm.
	rescueSpan, rescueSpacing, rescueCalm = 4 * time.Second, 400 * time.Millisecond, 150 * time.Millisecond
	// A rescue tries sparePercent of the rate that is needed, since a tile that returns begins with a keyframe.
	sparePercent = 140
	// maxRescuePercent of the estimate bounds its rate.
	maxRescuePercent = 500
	// The same overload again, within misledWithin of the tiles' return, shows that the link is narrow after all.
	misledWithin = 2 * time.Second
)

// rescue looks for the end of a jam that has paused tiles. Ordinary probes wait a second and then climb in steps, which suits a link that
// has narrowed. But a jam looks the same while it lasts. So the first probes come soon, at the rate that brings every tile back.
type rescue struct {
	// needed is that rate, or 0 while no tile is paused.
	needed int
	// The next may begin between these.
	next, until time.Duration
	// probing says that the last probe was one.
	probing bool
	// returned is when the last paused tile came back.
	returned time.Duration
	// capacity is that of the last overload, and misled says that it was the one before over again.
	capacity int
	misled   bool
}

func (r *rescue) need(rate int, now time.Duration) {
	if rate == 0 && r.needed > 0 {
		r.returned = now
	}
	r.needed = rate
}

// overloaded takes what the link delivered in an overload, before any tile is paused for it.
func (r *rescue) overloaded(capacity int, now time.Duration) {
	// A narrow link delivers the same each time.
	same := min(capacity, r.capacity) > max(capacity, r.capacity)/100*fallPercent
	again, before := same && now-r.returned < misledWithin, r.misled
	r.misled = again
	switch {
	// At the least estimate a probe is so few packets that one can slip through a jam.
	case again && (before || capacity > minEstimate):
		r.until = 0
	case r.needed == 0:
		r.until = now + rescueSpan
	}
	r.capacity, r.next = capacity, now+rescueCalm
}

func (r *rescue) due(spilled, now time.Duration) bool {
	return r.needed > 0 && now < r.until && now >= max(r.next, spilled+rescueCalm)
}

// percent returns a rescue's rate, as a share of the estimate.
func (r *rescue) percent(estimate int) int {
	return min(max(r.needed/(estimate/100), probePercent), maxRescuePercent)
}

// ended takes the result of any probe. One that has met a queue has found a narrow link, and no jam.
func (r *rescue) ended(passed, queued bool, now time.Duration) {
	switch {
	case !r.probing:
	case passed:
		r.next = now
	case queued:
		r.until = 0
	}
}
