package forward

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const handoffStateHistory = 300 * time.Millisecond

const (
	// exportBatch is how many members' state is returned at a time, which takes about a millisecond.
	exportBatch = 32
	// PrecopyPiece is about how many bytes of packets a piece of a pre-copy has at most.
	PrecopyPiece = 32 << 10
)

// Parts returns a handoff state piece by piece, so that a large room's does not hold up
// its goroutine. The pieces add up as protobuf merges them. Their payloads are only lent.
type Parts func(now time.Duration) (part *clusterpb.HandoffState, more bool)

// whole returns all of the pieces as one.
func (next Parts) whole(now time.Duration) *clusterpb.HandoffState {
	state := &clusterpb.HandoffState{}
	for more := true; more; {
		var part *clusterpb.HandoffState
		part, more = next(now)
		proto.Merge(state, part)
	}
	return state
}

// inParts describes the members that the Room has now, a batch at a time. A member that
// is not done ends the part, and begins the next.
func (r *Room) inParts(describe func(*Member, *clusterpb.HandoffState, time.Duration) (done bool)) Parts {
	members := slices.Clone(r.members)
	return func(now time.Duration) (*clusterpb.HandoffState, bool) {
		part := &clusterpb.HandoffState{}
		for left := exportBatch; left > 0 && len(members) > 0 && describe(members[0], part, now); left-- {
			members = members[1:]
		}
		return part, len(members) > 0
	}
}

// PrecopyParts returns the local publishers' recent packets that it has not returned
// before. They are most of a handoff state's bytes, and so cross while media still flows.
func (r *Room) PrecopyParts() Parts { return r.inParts((*Member).precopy) }

// Precopy is PrecopyParts in one piece.
func (r *Room) Precopy(now time.Duration) *clusterpb.HandoffState { return r.PrecopyParts().whole(now) }

func (m *Member) precopy(piece *clusterpb.HandoffState, now time.Duration) (done bool) {
	room := PrecopyPiece - proto.Size(piece)
	for l := range m.sources.running() {
		if state := l.give(room, now); len(state.Packets) > 0 {
			piece.Layers, room = append(piece.Layers, state), room-proto.Size(state)
		}
		if room <= 0 {
			return false
		}
	}
	return true
}

// running yields the layers that have a run.
func (all *sources) running() iter.Seq[*layer] {
	return func(yield func(*layer) bool) {
		for _, t := range all.tracks {
			for _, l := range t.layers {
				if l.next != 0 && !yield(l) {
					return
				}
			}
		}
	}
}

// TakePrecopy caches the packets of a pre-copy, or of a handoff state.
func (r *Room) TakePrecopy(state *clusterpb.HandoffState, now time.Duration) {
	for _, from := range slices.Concat(state.Backlogs, state.Layers) {
		l := r.layerOf(from.Track, from.Layer)
		if l == nil {
			continue
		}
		if l.run != from.Run {
			l.restart(from.Run)
		}
		l.format = codec.FormatOf(cmp.Or(from.Codec, l.track.info.Codec))
		for _, p := range from.Packets {
			kept := Packet{
				Track: from.Track, Codec: l.format.Codec, Layer: l.number, Run: l.run, Index: p.Index,
				Timestamp: p.Timestamp, Captured: time.Duration(p.Captured), Marker: p.Marker, Payload: p.Payload, Orientation: uint8(p.Orientation),
				info: l.format.Inspect(p.Payload),
			}
			if p.ParameterSets != nil {
				kept.parameterSets = &p.ParameterSets
			}
			l.keep(&kept, now)
		}
	}
}

// ExportParts returns the exact state of the Room's streams, for the successor
// in a drain. The Room can send nothing afterwards. Every Room of the room
// must have stopped receiving, and been given what the others shared.
func (r *Room) ExportParts() Parts {
	var members Parts
	return func(now time.Duration) (*clusterpb.HandoffState, bool) {
		if members != nil {
			return members(now)
		}
		r.Flush(now)
		if r.backlog.current != nil {
			return &clusterpb.HandoffState{}, true
		}
		members = r.inParts(func(m *Member, state *clusterpb.HandoffState, now time.Duration) bool {
			for l := range m.sources.running() {
				state.Layers = append(state.Layers, l.give(math.MaxInt, now))
			}
			for s := range m.slots.video() {
				if backlog := s.giveBacklog(now); backlog != nil { //mutant:give-backlog
					state.Backlogs = append(state.Backlogs, backlog)
				}
			}
			state.Members = append(state.Members, m.exportState(now))
			return true
		})
		first, more := members(now)
		selected := r.speakers.Selected()
		first.TalkerSlots = selected[:]
		return first, more
	}
}

