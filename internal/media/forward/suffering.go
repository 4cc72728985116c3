package forward

import "time"

const (
	// A member suffers while a tenth of its last lossSample packets were lost, while its
	// link has a queue, and for sufferingMemory after an overload, whose cure hides both.
	lossSample, lossShare = 50, 10
	sufferingMemory       = 2 * time.Second
)

// suffering is what a member's transport-wide feedback says of the way to it.
type suffering struct {
	// The counts at which the present sample began.
	reported, lost int64
	lossy, queued  bool
	overloaded     time.Duration
}

func (s *suffering) observe(d *downlink) {
	if packets := d.Reported() - s.reported; packets >= lossSample {
		s.lossy = (d.Lost()-s.lost)*lossShare >= packets
		s.reported, s.lost = d.Reported(), d.Lost()
	}
	s.queued = d.Congested()
}

// Suffering counts the members who have given feedback lately, and those of them who get less than they are sent.
func (r *Room) Suffering(now time.Duration) (people, measured int) {
	if r.Quiet(now) {
		return 0, 0
	}
	for _, m := range r.members {
		if s := &m.suffering; now-m.departure.fedBack < sufferingMemory {
			measured++
			if s.lossy || s.queued || now-s.overloaded < sufferingMemory {
				people++
			}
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
