package forward

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/index"
)

const (
	// MaxDatagram takes GStreamer's packets of 1,400 bytes, with RTX and a tag. It
	// leaves room for all that a viewer's copy gains within an MTU of 1,500.
	MaxDatagram = 1420
	// maxOpened is the largest that is decrypted, if only to find that the member's packets are too large.
	maxOpened   = 1500
	minDatagram = 12

	// A longer hole in a publisher's packets is not worth repairing.
	maxHole = 500
	// indexBase lifts a run's indexes, so that those before its first one exist.
	indexBase = 1 << 32

	silentLevel = 127
)

// Scratch is working memory that lasts for one call.
type Scratch struct {
	plain   [maxOpened]byte
	widened [MaxDatagram]byte
	header  rtp.Header
	packet  Packet
	nacks   []uint16
	blocks  []byte
	ladders ladders
}

// uplink decrypts a member's RTP, refuses replays, and passes the rest to the layers of its tracks.
type uplink struct {
	member    *Member
	receiver  *index.Receiver
	sequences sequences
	// preceding are the refusals of packets from before that span.
	preceding refusals
	// inherited says that a crashed owner had these keys, and may have forwarded streams that the log never heard of.
	inherited bool
	// oldest is the earliest time at which a stream that the log does not have can have begun.
	oldest time.Duration
	// began is when the first RTP came, or 0.
	began time.Duration
	// ntpOffset takes the member's wall clock to the room's; 0 until its first report.
	ntpOffset time.Duration
	// early is what the last report on an unknown SSRC said. It dates the stream's first packets, if they follow.
	early     clock
	earlySSRC uint32
	// unknown is the index state of any SSRC that is not among the member's sources.
	unknown index.Source
}

// Receive takes an SRTP or SRTCP datagram, and reports whether it was
// authentic and new.
func (m *Member) Receive(datagram []byte, now time.Duration) bool {
	var ok bool
	switch {
	case len(datagram) < minDatagram || len(datagram) > maxOpened:
	case len(datagram) > MaxDatagram:
		m.uplink.noteOversize(datagram, now)
	case isRTCP(datagram):
		ok = m.responder.receiveRTCP(datagram, now)
	default:
		ok = m.uplink.receiveRTP(datagram, now)
	}
	if ok {
		m.room.counts.Received++
		m.stir(now)
		m.quality.Received++
		m.quality.ReceivedBytes += len(datagram)
	} else {
		m.room.counts.Rejected++
	}
	return ok
}

// IsRTP tells SRTP from SRTCP.
func IsRTP(datagram []byte) bool { return len(datagram) >= minDatagram && !isRTCP(datagram) }

// isRTCP follows RFC 5761 section 4.
func isRTCP(datagram []byte) bool { return datagram[1] >= 192 && datagram[1] <= 223 }

