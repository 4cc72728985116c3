package forward

import "time"

const (
	// A member suffers while a tenth of its last lossSample packets were lost, while its
	// link has a queue, and for sufferingMemory after an overload, whose cure hides both.
	lossSample, lossShare = 50, 10
	// One long hole is an outage, and says nothing of the link as it is now. In media it may also
	// be a frame that has come out of order, whose packets are then taken back one by one.
	longestMediaHole, longestFeedbackHole = 32, 3
	sufferingMemory                       = 2 * time.Second
)

// suffering is what a member's transport-wide feedback says of the way to it, and what has come of the way from it.
type suffering struct {
	inbound inboundLoss
	// The counts at which the present sample began.
	reported, lost int64
	lossy, queued  bool
	overloaded     time.Duration
}

// inboundLoss samples a member's media and its feedback, since both are numbered. So a mere viewer is measured too.
type inboundLoss struct {
	arrived, lost int
	lossy         bool
	// sampled is when the last sample ended.
	sampled time.Duration
	// feedbackCount is the newest that has come, if fedBack is set.
	feedbackCount uint8
	fedBack       bool
}

// note takes a packet that has come, and how many it shows to be missing: -1 if it was taken for lost itself.
func (l *inboundLoss) note(missing int, now time.Duration) {
	l.arrived, l.lost = l.arrived+1, max(l.lost+min(missing, longestMediaHole), 0)
	if sent := l.arrived + l.lost; sent >= 2*lossSample {
		l.lossy, l.sampled = l.lost*lossShare >= sent, now
		// A viewer's verdict stands for seconds, so half of the evidence is carried over.
		l.arrived, l.lost = (l.arrived+1)/2, l.lost/2
	}
}

func (l *inboundLoss) noteFeedback(count uint8, now time.Duration) {
	step := int(int8(count - l.feedbackCount))
	switch {
	case l.fedBack && step > 0:
		l.note(min(step-1, longestFeedbackHole), now)
	case l.fedBack && step < 0 && step >= -longestFeedbackHole:
		l.note(-1, now)
		return
	}
	l.feedbackCount, l.fedBack = count, true
}

func (s *suffering) observe(d *downlink) {
	if packets := d.Reported() - s.reported; packets >= lossSample {
		s.lossy = (d.Lost()-s.lost)*lossShare >= packets
		s.reported, s.lost = d.Reported(), d.Lost()
	}
	s.queued = d.Congested()
}

// Suffering counts the members who have lately given feedback or sent media, and those of them who lose much either way.
func (r *Room) Suffering(now time.Duration) (people, measured int) {
	if r.Quiet(now) {
		return 0, 0
	}
	for _, m := range r.members {
		s := &m.suffering
		receives, sends := now-m.departure.fedBack < sufferingMemory, now-s.inbound.sampled < sufferingMemory
		if !receives && !sends {
			continue
		}
		measured++
		poorDownlink := s.lossy || s.queued || now-s.overloaded < sufferingMemory
		if receives && poorDownlink || s.inbound.lossy {
			people++
		}
	}
	return people, measured
}

// Receivers counts the members who have been sent media.
func (r *Room) Receivers() (count int) {
	for _, m := range r.members {
		if m.quality.Sent > 0 {
			count++
		}
	}
	return count
}

// SetImpaired says whether the worker's own link is what limits its members. Their
// estimates then say nothing of their links, and are kept from any successor.
func (r *Room) SetImpaired(impaired bool) { r.impaired = impaired }

// ownEstimate is the estimate that a successor should start from, or 0 for none.
func (d *downlink) ownEstimate() int {
	if d.member.room.impaired {
		return 0
	}
	return d.Estimate()
}
