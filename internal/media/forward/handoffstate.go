package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const handoffStateHistory = 300 * time.Millisecond

// Precopy returns the local publishers' recent packets that it has not returned
// before. They are most of a handoff state's bytes, and so cross while media still flows.
// The payloads are only lent.
func (r *Room) Precopy(now time.Duration) *clusterpb.HandoffState {
	handoffState := &clusterpb.HandoffState{}
	for _, m := range r.members {
		for _, t := range m.tracks {
			for _, l := range t.layers {
				if l.next != 0 {
					handoffState.Layers = append(handoffState.Layers, l.give(now))
				}
			}
		}
	}
	return handoffState
}

// TakePrecopy caches the packets of a pre-copy, or of a handoff state.
func (r *Room) TakePrecopy(handoffState *clusterpb.HandoffState, now time.Duration) {
	for _, from := range handoffState.Layers {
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

// Export returns the exact state of the Room's streams, for the successor
// in a drain. The Room can send nothing afterwards. Every Room of the room
// must have stopped receiving, and been given what the others shared.
func (r *Room) Export(now time.Duration) *clusterpb.HandoffState {
	r.Flush(now)
	handoffState, selected := r.Precopy(now), r.speakers.Selected()
	handoffState.TalkerSlots = selected[:]
	for _, m := range r.members {
		handoffState.Members = append(handoffState.Members, m.exportState(now))
	}
	return handoffState
}

// Import continues the streams of a handoff state. A member that the handoff state does not
// cover gets fresh SSRCs, which is always safe.
func (r *Room) Import(handoffState *clusterpb.HandoffState, now time.Duration) {
	var talkerSlots [speaker.TalkerSlots]uint32
	copy(talkerSlots[:], handoffState.TalkerSlots)
	r.speakers.Restore(talkerSlots, now)

	given := make(map[uint32]*clusterpb.MemberState, len(handoffState.Members))
	for _, from := range handoffState.Members {
		given[from.Participant] = from
	}
	for _, m := range r.members {
		if from := given[m.id]; from.GetKeyedAt() == m.keyedAt {
			m.importInbound(from)
		} else {
			delete(given, m.id)
		}
	}
	r.TakePrecopy(handoffState, now)
	layers := map[*layer]*clusterpb.LayerState{}
	for _, from := range handoffState.Layers {
		layers[r.layerOf(from.Track, from.Layer)] = from
	}
	for _, t := range r.tracks {
		for _, l := range t.layers {
			l.importState(layers[l], now)
		}
	}
	for _, m := range r.members {
		m.importState(given[m.id], now)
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

func (m *Member) exportState(now time.Duration) *clusterpb.MemberState {
	if m.live {
		m.sendFeedback()
	}
	handoffState := &clusterpb.MemberState{
		Participant: m.id, KeyedAt: m.keyedAt, Live: m.live,
		TransportSequence: m.transportSequence, RoundTrip: int64(m.roundTrip), Downlink: uint32(m.downlink.Estimate()),
		LossyUntil: int64(m.downlink.lossiness.until),
	}
	for i := range m.slots {
		handoffState.Slots = append(handoffState.Slots, m.slots[i].exportState(now))
	}
	for _, in := range m.inbound {
		if window := in.indexes.Export(); window != nil {
			handoffState.Inbound = append(handoffState.Inbound, &clusterpb.InboundState{Ssrc: in.ssrc, Mid: in.mid, Rid: in.rid, Rtx: in.rtx, Window: window})
		}
	}
	m.lose()
	return handoffState
}

func (m *Member) importInbound(handoffState *clusterpb.MemberState) {
	for _, from := range handoffState.Inbound {
		in := m.inboundOf(from.Ssrc)
		if in == nil {
			in = &inbound{ssrc: from.Ssrc}
			m.remember(in)
		}
		in.indexes = index.ImportSource(from.Window)
		m.label(in, from.Mid, from.Rid, from.Rtx)
	}
}

func (m *Member) importState(handoffState *clusterpb.MemberState, now time.Duration) {
	for i := range m.slots {
		var from *clusterpb.SlotState
		if i < len(handoffState.GetSlots()) {
			from = handoffState.Slots[i]
		}
		m.slots[i].importState(from)
	}
	if handoffState == nil {
		return
	}
	m.transportSequence, m.roundTrip = handoffState.TransportSequence, time.Duration(handoffState.RoundTrip)
	m.importDownlink(handoffState.Downlink, now)
	m.downlink.lossiness.until = time.Duration(handoffState.LossyUntil)
	if handoffState.Live {
		m.Hear(now)
	} else if m.slots[index.FirstAudio].indexes.Media().Jumped() {
		m.probes = maxProbes // It never reached the old owner after a crash.
	}
}

func (s *slot) exportState(now time.Duration) *clusterpb.SlotState {
	handoffState := &clusterpb.SlotState{
		Indexes: s.indexes.Export(), Open: s.playing() != nil, Seen: s.seen,
		Picture: uint32(s.picture), BasePicture: uint32(s.base), Packets: s.packets, Octets: s.octets,
		Skipped: uint32(s.skipped), SkippedTimestamp: s.skippedStamp,
		Timestamp: s.timestamp, Stamped: int64(s.stamped), Stuck: s.stuck, Unshown: uint32(s.unshown),
	}
	for i, g := range s.segments {
		if g.current() && (i == len(s.segments)-1 || !g.layer.stale(g.end-1, now)) {
			handoffState.Segments = append(handoffState.Segments, &clusterpb.Segment{
				Track: g.layer.track.info.Id, Layer: uint32(g.layer.number), In: g.in, End: g.end, Out: g.out,
				TimestampOffset: g.offset, Origin: g.origin, Lag: g.lag,
				PictureOffset: uint32(g.picture), BaseOffset: uint32(g.base), Temporal: uint32(g.temporal),
			})
		}
	}
	return handoffState
}

func (s *slot) importState(handoffState *clusterpb.SlotState) {
	if !s.indexes.Import(handoffState.GetIndexes()) {
		return
	}
	s.seen, s.skipped, s.skippedStamp = handoffState.Seen, uint16(handoffState.Skipped), handoffState.SkippedTimestamp
	s.timestamp, s.stamped, s.stuck = handoffState.Timestamp, time.Duration(handoffState.Stamped), handoffState.Stuck
	s.picture, s.base, s.packets, s.octets = uint16(handoffState.Picture), uint8(handoffState.BasePicture), handoffState.Packets, handoffState.Octets
	s.unshown, s.loggedUnshown = uint16(handoffState.Unshown), handoffState.Unshown > 0
	for _, g := range handoffState.Segments {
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
	s.open = handoffState.Open && len(s.segments) > 0
}

// stale reports that a packet is too old to be asked for again.
func (l *layer) stale(index uint64, now time.Duration) bool {
	if len(l.cache) == 0 {
		return false
	}
	p := &l.cache[index&uint64(len(l.cache)-1)]
	return p.Index > index || p.Index == index && now-p.Captured >= handoffStateHistory
}

// give holds only what may be needed: the packets that may still be asked for
// again, and a keyframe to start from.
func (l *layer) give(now time.Duration) *clusterpb.LayerState {
	first := l.next - 1
	for l.next-first < uint64(len(l.cache)) && !l.stale(first, now) {
		first--
	}
	if l.keyframe(false, now) != nil {
		first = min(first, l.key)
	}
	handoffState := &clusterpb.LayerState{
		Track: l.track.info.Id, Layer: uint32(l.number), Ssrc: l.in.ssrc, Run: l.run, First: first, Next: l.next,
		Heard: int64(l.heard), AnchorTimestamp: l.clock.timestamp, AnchorTime: int64(l.clock.at), KeyArrived: int64(l.keyArrived),
	}
	for i := first; i < l.next; i++ {
		if p := l.at(i); p != nil && !p.given {
			p.given = true
			handoffState.Packets = append(handoffState.Packets, &clusterpb.CachedPacket{
				Index: i, Timestamp: p.Timestamp, Captured: int64(p.Captured), Marker: p.Marker, Payload: p.Payload,
			})
		}
	}
	return handoffState
}

// importState goes on with the run whose packets are in the cache. handoff state is nil if
// that run ended after a pre-copy, or never began.
func (l *layer) importState(handoffState *clusterpb.LayerState, now time.Duration) {
	t := l.track
	if handoffState != nil && t.publisher != nil {
		l.in = t.publisher.inboundOf(handoffState.Ssrc)
	}
	// Under other keys than the old owner knew, the run cannot go on either.
	if handoffState == nil || t.publisher != nil && (l.in == nil || !l.in.indexes.Locked()) {
		l.restart(l.run + 1)
		return
	}
	l.next, l.heard, l.keyArrived = handoffState.Next, time.Duration(handoffState.Heard), time.Duration(handoffState.KeyArrived)
	t.heard = max(t.heard, l.heard)
	if t.publisher == nil {
		return
	}
	l.clock, l.first = clock{handoffState.AnchorTimestamp, time.Duration(handoffState.AnchorTime)}, handoffState.Next
	for i := handoffState.First; i < handoffState.Next; i++ {
		if l.at(i) != nil {
			l.first = min(l.first, i)
			l.losses.Observe(i, now)
		}
	}
}
