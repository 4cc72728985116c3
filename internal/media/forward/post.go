package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/speaker"
)

// Post sends a message for the client itself, as a packet of track 0. A page can read nothing else that a worker sends.
// The client may have left all but one of the talker slots' SSRCs, so it goes on each that she is not known to have left.
func (m *Member) Post(message []byte, now time.Duration) {
	if !m.live {
		return
	}
	for number := range speaker.TalkerSlots {
		switch s := m.slots.talker(number); {
		case s.left:
		case s.unexpected:
			s.postUnnumbered(message, now)
		default:
			s.post(message, now)
		}
	}
}

func (s *slot) post(message []byte, now time.Duration) {
	at := s.nextIndex()
	if s.playing() != nil {
		s.split().out++ // The talker goes on behind the message.
	}
	m := s.member
	s.transmit(s.indexes.Media(), at, append(m.out.header(uint8(m.transport.OpusPayloadType), s.postStamp(now), 0), message...), now)
}

// postUnnumbered leaves out the transport-wide sequence number, which may be unknown, and whose loss would count against the downlink.
func (s *slot) postUnnumbered(message []byte, now time.Duration) {
	m := s.member
	packet := append(m.out.bareHeader(uint8(m.transport.OpusPayloadType), s.postStamp(now), 0), message...)
	if sealed := s.indexes.Media().Seal(s.nextIndex(), packet); sealed != nil {
		m.out.path.Send(sealed)
	}
}

// postStamp repeats the slot's last timestamp. One that has no recent frame starts clockJump behind the room's clock.
// No talker is later than that, so none is pushed ahead.
func (s *slot) postStamp(now time.Duration) uint32 {
	if now-s.stamped > stampMemory {
		s.stamped = now - clockJump
		s.timestamp = s.rate.ticks(s.stamped)
	}
	return s.timestamp
}
