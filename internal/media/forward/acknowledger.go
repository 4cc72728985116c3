package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
)

const (
	// Transport-wide feedback goes out at the first interval once it covers
	// enough packets, and at the second whatever it covers. A new publisher gets
	// it faster, since its probes decide how soon it reaches its full rate.
	feedbackInterval, sparseFeedbackInterval = 100 * time.Millisecond, 250 * time.Millisecond
	feedbackPackets                          = 16
	rampInterval, rampTime                   = 50 * time.Millisecond, 3 * time.Second

	// A publisher forgets what feedback has covered, and a successor needs all of a frame that
	// was under way. So feedback waits for the end of the frame, for this long at most.
	frameTimeout = 50 * time.Millisecond
)

// acknowledger tells a publisher when its packets arrived, which is what its bandwidth estimator goes by.
type acknowledger struct {
	member   *Member
	arrivals feedback.Arrivals
	// Arrivals that no feedback has covered, and when the first of them came.
	uncovered      int
	uncoveredSince time.Duration
}

func (a *acknowledger) arrived(sequence uint16, now time.Duration) {
	a.arrivals.Record(sequence, now)
	if a.uncovered == 0 {
		a.uncoveredSince = now
	}
	a.uncovered++
	a.member.wake(a.due())
}

func (a *acknowledger) due() time.Duration {
	switch {
	case a.uncoveredSince-a.member.connected < rampTime:
		return a.uncoveredSince + rampInterval
	case a.uncovered >= feedbackPackets:
		return a.uncoveredSince + feedbackInterval
	}
	return a.uncoveredSince + sparseFeedbackInterval
}

func (a *acknowledger) send() {
	m := a.member
	a.uncovered = 0
	for a.arrivals.Pending() {
		// libwebrtc hands feedback to its estimator only if it names one of its streams.
		var newest *inbound
		for _, in := range m.sources.inbound {
			if newest == nil || in.isLivelierThan(newest) {
				newest = in
			}
		}
		m.out.sendControl(a.arrivals.AppendFeedback(m.out.path.Buffer(), 0, newest.ssrc))
	}
}

// midFrame reports that some layer's newest frame has yet to end.
func (a *acknowledger) midFrame() bool {
	for l := range a.member.sources.running() {
		if !l.track.audio() && !l.timeline.ended && l.origin.retransmittable {
			return true
		}
	}
	return false
}

func (a *acknowledger) service(now time.Duration) {
	due, overdue := now >= a.due(), now >= a.due()+frameTimeout
	if a.uncovered > 0 && (overdue || due && !a.midFrame()) {
		a.send()
	}
	if a.uncovered > 0 {
		a.member.wake(a.due())
	}
}

// isLivelierThan reports that a stream carries a layer, and that the other carries none or was heard earlier.
func (in *inbound) isLivelierThan(other *inbound) bool {
	return in.layer != nil && (other.layer == nil || in.newest.at > other.newest.at)
}
