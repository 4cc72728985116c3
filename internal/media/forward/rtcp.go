package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
)

const (
	// A viewer's keyframe requests count this far apart. The distance doubles
	// while it keeps asking, so that one bad link costs the others little.
	minRefreshSpacing, maxRefreshSpacing = 500 * time.Millisecond, 8 * time.Second
	// A request this soon after a keyframe was sent, beyond the round trip, crossed it.
	refreshCrossing = 100 * time.Millisecond

	// RoundTripLifetime is how long a measured round trip holds. A listener's reports may be 7.5 s apart.
	RoundTripLifetime = 10 * time.Second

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
	// refusedRepair says that the link has had no room for a repair since that keyframe.
	refusedRepair bool

	firstFlight firstFlight
}

// responder acts on a member's RTCP, within limits on what that may cost.
type responder struct {
	member                    *Member
	messages, nacked, resends budget
	// firstFlights says that some slot's may be open.
	firstFlights bool
}

func (r *responder) receiveRTCP(datagram []byte, now time.Duration) bool {
	m := r.member
	plain := m.uplink.receiver.OpenRTCP(m.room.scratch.plain[:0], datagram)
	if plain == nil {
		return false
	}
	m.Hear(now)
	m.quality.ReceivedRTCP++
	for packet := range feedback.Packets(plain) {
		if !r.messages.take(1, reportLimit, now) {
			m.throttled()
			break
		}
		switch packet.Kind() {
		case feedback.SenderReport:
			m.uplink.senderReport(packet, now)
			r.reportBlocks(packet, now)
		case feedback.ReceiverReport:
			r.reportBlocks(packet, now)
		case feedback.TransportFeedback:
			m.downlink.transportFeedback(packet, now)
			if r.firstFlights {
				r.repairFirstFlights(packet, now)
			}
		case feedback.ExtendedReport:
			m.reporter.referenceTimes.Record(packet, now)
		case feedback.Nack:
			r.nack(packet, now)
		case feedback.KeyframeRequest:
			if s := m.slots.bySSRC(packet.Media()); s != nil {
				s.requestRefresh(now)
			}
		default:
		}
	}
	return true
}

func (r *responder) reportBlocks(packet feedback.Packet, now time.Duration) {
	m := r.member
	for block := range packet.Blocks() {
		s := m.slots.bySSRC(block.SSRC)
		if s == nil {
			continue
		}
		s.acknowledge(block.SSRC, uint16(block.Highest))
		if block.SSRC != s.indexes.SSRC() {
			continue
		}
		if g := s.playing(); g != nil && s.rate == audioRate {
			g.layer.track.loss.observe(block.FractionLost, now)
		}
		if sample, ok := block.RoundTrip(now); ok {
			m.noteRoundTrip(sample, now)
		}
	}
}

// acknowledge takes the highest sequence number that a report gives for one of the slot's streams.
func (s *slot) acknowledge(ssrc uint32, highest uint16) {
	// libdatachannel gives the count of wraps in its place. So a standard player is taken to report only once its numbers move as a stream's do.
	stream, moved := s.indexes.RTX(), false
	if ssrc == s.indexes.SSRC() {
		stream, moved = s.indexes.Media(), s.reported != 0 && highest-s.reported > 1
		s.reported = highest
	}
	stream.Acknowledge(highest)
	if moved || !s.member.transport.Unsignalled {
		s.member.out.sender.NoteReport()
	}
}

func (m *Member) noteRoundTrip(sample, now time.Duration) {
	q := &m.quality
	m.downlink.noteDistance(sample)
	if now-q.RoundTripAt > RoundTripLifetime {
		q.RoundTrip = sample
	}
	q.RoundTrip, q.RoundTripAt = q.RoundTrip+(sample-q.RoundTrip)/4, now
	// Senders keep a second of packets, so over a longer round trip a repair comes too late however it is timed.
	if sample < time.Second {
		m.roundTrip += (max(sample, minRoundTrip) - m.roundTrip) / 4
	}
}

func (r *responder) nack(packet feedback.Packet, now time.Duration) {
	m := r.member
	s := m.slots.bySSRC(packet.Media())
	if s == nil || !s.watching() || s.unexpected {
		return
	}
	asked := 0
	for sequence := range packet.Nacked() {
		if !r.nacked.take(1, nackLimit, now) {
			m.throttled()
			return
		}
		m.quality.Nacked++
		asked++
		waits := s.track.screen() && (m.pacer.owes() || asked > repairStep)
		if (waits || !r.repair(s, sequence, now)) && !m.pacer.owe(s, sequence, now) {
			return
		}
	}
}

// repair answers a NACK, and reports false if that has to wait.
func (r *responder) repair(s *slot, sequence uint16, now time.Duration) bool {
	m := r.member
	if !m.downlink.AdmitRepair(now) || !r.resends.take(1, resendLimit, now) {
		s.refusedRepair = true
		return false
	}
	if s.resend(sequence, now) {
		m.room.counts.Retransmitted++
		for slice := range s.slicesBehind(sequence) {
			if r.resends.take(1, resendLimit, now) {
				s.resend(slice, now)
			}
		}
	}
	return true
}

// RequestKeyframe takes a request that came by signalling, and so from the page itself. It does not wait out the distance that
// the browser's own requests have built up, as they do for as long as the page has no key for a slot's frames.
func (m *Member) RequestKeyframe(ssrc uint32, now time.Duration) {
	if s := m.slots.bySSRC(ssrc); s != nil {
		s.spacing = min(s.spacing, minRefreshSpacing)
		s.requestRefresh(now)
	}
}

// refreshIfLeftBehind takes a NACK for an index that has no segment. If a drain left that behind, and no keyframe has followed, the viewer needs one.
func (s *slot) refreshIfLeftBehind(lacked uint64, now time.Duration) {
	if len(s.segments) == 0 {
		return
	}
	g := &s.segments[0]
	leftBehind := lacked < g.out && g.in < g.layer.inherited
	if leftBehind && g.layer.key < g.in && s.shows(g.layer) {
		s.requestRefresh(now)
	}
}

func (s *slot) requestRefresh(now time.Duration) {
	since := now - s.refreshed
	if s.playing() == nil || !s.watching() || since < s.spacing || now-s.keyAt < s.member.roundTrip+refreshCrossing {
		return
	}
	// The request has crossed the stream's newest keyframe. To start from that would repeat frames.
	if now-s.playing().layer.keyArrived < keyframeLive {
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
