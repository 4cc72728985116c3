package forward

import "time"

const (
	// DepartureInterval is how often NoticeDepartures should be called.
	DepartureInterval = 100 * time.Millisecond
	// departureSilence outlasts three rounds of a browser's slowest transport-wide feedback.
	departureSilence = 800 * time.Millisecond
	feedbackSpacing  = 400 * time.Millisecond
)

// departure is the evidence that a member has moved to another owner: it used to
// acknowledge what it was sent, and has stopped. A member that is sent nothing, or
// that never gave such feedback, may be silent for as long as its consent lasts.
type departure struct {
	// fedBack is its last transport-wide feedback, and answered the last look that found any packet from it.
	fedBack, answered time.Duration
	// expected counts the packets sent that its feedback would cover. received and sent are counts at the last look.
	expected, received, sent int
	// unanswered is for how long it has been sent packets since then.
	unanswered time.Duration
	departed   bool
	// unacknowledged is for how long it has been sent packets since fedBack.
	unacknowledged time.Duration
	// confirmed is what expected was at fedBack.
	confirmed int
}

// NoticeDepartures stops sending to members that seem to have moved, if the owner
// is cut off from the store. Any other owner would have heard that it was replaced.
func (r *Room) NoticeDepartures(cutOff bool, now time.Duration) {
	for _, m := range r.members {
		d := &m.departure
		switch {
		case m.quality.Received != d.received:
			d.answered, d.unanswered = now, 0
		case d.expected != d.sent && d.answered-d.fedBack < feedbackSpacing:
			d.unanswered += DepartureInterval
		}
		if d.expected != d.sent {
			d.unacknowledged += DepartureInterval
		}
		d.received, d.sent = m.quality.Received, d.expected
		d.departed = cutOff && d.unanswered >= max(departureSilence, m.roundTrip+feedbackSpacing)
		if d.departed && m.live {
			m.lose()
		}
	}
}

// Checked takes an authentic ICE check. A browser that has moved goes on checking its
// old pair for a while, so only a nomination brings back a member that seemed to have.
func (m *Member) Checked(nominated bool, now time.Duration) {
	if d := &m.departure; d.departed {
		if !nominated {
			return
		}
		d.departed, d.unanswered = false, 0
	}
	m.Hear(now)
}
