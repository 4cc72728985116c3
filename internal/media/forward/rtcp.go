package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/index"
)

const (
	// A viewer's keyframe requests count this far apart. The distance doubles
	// while it keeps asking, so that one bad link costs the others little.
	minRefreshSpacing, maxRefreshSpacing = 500 * time.Millisecond, 8 * time.Second
	// A request this soon after a keyframe was sent, beyond the round trip, crossed it.
	refreshCrossing = 100 * time.Millisecond

	// ntpCreep lets the estimate of a member's clock rise, as clocks drift.
	ntpCreep = 200 * time.Microsecond
)

// refresh is a video slot's dealings with its viewer's keyframe requests.
type refresh struct {
	// stuck says that the viewer needs a newer keyframe than the one at keyIndex
	// of keyLayer, which it was sent at keyAt. abandoned says that the slot gave that one up.
	stuck, abandoned   bool
	keyLayer           *layer
	keyIndex           uint64
	keyAt, keyCaptured time.Duration

	refreshed, spacing time.Duration
}

func (m *Member) receiveRTCP(datagram []byte, now time.Duration) bool {
	plain := m.receiver.OpenRTCP(m.room.scratch.plain[:0], datagram)
	if plain == nil {
		return false
	}
	m.Hear(now)
	for packet := range feedback.Packets(plain) {
		if !m.reported.take(1, reportLimit, now) {
			m.throttled()
			break
		}
		switch packet.Kind() {
		case feedback.SenderReport:
			m.senderReport(packet, now)
			m.reportBlocks(packet, now)
		case feedback.ReceiverReport:
			m.reportBlocks(packet, now)
		case feedback.TransportFeedback:
			m.transportFeedback(packet, now)
		case feedback.Nack:
			m.nack(packet, now)
		case feedback.KeyframeRequest:
			if s := m.slotOf(packet.Media()); s != nil {
				s.requestRefresh(now)
			}
		default:
		}
	}
	return true
}

// slotOf finds a slot by the SSRC of its media or its RTX.
func (m *Member) slotOf(ssrc uint32) *slot {
	for i := index.FirstAudio; i < len(m.slots); i++ {
		if s := &m.slots[i]; s.indexes.SSRC() == ssrc&^1 {
			return s
		}
	}
	return nil
}

func (m *Member) senderReport(packet feedback.Packet, now time.Duration) {
	in := m.inboundOf(packet.Sender())
	if in == nil {
		return
	}
	ntp, timestamp := packet.SenderInfo()
	in.reception.SenderReport(ntp, now)
	// One offset serves all of the member's tracks, which is what aligns them.
	// The report with the least delay gives the best one.
	sent := feedback.FromNTP(ntp)
	if offset := now - sent; m.ntpOffset == 0 || offset > m.ntpOffset+clockJump {
		m.ntpOffset = offset
	} else {
		m.ntpOffset = min(offset, m.ntpOffset+ntpCreep)
	}
	if l := in.layer; l != nil && l.in == in {
		l.clock = clock{timestamp + l.timeline.shift.timestamp, sent + m.ntpOffset}
	}
}

func (m *Member) reportBlocks(packet feedback.Packet, now time.Duration) {
	for block := range packet.Blocks() {
		s := m.slotOf(block.SSRC)
		if s == nil {
			continue
		}
		if block.SSRC != s.indexes.SSRC() {
			s.indexes.RTX().Acknowledge(uint16(block.Highest))
			continue
		}
		s.indexes.Media().Acknowledge(uint16(block.Highest))
		if g := s.playing(); g != nil && s.rate == audioRate {
			g.layer.track.loss.observe(block.FractionLost, now)
		}
		if sample, ok := block.RoundTrip(now); ok && sample < time.Second {
			m.roundTrip += (max(sample, minRoundTrip) - m.roundTrip) / 4
		}
	}
}

func (m *Member) nack(packet feedback.Packet, now time.Duration) {
	s := m.slotOf(packet.Media())
	if s == nil || s.track == nil || s.retired {
		return
	}
	for sequence := range packet.Nacked() {
		m.quality.Nacked++
		if !m.downlink.AdmitRepair(now) || !m.resends.take(1, resendLimit, now) {
			return
		}
		if s.resend(sequence, now) {
			m.room.counts.Retransmitted++
		}
	}
}

func (s *slot) requestRefresh(now time.Duration) {
	since := now - s.refreshed
	if s.playing() == nil || s.track == nil || since < s.spacing || now-s.keyAt < s.member.roundTrip+refreshCrossing {
		return
	}
	if since < 2*s.spacing+calmSpacing {
		s.spacing = min(2*s.spacing, maxRefreshSpacing)
	} else {
		s.spacing = minRefreshSpacing
	}
	s.stuck, s.refreshed = true, now
	s.track.touch()
}