// Export is ExportParts in one piece.
func (r *Room) Export(now time.Duration) *clusterpb.HandoffState { return r.ExportParts().whole(now) }

// Import continues the streams of a handoff state. A member that the handoff state does not
// cover gets fresh SSRCs, which is always safe.
func (r *Room) Import(state *clusterpb.HandoffState, now time.Duration) {
	var talkerSlots [speaker.TalkerSlots]uint32
	copy(talkerSlots[:], state.TalkerSlots)
	r.speakers.Restore(talkerSlots, now)
	for id, t := range r.tracks {
		t.passedOver = !slices.Contains(talkerSlots[:], id)
	}

	given := make(map[uint32]*clusterpb.MemberState, len(state.Members))
	for _, from := range state.Members {
		given[from.Participant] = from
	}
	for _, m := range r.members {
		if from := given[m.id]; from.GetKeyedAt() == m.keyedAt {
			m.sources.importState(from)
		} else {
			delete(given, m.id)
		}
	}
	r.TakePrecopy(state, now)
	layers := map[*layer]*clusterpb.LayerState{}
	for _, from := range state.Layers {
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
		m.acks.send()
	}
	state := &clusterpb.MemberState{
		Participant: m.id, KeyedAt: m.keyedAt, Live: m.live && !m.out.announcement.asked,
		TransportSequence: m.out.sequence, RoundTrip: int64(m.roundTrip), Downlink: uint32(m.downlink.ownEstimate()),
		LossyUntil: int64(m.downlink.lossiness.until), ReceivesSince: int64(m.receivesSince),
	}
	for i := range m.slots.all {
		state.Slots = append(state.Slots, m.slots.all[i].exportState(now))
	}
	state.FreshSsrcs = m.out.sender.ExportRange()
	for _, in := range m.sources.inbound {
		if window := in.indexes.Export(); window != nil {
			stream := &clusterpb.InboundState{Ssrc: in.ssrc, Mid: in.mid, Rid: in.rid, Rtx: in.rtx, Window: window}
			if !in.committed { //mutant:export-time
				stream.Timestamp, stream.Time = in.newest.timestamp, int64(in.newest.at)
			}
			state.Inbound = append(state.Inbound, stream)
		}
	}
	m.lose() //mutant:export-member
	return state
}

func (all *sources) importState(state *clusterpb.MemberState) {
	for _, from := range state.Inbound {
		in := all.find(from.Ssrc)
		if in == nil {
			in = &inbound{ssrc: from.Ssrc}
			all.remember(in)
		}
		if in.newest.at == 0 {
			in.newest = sighting{timestamp: from.Timestamp, at: time.Duration(from.Time)}
		}
		in.indexes, in.unproven = index.ImportSource(from.Window), false
		all.label(in, from.Mid, from.Rid, from.Rtx)
	}
}

func (m *Member) importState(state *clusterpb.MemberState, now time.Duration) {
	m.out.sender.ImportRange(state.GetFreshSsrcs())
	for i := range m.slots.all {
		var from *clusterpb.SlotState
		if i < len(state.GetSlots()) {
			from = state.Slots[i]
		}
		m.slots.all[i].importState(from)
	}
	if state == nil {
		return
	}
	m.out.sequence, m.roundTrip = state.TransportSequence, time.Duration(state.RoundTrip)
	m.downlink.importState(state.Downlink, now)
	m.downlink.lossiness.until, m.downlink.distance = time.Duration(state.LossyUntil), m.roundTrip
	if since := time.Duration(state.ReceivesSince); since != 0 {
		m.receivesSince = min(m.receivesSince, since)
	}
	if state.Live {
		m.Hear(now)
	}
	// After a crash it never reached the old owner, or that had yet to probe it.
	if (!state.Live || !m.HadMedia()) && m.slots.all[index.FirstAudio].indexes.Media().Jumped() {
		m.prober.left = maxProbes
	}
}

