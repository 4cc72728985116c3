package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
)

// Nobody asks for packets from before a jump in the indexes. So a viewer who loses a successor's first ones lacks the start of her
// keyframe, and libwebrtc waits 3 s before it asks for another. Her transport-wide feedback shows the loss at once.

// maxFirstFlight bounds the packets that are sent again unasked.
const maxFirstFlight = 64

// firstFlight is the first packet of a slot's keyframe after a jump, for as long as no feedback has passed it.
type firstFlight struct {
	open     bool
	index    uint64
	sequence uint16
}

// noteFirstFlight follows the sending of the packet at which a video slot has started.
func (s *slot) noteFirstFlight(index uint64) {
	// Our own clients ask for a keyframe by themselves.
	if m := s.member; !m.resumes && s.indexes.Media().Jumped() {
		s.firstFlight, m.responder.firstFlights = firstFlight{true, index, uint16(m.out.sequence - 1)}, true
	}
}

// repairFirstFlights sends again what a member's feedback has passed over.
func (r *responder) repairFirstFlights(packet feedback.Packet, now time.Duration) {
	r.firstFlights = false
	for s := range r.member.slots.video() {
		f := &s.firstFlight
		if !f.open {
			continue
		}
		lost, passed := lostFrom(f.sequence, packet)
		f.open, r.firstFlights = !passed, r.firstFlights || !passed
		for index := f.index; index < min(f.index+min(lost, maxFirstFlight), s.indexes.Media().Next()) && s.watching(); index++ {
			r.repair(s, uint16(index), now)
		}
	}
}

// lostFrom counts the packets from a transport-wide number to the first that has arrived, if the feedback has one.
func lostFrom(sequence uint16, packet feedback.Packet) (lost uint64, passed bool) {
	for status := range packet.Statuses() {
		if ahead := int16(status.Sequence - sequence); ahead >= 0 {
			return uint64(ahead), true
		}
	}
	return 0, false
}
