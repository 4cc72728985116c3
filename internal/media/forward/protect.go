package forward

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/parity"
)

// A retransmission to a distant viewer comes too late to hide the loss, so one who loses packets gets parity
// with her cameras. After a crash any lossy or distant viewer gets it with her first keyframe. See journal/parity.md.

// distanceCreep is by how much each measurement lets a member's least round trip rise.
const distanceCreep = 10 * time.Millisecond

// protection is a slot's parity. It ends when the slot stops and is no part of a handoff, so a group has one track, SSRC and epoch.
type protection struct {
	parity.Encoder
	// urgent says that parity is to follow the frame that is under way.
	urgent bool
	// sent has the indexes of the last parity packets, by their count.
	sent  [16]uint64
	count int
}

// MeasureRoundTrip takes the round trip of an ICE check.
func (m *Member) MeasureRoundTrip(sample time.Duration) {
	m.roundTrip = min(max(sample, minRoundTrip), time.Second)
	m.downlink.noteDistance(sample)
}

// noteDistance takes a round trip. Only the least counts, since a queue calls for fewer bytes and not for more.
func (d *downlink) noteDistance(sample time.Duration) {
	d.distance = min(sample, cmp.Or(d.distance, sample)+distanceCreep)
}

// mayProtect reports that the slot's viewer takes parity of a layer, and that nothing is too scarce for it.
func (s *slot) mayProtect(l *layer) bool {
	m, d := s.member, &s.member.downlink
	// Without picture ids a decoder would wait for a lost parity packet.
	takes := media.TakesParity(m.transport) && l.format.Numbered && !l.track.screen() && s.sealed == nil
	return takes && !d.cramped && !d.Congested() && m.room.shed == 0 && s.indexes.Media().Ample() //mutant:parity-leaves-indexes
}

// protect returns a packet as it is to be sent under an index: in RED, if parity is to cover it.
func (s *slot) protect(l *layer, p *Packet, packet []byte, at uint64, now time.Duration) []byte {
	m := s.member
	lossy, distant := now < m.downlink.lossiness.until, m.downlink.distance >= parity.Distant
	if !lossy && !distant || len(p.Payload) == 0 {
		return packet
	}
	first := s.isFirstKeyframe(l, p, now)
	fits := at >= s.indexes.Media().Next() && len(packet) <= parity.MaxPacket
	if needed := first || lossy && distant; !needed || !fits || !s.mayProtect(l) {
		return packet
	}
	if s.protection == nil {
		s.protection = new(protection)
	}
	s.protection.urgent = s.protection.urgent || first
	s.protection.Add(at, packet, uint8(m.transport.TransportSequenceExtension), now)
	return parity.Wrap(packet, uint8(m.transport.VideoRedPayloadType))
}

// isFirstKeyframe reports that p is part of the keyframe at which the slot has started, just after a crash.
func (s *slot) isFirstKeyframe(l *layer, p *Packet, now time.Duration) bool {
	if !s.recovering(now) || now-s.member.takenOver() >= eagerSpan || l != s.keyLayer {
		return false
	}
	key := l.at(s.keyIndex)
	return key != nil && key.Timestamp == p.Timestamp
}

// sendParity follows a packet that the slot has dealt with.
func (s *slot) sendParity(p *Packet, now time.Duration) {
	m, own := s.member, s.protection
	if own == nil || !p.Marker || //mutant:parity-between-frames
		!s.open || !own.urgent && !own.Due(now) {
		return
	}
	own.urgent = false
	for payload := range own.Take() {
		at := s.nextIndex()
		packet := append(m.out.header(uint8(m.transport.VideoRedPayloadType), s.timestamp, 0), uint8(m.transport.ParityPayloadType))
		if s.insert(append(packet, payload...), now) {
			own.sent[own.count%len(own.sent)] = at
			own.count++
		}
	}
}

// excuseParity answers a NACK for a parity packet with padding, so that the viewer stops asking. It reports whether the index was one's.
func (s *slot) excuseParity(index uint64, now time.Duration) bool {
	if s.protection == nil || !slices.Contains(s.protection.sent[:], index) {
		return false
	}
	_, rtx := s.paddingTypes()
	packet := append(s.member.out.header(rtx, s.timestamp, 0), byte(index>>8), byte(index))
	stream := s.indexes.RTX() //mutant:parity-excuse-stream
	return s.transmit(stream, stream.Next(), appendPadding(packet, probePadding), now)
}