func (u *uplink) receiveRTP(datagram []byte, now time.Duration) bool {
	m := u.member
	header := &m.room.scratch.header
	ssrc := binary.BigEndian.Uint32(datagram[8:])
	in := m.sources.find(ssrc)
	payload, at, ok := u.open(datagram, in, now)
	if !ok {
		return false
	}
	if _, err := header.Unmarshal(datagram); err != nil {
		return false
	}
	whole := payload
	if header.Padding && len(payload) > 0 {
		payload = payload[:max(0, len(payload)-int(payload[len(payload)-1]))]
	}
	payload, wrapped := unwrapVideo(m.transport, header, whole, payload)
	if u.replayed(in, header, at, payload, now) {
		return false
	}
	if in == nil {
		in = &inbound{ssrc: ssrc}
		m.sources.remember(in)
	}
	first := !in.indexes.Locked()
	in.indexes.Accept(at)
	if first && m.isThirdParty() {
		in.tally.first = cmp.Or(in.tally.first, at, 1)
	}
	in.tally.came++
	m.Hear(now)
	u.began = cmp.Or(u.began, now)
	m.retransmissionRequester.heard(now)
	if sequence, ok := u.sequenceOf(header); ok {
		// An old packet's number may seem to lie ahead, so only a timely one starts the span.
		if u.sequences.first != 0 {
			u.sequences.add(sequence, !first && !in.rtx && at == in.indexes.Highest())
		} else if in.layer != nil && !in.rtx && in.lateBy(header.Timestamp, now).Abs() <= 2*farLate {
			u.sequences.start(sequence, now-in.lateBy(header.Timestamp, now))
		}
		m.acks.arrived(sequence, now)
	}
	if in.layer == nil {
		m.sources.readLabels(in, header)
	}
	if first && u.inherited && !in.rtx && in.retransmission.since == 0 {
		in.indexes.CloseHoles()
	}
	in.sight(at, header.Timestamp, len(payload) > 0, now)
	in.woke = in.woke || in.endsPause(at, payload)
	if in.urgent() {
		m.room.overdue = true
	}
	l := in.layer
	if l == nil {
		in.reception.Skip(at)
		return true
	}
	if lost := in.reception.Observe(at, header.Timestamp, int(l.track.rate)*1000, now); !in.rtx {
		m.quality.Lost += lost
		m.suffering.inbound.note(lost, now)
	}
	p := &m.room.scratch.packet
	*p = Packet{
		Codec: media.CodecOf(l.track.info, m.transport, header.PayloadType),
		Index: indexBase + at, Timestamp: header.Timestamp, Marker: header.Marker, Payload: payload, Level: silentLevel,
	}
	if l.track.muted || !l.afford(in, p, now) {
		return true
	}
	if orientation := extension(header, m.transport.OrientationExtension); len(orientation) > 0 {
		p.Orientation = orientation[0]
	}
	if in.rtx {
		l.retransmitted(p, now)
		return true
	}
	if level := extension(header, m.transport.AudioLevelExtension); len(level) > 0 {
		p.Level = level[0] & silentLevel
	} else if l.track.audio() && (m.transport.AudioLevelExtension == 0 || m.isThirdParty()) {
		p.Level = guessLevel(payload)
	}
	if t := m.transport; l.track.audio() && t.RedPayloadType != 0 && uint32(header.PayloadType) == t.RedPayloadType {
		l.unwrap(in, p, uint8(t.OpusPayloadType), now)
	} else if wrapped.whole != nil && !l.track.audio() {
		l.arrivedWrapped(in, p, datagram, wrapped, now)
	} else {
		l.arrived(in, p, now)
	}
	// What precedes any other start than a takeover's may have been muted.
	if first && now-m.room.started < eagerSpan && !l.track.wasMuted && !l.continued {
		l.reachDue = now + answerTime
	}
	return true
}

// open decrypts a packet of a stream, or of an unknown one if in is nil.
func (u *uplink) open(datagram []byte, in *inbound, now time.Duration) (payload []byte, index uint64, ok bool) {
	source, last := &u.unknown, u.oldest
	if in != nil {
		source, last = &in.indexes, cmp.Or(in.newest.at, last)
	}
	if payload, index, ok = u.receiver.Open(u.member.room.scratch.plain[:0], datagram, source); !ok {
		source.Idle(now - last)
	}
	return payload, index, ok
}

func (u *uplink) sequenceOf(header *rtp.Header) (uint16, bool) {
	if sequence := extension(header, u.member.transport.TransportSequenceExtension); len(sequence) >= 2 {
		return binary.BigEndian.Uint16(sequence), true
	}
	return 0, false
}

func extension(header *rtp.Header, id uint32) []byte {
	if id == 0 {
		return nil
	}
	return header.GetExtension(uint8(id))
}

// continues reports whether p belongs to the layer's present run.
func (l *layer) continues(in *inbound, p *Packet) bool {
	sameStream := l.next != 0 && in == l.in
	if !sameStream || p.Index > l.next+maxHole || l.endsOutage(p) {
		return false
	}
	return p.Index < l.next || l.fits(p)
}

// fits reports whether p is of the run's codec. Padding is of none.
func (l *layer) fits(p *Packet) bool { return p.Codec == l.format.Codec || len(p.Payload) == 0 }

// endsOutage reports that p is a camera's first since a drain, and that the old owner had long been missing its packets.
// A keyframe is then quicker than their repair.
func (l *layer) endsOutage(p *Packet) bool {
	if l.next != l.inherited || p.Index <= l.next {
		return false
	}
	return l.track.keysOnRequest() && l.track.room.started-l.heard > maxVideoOutage
}

// arrived takes a packet from one of the layer's own SSRCs.
func (l *layer) arrived(in *inbound, p *Packet, now time.Duration) {
	if l.hold(in, p, now) {
		return
	}
	if l.next != 0 && !l.continues(in, p) {
		l.restart(l.run + 1)
	}
	if l.next == 0 {
		if l.track.audio() && !in.startsSound(p, now) {
			return
		}
		if u := &l.track.publisher.uplink; u.earlySSRC == in.ssrc {
			l.clock, u.earlySSRC = u.early, 0
		}
		l.in, l.first = in, p.Index
		l.continueRun(now)
		l.recallParameterSets()
	}
	l.direct = cmp.Or(l.direct, p.Index)
	l.admit(p, now)
	in.release(now)
}