func (s *slot) exportState(now time.Duration) *clusterpb.SlotState {
	state := &clusterpb.SlotState{
		Indexes: s.indexes.Export(), Open: s.playing() != nil, Seen: s.seen,
		Picture: uint32(s.picture), BasePicture: uint32(s.base + s.bases.skip), Packets: s.packets, Octets: s.octets,
		Skipped: uint32(s.skipped), SkippedTimestamp: s.skippedStamp,
		Timestamp: s.timestamp, Stamped: int64(s.stamped), Stuck: s.stuck, Unshown: uint32(s.unshown), Unexpected: s.unexpected,
	}
	if s.cap != noQuality {
		state.Allowed = &clusterpb.Quality{Spatial: uint32(s.cap.spatial), Temporal: uint32(s.cap.temporal)}
	}
	for i, g := range s.segments {
		recent, last := i >= len(s.segments)-maxSegments, i == len(s.segments)-1
		if g.current() && recent && (last || !g.layer.stale(g.end-1, now)) {
			state.Segments = append(state.Segments, &clusterpb.Segment{
				Track: g.layer.track.info.Id, Layer: uint32(g.layer.number), In: g.in, End: g.end, Out: g.out,
				TimestampOffset: g.offset, Origin: g.origin, Lag: g.lag, Ceiling: g.ceiling, CeilingFrame: g.ceilingFrame, Capped: g.capped, Unused: uint32(g.unused),
				PictureOffset: uint32(g.picture), BaseOffset: uint32(g.base), Temporal: uint32(g.temporal),
				Followed: g.followed, NextPicture: uint32(g.nextPicture), OmitsBase: g.omitsBase,
			})
		}
	}
	return state
}

func (s *slot) importState(state *clusterpb.SlotState) {
	if !s.indexes.Import(state.GetIndexes()) {
		return
	}
	s.seen, s.skipped, s.skippedStamp = state.Seen, uint16(state.Skipped), state.SkippedTimestamp
	s.timestamp, s.stamped, s.stuck = state.Timestamp, time.Duration(state.Stamped), state.Stuck
	s.picture, s.base, s.packets, s.octets = uint16(state.Picture), uint8(state.BasePicture), state.Packets, state.Octets
	s.cap = noQuality
	if state.Allowed != nil {
		s.cap = quality{int(state.Allowed.Spatial), uint8(state.Allowed.Temporal)}
	}
	s.unshown, s.loggedUnshown, s.unexpected = uint16(state.Unshown), state.Unshown > 0, state.Unexpected
	for _, g := range state.Segments {
		l := s.member.room.layerOf(g.Track, g.Layer)
		// The log may also hold a subscription that the old owner never heard of.
		followsOneTrack := s.rate == videoRate || s.track != nil
		if l == nil || l.next == 0 || followsOneTrack && l.track != s.track {
			s.stop()
			return
		}
		s.push(segment{
			layer: l, run: l.run, in: g.In, end: g.End, out: g.Out,
			offset: g.TimestampOffset, origin: g.Origin, lag: g.Lag, ceiling: g.Ceiling, ceilingFrame: g.CeilingFrame, capped: g.Capped, unused: uint8(g.Unused),
			picture: uint16(g.PictureOffset), base: uint8(g.BaseOffset), temporal: uint8(g.Temporal),
			followed: g.Followed, nextPicture: uint16(g.NextPicture), omitsBase: g.OmitsBase,
		})
	}
	s.open = state.Open && len(s.segments) > 0
}

// stale reports that a packet is too old to be asked for again.
func (l *layer) stale(index uint64, now time.Duration) bool {
	if len(l.cache) == 0 {
		return false
	}
	switch p := &l.cache[index&uint64(len(l.cache)-1)]; {
	case p.Index != index:
		// A hole may yet be repaired.
		return p.Index > index || l.track.screen() && index < l.oldest
	case l.track.screen():
		// A viewer on a thin link may have yet to be sent it.
		return now-p.Captured >= 2*maxScreenLag && index < l.key
	default:
		return now-p.Captured >= handoffStateHistory
	}
}

// give holds only what may be needed: the packets that may still be asked for
// again, and a keyframe to start from. It stops once it has some bytes of them.
func (l *layer) give(bytes int, now time.Duration) *clusterpb.LayerState {
	first := l.next - 1
	for l.next-first < uint64(len(l.cache)) && !l.stale(first, now) {
		first--
	}
	if l.keyframe(false, now) != nil {
		first = min(first, l.key)
	}
	state := &clusterpb.LayerState{
		Track: l.track.info.Id, Layer: uint32(l.number), Ssrc: l.in.ssrc, Run: l.run, First: first, Next: l.next,
		Heard: int64(l.heard), AnchorTimestamp: l.clock.timestamp, AnchorTime: int64(l.clock.at), KeyArrived: int64(l.keyArrived),
		SoleSpatial: uint32(l.soleSpatial),
		Timeline:    l.timeline.export(), ParameterSets: l.parameterSets.Payload(), Codec: l.betterCodec(),
	}
	for i := first; i < l.next && bytes > 0; i++ {
		if p := l.at(i); p != nil && !p.given {
			state.Packets, bytes = append(state.Packets, p.give()), bytes-len(p.Payload)
		}
	}
	return state
}

