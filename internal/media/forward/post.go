package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/speaker"
)

// Post sends a message for the client itself, as a packet of track 0 on a talker slot. A page can read nothing else that a worker sends.
func (m *Member) Post(message []byte, now time.Duration) {
	var quietest *slot
	for number := range speaker.TalkerSlots {
		s := m.slots.talker(number)
		if !s.unexpected && !s.indexes.Media().Spent() && (quietest == nil || s.stamped < quietest.stamped) {
			quietest = s
		}
	}
	if quietest != nil && m.live {
		quietest.post(message, now)
	}
}

func (s *slot) post(message []byte, now time.Duration) {
	at := s.nextIndex()
	if s.playing() != nil {
		s.split().out++ // The talker goes on behind the message.
	}
	m := s.member
	s.transmit(s.indexes.Media(), at, append(m.out.header(uint8(m.transport.OpusPayloadType), s.timestamp, 0), message...), now)
}
