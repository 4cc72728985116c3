package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/red"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Audio is repaired by redundancy (RFC 2198), on each leg separately. What a
// publisher repeats is taken off on arrival, so the rest of the forwarder and
// the other Rooms see plain Opus. It is added again for each listener that needs it.

// lossMemory is how long a loss has audio protected. With one talker and 1% of
// packets lost, a calm of this length follows one loss in 20,000.
const lossMemory = 20 * time.Second

// lossiness is what transport-wide feedback has shown of a member's downlink.
type lossiness struct {
	// confirmed is the count of lost packets that has been acted on.
	confirmed int64
	until     time.Duration
}

// observe takes the count of lost packets before and after a report. One that
// was only overtaken is found again by the next report, and does not count.
// Nor does overflow, which redundancy would make worse.
func (l *lossiness) observe(before, after int64, congested bool, now time.Duration) {
	if congested {
		l.confirmed = max(l.confirmed, after)
	} else if lost := min(before, after); lost > l.confirmed {
		*l = lossiness{lost, now + lossMemory}
	}
}

func (d *downlink) needsRedundancy(now time.Duration) bool {
	return now < d.lossiness.until && !d.full
}

// unwrap takes a redundant packet from the layer's SSRC, after the one before it
// if that is missing. A run's first packet recovers nothing: what it repeats may
// have gone through an earlier owner, or have been said while muted.
func (l *layer) unwrap(in *inbound, p *Packet, opus uint8, now time.Duration) {
	previous, primary, _ := red.Parse(p.Payload, opus, p.Timestamp)
	follows := l.continues(in, p) && l.next <= p.Index
	// What is missing may be padding, and then the frame has been here.
	if hole := l.holeBefore(p); follows && hole != 0 && len(previous.Data) > 0 && previous.Timestamp+l.timeline.shift.timestamp != l.frame {
		carrier := *p
		p.Index, p.Timestamp, p.Marker, p.Payload = hole, previous.Timestamp, false, previous.Data
		l.track.publisher.quality.Repaired++
		l.admit(p, now)
		*p = carrier
	}
	p.Payload = primary.Data
	l.arrived(in, p, now)
}

// holeBefore returns the last index missing between the newest frame and p, or
// 0. Padding may lie between: a browser probes a lossy link with it.
func (l *layer) holeBefore(p *Packet) uint64 {
	if l.next != 0 && p.Index > l.next {
		return p.Index - 1
	}
	return l.hole
}

// hear notes an audio packet.
func (l *layer) hear(p *Packet) {
	switch {
	case p.Index >= l.next && len(p.Payload) == 0:
		l.hole = l.holeBefore(p)
	case p.Index >= l.next || p.Index == l.hole && len(p.Payload) > 0:
		l.frame, l.hole = p.Timestamp, 0
	case p.Index == l.hole:
		l.hole = 0
	}
	l.next = max(l.next, p.Index+1)
}

func (p *Packet) sound() red.Frame { return red.Frame{Timestamp: p.Timestamp, Data: p.Payload} }

// repeats reports whether p should go out with the frame before it. That frame
// must be of the same segment, or it would overlap another talker's.
func (s *slot) repeats(g *segment, p *Packet, now time.Duration) bool {
	l := g.layer
	wanted := s.rate == audioRate && s.member.downlink.needsRedundancy(now) && len(p.Payload) > 0
	hasPrevious := l.spokenIndex+1 == p.Index && l.spokenIndex >= g.in
	return wanted && hasPrevious && red.Fits(l.spoken, p.sound())
}

// takesRED reports whether a track's frames may be wrapped for the member. LiveKit's clients
// decrypt a packet's whole payload, so what one of them has encrypted must arrive as it was sent.
func (m *Member) takesRED(t *track) bool {
	return m.transport.RedPayloadType != 0 && t.info.Encryption != signalpb.Encryption_ENCRYPTION_LIVEKIT
}

// dropsCopies reports that the member's jitter buffer sorts by timestamp, and drops a frame that it has had.
// A standard player that takes no redundancy may have none, and play both copies.
func (m *Member) dropsCopies() bool { return !m.isThirdParty() || m.transport.RedPayloadType != 0 }

// echo stands in for redundancy toward a listener that cannot take it, as Firefox cannot. The
// frame before p goes again just ahead of it, under an index of its own and its old timestamp.
func (s *slot) echo(p *Packet, now time.Duration) {
	m, g := s.member, &s.segments[len(s.segments)-1]
	if m.takesRED(g.layer.track) || !m.dropsCopies() || p.Index != s.seen || !s.repeats(g, p, now) {
		return
	}
	spoken := g.layer.spoken
	packet := append(m.out.taggedHeader(uint8(m.transport.OpusPayloadType), g.stamp(spoken.Timestamp), p.Track, g.tag(m, p)), spoken.Data...)
	s.insert(packet, now)
}

// carry sends a late frame as the redundancy of a packet that has no frame of its own, so that neither index nor timestamp goes back.
func (s *slot) carry(g *segment, p *Packet, now time.Duration) {
	m, back := s.member, s.nextIndex()-(g.out+p.Index-g.in)
	late, nothing := red.Frame{Timestamp: g.stamp(p.Timestamp), Data: p.Payload}, red.Frame{Timestamp: s.timestamp}
	if nothing.Timestamp == late.Timestamp { // Only padding followed the hole.
		nothing.Timestamp++
	}
	if t := m.transport; m.takesRED(g.layer.track) && back <= red.MaxBack && red.Fits(late, nothing) {
		header := m.out.header(uint8(t.RedPayloadType), nothing.Timestamp, p.Track)
		s.timestamp = nothing.Timestamp
		s.insert(red.AppendBack(header, uint8(t.OpusPayloadType), late, nothing, int(back)), now)
	}
}

// insert sends a packet that is none of the open segment's, under an index of its own, and reports whether it could.
func (s *slot) insert(packet []byte, now time.Duration) bool {
	sent := s.transmit(s.indexes.Media(), s.segments[len(s.segments)-1].outEnd(), packet, now)
	if sent {
		s.split().out++ //mutant:inserted-index
	}
	return sent
}

func (g *segment) appendRedundant(m *Member, opus uint8, p *Packet) []byte {
	payloadType := uint8(m.transport.RedPayloadType)
	if p.Marker {
		payloadType |= rtpMarker
	}
	return red.Append(m.out.taggedHeader(payloadType, g.stamp(p.Timestamp), p.Track, g.tag(m, p)), opus, g.layer.spoken, p.sound())
}
