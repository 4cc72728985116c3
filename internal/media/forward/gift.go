package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const giftHistory = 300 * time.Millisecond

// Preview returns the local publishers' recent packets that it has not returned
// before. They are most of a gift's bytes, and so cross while media still flows.
// The payloads are only lent.
func (r *Room) Preview(now time.Duration) *clusterpb.Gift {
	gift := &clusterpb.Gift{}
	for _, m := range r.members {
		for _, t := range m.tracks {
			for _, l := range t.layers {
				if l.next != 0 {
					gift.Layers = append(gift.Layers, l.give(now))
				}
			}
		}
	}
	return gift
}

// TakePreview caches the packets of a preview, or of a gift.
func (r *Room) TakePreview(gift *clusterpb.Gift, now time.Duration) {
	for _, from := range gift.Layers {
		l := r.layerOf(from.Track, from.Layer)
		if l == nil {
			continue
		}
		if l.run != from.Run {
			l.restart(from.Run)
		}
		for _, p := range from.Packets {
			l.keep(&Packet{
				Track: from.Track, Layer: l.number, Run: l.run, Index: p.Index,
				Timestamp: p.Timestamp, Captured: time.Duration(p.Captured), Marker: p.Marker, Payload: p.Payload,
			}, now)
		}
	}
}

// Surrender returns the exact state of the Room's streams, for the successor
// in a drain. The Room can send nothing afterwards. Every Room of the room
// must have stopped receiving, and been given what the others shared.
func (r *Room) Surrender(now time.Duration) *clusterpb.Gift {
	r.Flush(now)
	gift, seated := r.Preview(now), r.speakers.Seated()
	gift.Seats = seated[:]
	for _, m := range r.members {
		gift.Members = append(gift.Members, m.surrender(now))
	}
	return gift
}

// Inherit continues the streams of a gift. A member that the gift does not
// cover gets fresh SSRCs, which is always safe.
func (r *Room) Inherit(gift *clusterpb.Gift, now time.Duration) {
	var seats [speaker.Seats]uint32
	copy(seats[:], gift.Seats)
	r.speakers.Restore(seats, now)

	given := make(map[uint32]*clusterpb.MemberGift, len(gift.Members))
	for _, from := range gift.Members {
		given[from.Participant] = from
	}
	for _, m := range r.members {
		if from := given[m.id]; from.GetKeyedAt() == m.keyedAt {
			m.inheritInbound(from)
		} else {
			delete(given, m.id)
		}
	}
	r.TakePreview(gift, now)
	layers := map[*layer]*clusterpb.LayerGift{}
	for _, from := range gift.Layers {
		layers[r.layerOf(from.Track, from.Layer)] = from
	}
	for _, t := range r.tracks {
		for _, l := range t.layers {
			l.inherit(layers[l], now)
		}
	}
	for _, m := range r.members {
		m.inherit(given[m.id], now)
	}
}

// layerOf returns nil for a track that has ended or been muted, which the log
// may know and the old owner not.
func (r *Room) layerOf(track, number uint32) *layer {
	if t := r.tracks[track]; t != nil && !t.muted && int(number) < len(t.layers) {
		return t.layers[number]
	}
	return nil
}

func (m *Member) surrender(now time.Duration) *clusterpb.MemberGift {
	if m.live {
		m.sendFeedback()
	}
	gift := &clusterpb.MemberGift{
		Participant: m.id, KeyedAt: m.keyedAt, Live: m.live,
		TransportSequence: m.transportSequence, RoundTrip: int64(m.roundTrip), Downlink: uint32(m.downlink.Estimate()),
		LossyUntil: int64(m.downlink.lossiness.until),
	}
	for i := range m.slots {
		gift.Slots = append(gift.Slots, m.slots[i].surrender(now))
	}
	for _, in := range m.inbound {
		if window := in.indexes.Export(); window != nil {
			gift.Inbound = append(gift.Inbound, &clusterpb.InboundGift{Ssrc: in.ssrc, Mid: in.mid, Rid: in.rid, Rtx: in.rtx, Window: window})
		}
	}
	m.lose()
	return gift
}

func (m *Member) inheritInbound(gift *clusterpb.MemberGift) {
	for _, from := range gift.Inbound {
		in := m.inboundOf(from.Ssrc)
		if in == nil {
			in = &inbound{ssrc: from.Ssrc}
			m.remember(in)
		}
		in.indexes = index.InheritSource(from.Window)
		m.label(in, from.Mid, from.Rid, from.Rtx)
	}
}

func (m *Member) inherit(gift *clusterpb.MemberGift, now time.Duration) {
	for i := range m.slots {
		var from *clusterpb.SlotGift
		if i < len(gift.GetSlots()) {
			from = gift.Slots[i]
		}
		m.slots[i].inherit(from)
	}
	if gift == nil {
		return
	}
	m.transportSequence, m.roundTrip = gift.TransportSequence, time.Duration(gift.RoundTrip)
	m.inheritDownlink(gift.Downlink, now)
	m.downlink.lossiness.until = time.Duration(gift.LossyUntil)
	if gift.Live {
		m.Hear(now)
	} else if m.slots[index.FirstAudio].indexes.Media().Jumped() {
		m.probes = maxProbes // It never reached the old owner after a crash.
	}
}