// giveBacklog returns the stale packets that the slot has yet to send, or nil. The publisher's Room cannot see this one's slots.
func (s *slot) giveBacklog(now time.Duration) *clusterpb.LayerState {
	g := s.playing()
	if g == nil {
		return nil
	}
	l := g.layer
	var packets []*clusterpb.CachedPacket
	for i := max(s.seen, l.next-maxCache); i < l.next; i++ {
		if p := l.at(i); p != nil && !p.given && l.stale(i, now) {
			packets = append(packets, p.give())
		}
	}
	if packets == nil {
		return nil
	}
	return &clusterpb.LayerState{Track: l.track.info.Id, Layer: uint32(l.number), Run: l.run, Codec: l.betterCodec(), Packets: packets}
}

// betterCodec returns the run's codec, unless that is its track's own.
func (l *layer) betterCodec() signalpb.Codec {
	if l.format == l.track.format {
		return signalpb.Codec_CODEC_UNSPECIFIED
	}
	return l.format.Codec
}

func (p *Packet) give() *clusterpb.CachedPacket {
	p.given = true
	cached := &clusterpb.CachedPacket{Index: p.Index, Timestamp: p.Timestamp, Captured: int64(p.Captured), Marker: p.Marker, Payload: p.Payload, Orientation: uint32(p.Orientation)}
	if p.parameterSets != nil {
		cached.ParameterSets = *p.parameterSets
	}
	return cached
}

// importState goes on with the run whose packets are in the cache. state is nil if
// that run ended after a pre-copy, or never began.
func (l *layer) importState(state *clusterpb.LayerState, now time.Duration) {
	t := l.track
	if state != nil && t.publisher != nil {
		l.in = t.publisher.sources.find(state.Ssrc)
	}
	// Under other keys than the old owner knew, the run cannot go on either.
	lostStream := t.publisher != nil && (l.in == nil || !l.in.indexes.Locked())
	if state == nil || lostStream {
		l.restart(l.run + 1)
		return
	}
	l.next, l.inherited, l.handedFrom = state.Next, state.Next, state.First
	l.heard, l.keyArrived = time.Duration(state.Heard), time.Duration(state.KeyArrived)
	t.heard = max(t.heard, l.heard)
	if t.publisher == nil {
		return
	}
	l.clock, l.first = clock{state.AnchorTimestamp, time.Duration(state.AnchorTime)}, state.Next
	l.timeline = importTimeline(state.Timeline)
	if l.timeline.index != 0 && t.audio() {
		l.timeline.remember(l.timeline.index, l.timeline.newest.timestamp)
	}
	if line := &l.timeline; line.index != 0 {
		l.in.newest = sighting{l.in.indexes.Highest(), line.newest.timestamp - line.shift.timestamp, line.at}
	}
	l.soleSpatial = uint8(state.SoleSpatial)
	l.parameterSets.Restore(state.ParameterSets)
	for i := state.First; i < state.Next; i++ {
		// A screen's holes end with its next keyframe.
		if l.at(i) != nil && (i >= l.key || !t.screen()) && !l.dealt() {
			l.first = min(l.first, i)
			l.losses.Observe(i, now)
		}
	}
}

func (t *timeline) export() *clusterpb.Timeline {
	if t.index == 0 {
		return nil
	}
	return &clusterpb.Timeline{
		Index: t.index, Timestamp: t.newest.timestamp, Picture: uint32(t.newest.picture), Temporal: uint32(t.newest.temporal),
		Arrived: int64(t.at), Ended: t.ended, Numbered: t.numbered,
		TimestampShift: t.shift.timestamp, PictureShift: uint32(t.shift.picture),
	}
}

func importTimeline(state *clusterpb.Timeline) timeline {
	if state == nil {
		return timeline{}
	}
	shift := frameID{timestamp: state.TimestampShift, picture: uint16(state.PictureShift)}
	return timeline{
		index: state.Index, ended: state.Ended, numbered: state.Numbered, shift: shift, earlier: shift,
		newest: frameID{state.Timestamp, uint16(state.Picture), uint8(state.Temporal)}, at: time.Duration(state.Arrived),
	}
}