// startsSound reports whether a run of audio can begin at p. Padding has no time of its own, by which a slot could stamp what follows.
// Sound that was overtaken may be from before an unmute, or have been recovered then.
func (in *inbound) startsSound(p *Packet, now time.Duration) bool {
	overtaken := p.Index < indexBase+in.indexes.Highest() && (!in.retransmitting(now) || in.retransmission.continued)
	return len(p.Payload) > 0 && !overtaken
}

// retransmitted takes a packet from the layer's RTX stream.
func (l *layer) retransmitted(p *Packet, now time.Duration) {
	if len(p.Payload) < 2 {
		return
	}
	sequence := binary.BigEndian.Uint16(p.Payload)
	p.Payload = p.Payload[2:]
	l.repaired(sequence, p, now)
}

// repaired takes a packet that was sent again, or that parity has brought back.
func (l *layer) repaired(sequence uint16, p *Packet, now time.Duration) {
	p.Index, p.resent = index.Extend(l.next, sequence), true
	switch t := l.track; {
	case l.in != nil && l.in.retransmitting(now) && (l.continued || !l.in.retransmission.continued):
		l.takeRetransmitted(sequence, p, now)
	case l.next == 0 || l.at(p.Index) != nil:
	case p.Index+l.reach < l.first: //mutant:repair-within-run
	case p.Index > l.next || p.Index == l.next && l.tailTimeout(now) == 0 && l.suspicion.index != p.Index:
	case p.Index < l.first && l.clock.captured(p.Timestamp+l.timeline.shift.timestamp, t.rate, false, now) < t.room.started:
		// It went to an earlier owner, where it may have been muted, or shown long ago.
		l.losses.Observe(p.Index, now)
	default:
		t.publisher.quality.Repaired++
		l.admit(p, now)
	}
}

func (l *layer) admit(p *Packet, now time.Duration) {
	t := l.track
	if l.next == 0 {
		l.format = codec.FormatOf(p.Codec)
	} else if !l.fits(p) {
		return // It was sent before its publisher changed codecs.
	}
	p.Track, p.Codec, p.Layer, p.Run = t.info.Id, l.format.Codec, l.number, l.run
	p.Payload = l.format.Normalize(t.room.scratch.widened[:0], p.Payload)
	l.noteBFrame(p)
	l.noteHiddenLayer(p)
	p.retransmitted = l.continued && l.wentElsewhere(p, now)
	p.played = p.retransmitted || l.key == 0 && !t.audio() && l.predatesTurn(p, now) //mutant:entry-is-news
	p.info = l.format.Inspect(p.Payload)
	if !l.order(p, now) {
		return
	}
	l.noteOrigin(p)
	if l.format.HasParameterSets {
		l.noteParameterSets(p)
	}
	p.Captured = l.clock.captured(p.Timestamp, t.rate, p.Index >= l.next && len(p.Payload) > 0, now)
	if t.audio() && p.Index >= l.next && len(p.Payload) > 0 {
		l.keepInStep(p, now)
	}
	if p.info.Key && t.screen() && p.Index >= l.next {
		l.losses = feedback.Losses{} // Their repairs would go ahead of the keyframe, which makes them needless.
	}
	if !t.audio() {
		l.noteLosses(p, now)
	}
	l.deal(p, now)
}

func (u *uplink) senderReport(packet feedback.Packet, now time.Duration) {
	ntp, timestamp := packet.SenderInfo()
	// One offset serves all of the member's tracks, which is what aligns them.
	// The report with the least delay gives the best one.
	sent := feedback.FromNTP(ntp)
	if offset := now - sent; u.ntpOffset == 0 || offset > u.ntpOffset+clockJump {
		u.ntpOffset = offset
	} else {
		u.ntpOffset = min(offset, u.ntpOffset+ntpCreep)
	}
	in := u.member.sources.find(packet.Sender())
	if in == nil {
		u.early, u.earlySSRC = clock{timestamp, sent + u.ntpOffset}, packet.Sender()
		return
	}
	in.reception.SenderReport(ntp, now)
	in.noteReport(sent, packet.SenderPackets(), now)
	if l := in.layer; l != nil && l.in == in {
		l.clock = clock{timestamp + l.timeline.shift.timestamp, sent + u.ntpOffset}
		l.resync.noteReport()
	}
}