func (s *slot) surrender(now time.Duration) *clusterpb.SlotGift {
	gift := &clusterpb.SlotGift{
		Indexes: s.indexes.Surrender(), Open: s.playing() != nil, Seen: s.seen,
		Picture: uint32(s.picture), BasePicture: uint32(s.base), Packets: s.packets, Octets: s.octets,
		Skipped: uint32(s.skipped), SkippedTimestamp: s.skippedStamp,
		Timestamp: s.timestamp, Stamped: int64(s.stamped), Stuck: s.stuck, Unshown: uint32(s.unshown),
	}
	for i, g := range s.segments {
		if g.current() && (i == len(s.segments)-1 || !g.layer.stale(g.end-1, now)) {
			gift.Segments = append(gift.Segments, &clusterpb.Segment{
				Track: g.layer.track.info.Id, Layer: uint32(g.layer.number), In: g.in, End: g.end, Out: g.out,
				TimestampOffset: g.offset, Origin: g.origin, Lag: g.lag,
				PictureOffset: uint32(g.picture), BaseOffset: uint32(g.base), Temporal: uint32(g.temporal),
			})
		}
	}
	return gift
}

func (s *slot) inherit(gift *clusterpb.SlotGift) {
	if !s.indexes.Inherit(gift.GetIndexes()) {
		return
	}
	s.seen, s.skipped, s.skippedStamp = gift.Seen, uint16(gift.Skipped), gift.SkippedTimestamp
	s.timestamp, s.stamped, s.stuck = gift.Timestamp, time.Duration(gift.Stamped), gift.Stuck
	s.picture, s.base, s.packets, s.octets = uint16(gift.Picture), uint8(gift.BasePicture), gift.Packets, gift.Octets
	s.unshown, s.loggedUnshown = uint16(gift.Unshown), gift.Unshown > 0
	for _, g := range gift.Segments {
		l := s.member.room.layerOf(g.Track, g.Layer)
		// The log may also hold a subscription that the old owner never heard of.
		if l == nil || l.next == 0 || s.rate == videoRate && l.track != s.track {
			s.stop()
			return
		}
		s.push(segment{
			layer: l, run: l.run, in: g.In, end: g.End, out: g.Out,
			offset: g.TimestampOffset, origin: g.Origin, lag: g.Lag,
			picture: uint16(g.PictureOffset), base: uint8(g.BaseOffset), temporal: uint8(g.Temporal),
		})
	}
	s.open = gift.Open && len(s.segments) > 0
}

// stale reports that a packet is too old to be asked for again.
func (l *layer) stale(index uint64, now time.Duration) bool {
	if len(l.cache) == 0 {
		return false
	}
	p := &l.cache[index&uint64(len(l.cache)-1)]
	return p.Index > index || p.Index == index && now-p.Captured >= giftHistory
}

// give holds only what may be needed: the packets that may still be asked for
// again, and a keyframe to start from.
func (l *layer) give(now time.Duration) *clusterpb.LayerGift {
	first := l.next - 1
	for l.next-first < uint64(len(l.cache)) && !l.stale(first, now) {
		first--
	}
	if l.keyframe(false, now) != nil {
		first = min(first, l.key)
	}
	gift := &clusterpb.LayerGift{
		Track: l.track.info.Id, Layer: uint32(l.number), Ssrc: l.in.ssrc, Run: l.run, First: first, Next: l.next,
		Heard: int64(l.heard), AnchorTimestamp: l.clock.timestamp, AnchorTime: int64(l.clock.at), KeyArrived: int64(l.keyArrived),
	}
	for i := first; i < l.next; i++ {
		if p := l.at(i); p != nil && !p.given {
			p.given = true
			gift.Packets = append(gift.Packets, &clusterpb.CachedPacket{
				Index: i, Timestamp: p.Timestamp, Captured: int64(p.Captured), Marker: p.Marker, Payload: p.Payload,
			})
		}
	}
	return gift
}

// inherit goes on with the run whose packets are in the cache. gift is nil if
// that run ended after a preview, or never began.
func (l *layer) inherit(gift *clusterpb.LayerGift, now time.Duration) {
	t := l.track
	if gift != nil && t.publisher != nil {
		l.in = t.publisher.inboundOf(gift.Ssrc)
	}
	// Under other keys than the old owner knew, the run cannot go on either.
	if gift == nil || t.publisher != nil && (l.in == nil || !l.in.indexes.Locked()) {
		l.restart(l.run + 1)
		return
	}
	l.next, l.heard, l.keyArrived = gift.Next, time.Duration(gift.Heard), time.Duration(gift.KeyArrived)
	t.heard = max(t.heard, l.heard)
	if t.publisher == nil {
		return
	}
	l.clock, l.first = clock{gift.AnchorTimestamp, time.Duration(gift.AnchorTime)}, gift.Next
	for i := gift.First; i < gift.Next; i++ {
		if l.at(i) != nil {
			l.first = min(l.first, i)
			l.losses.Observe(i, now)
		}
	}
}
