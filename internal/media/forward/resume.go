package forward

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/proto/logpb"
)

// After a crash a slot can go on under its old numbers, with no keyframe and with the sound that was missed.
// The log has those numbers, but they may be stale. So packets carry a media.Tag, and the
// client plays resumed media only where that follows on from what it has played.
const (
	// resumeSpan is how long resumed media is marked. A client that cannot play it has asked for a keyframe by then.
	resumeSpan = 3 * time.Second

	// A resumed video slot keeps this many indexes before its first packet, for those that are retransmitted later.
	headroom = 256
	// libwebrtc keeps packets by their sequence number modulo packetBuffer, and drops them all if two collide.
	// So a resumed slot keeps clear of the frame that the failed worker left unfinished.
	packetBuffer, clearance = 2048, 1024

	// Parity shifts a slot's sequence numbers all the time. The clearance allows for sequenceSlack of that, unlogged.
	sequenceSlack = 64
	// A talker's mapping is logged once it has lasted this long for each member, since each has its own.
	mappingTimeout = 20 * time.Millisecond
	// A logged offset that would stamp sound this much before its capture is from an earlier turn.
	staleSkew = 60 * time.Millisecond
)

// mapping is a logpb.Mapping. The zero value is none.
type mapping struct {
	track, timestamp  uint32
	sequence, picture uint16
	layer, base       uint8
	lossy             bool
}

// resumption is a slot's part in that.
type resumption struct {
	// mapping is what the log was last told.
	mapping mapping
	// pending says that the slot waits for its first packet since a crash, and resumed that it then went
	// on under the old numbers. Meanwhile floor and slot.picture are above any that the viewer can have had.
	pending, resumed bool
	floor            uint32
	// wasLossy says that the viewer of resumed video was losing packets before the crash.
	wasLossy bool
	// thinned says that frames have been dropped since the last keyframe, whose Tag no longer tells the numbers.
	thinned bool
}

func mappingOf(logged *logpb.Mapping) mapping {
	return mapping{
		track: logged.GetTrack(), layer: uint8(logged.GetLayer()), timestamp: logged.GetTimestamp(), sequence: uint16(logged.GetSequence()),
		picture: uint16(logged.GetPicture()), base: uint8(logged.GetBase()), lossy: logged.GetLossy(),
	}
}

// mappingNow returns what a successor should know of the slot.
func (s *slot) mappingNow(now time.Duration) mapping {
	m, g := s.member, s.playing()
	switch {
	case g == nil && (s.rate == audioRate || s.pending):
		return s.mapping
	case g == nil || !m.resumes || !g.layer.origin.retransmittable:
		return mapping{}
	}
	l := g.layer
	shift := l.origin.shift
	current := mapping{track: l.track.info.Id, timestamp: g.offset + shift.timestamp}
	if s.rate == audioRate {
		return current
	}
	// A paced slot may lack frames that the publisher has forgotten. A resumed one skips far ahead if it starts on a keyframe.
	paced := s.thinned || m.downlink.tight()
	if m.transport.FrameTrailers || s.resumed || paced || g.omitsBase || g.stamp(l.frame) != l.frame+g.offset {
		return mapping{}
	}
	current.layer, current.sequence, current.lossy = uint8(l.number), uint16(g.out-g.in), now < m.downlink.lossiness.until
	current.picture, current.base = (g.picture+shift.picture)&codec.PictureMask, g.base
	return current
}

// mappingIsStale reports that the log should hear of the slot's mapping.
func (s *slot) mappingIsStale(now time.Duration) bool {
	current := s.mappingNow(now)
	if drift := int16(current.sequence - s.mapping.sequence); max(drift, -drift) < sequenceSlack {
		current.sequence = s.mapping.sequence
	}
	if current == s.mapping {
		return false
	}
	g := s.playing()
	return s.rate == videoRate || s.mapping.track == 0 ||
		audioRate.between(g.origin, g.layer.frame) >= time.Duration(len(s.member.room.members))*mappingTimeout
}

func (s *slot) proposeMapping(now time.Duration) *logpb.Mapping {
	s.mapping = s.mappingNow(now)
	if s.mapping.track == 0 || s.pending && s.rate == videoRate {
		return nil
	}
	m, from := s.member, s.mapping
	m.receivesSince = cmp.Or(m.receivesSince, now)
	return &logpb.Mapping{
		Track: from.track, Layer: uint32(from.layer), Timestamp: from.timestamp, Sequence: uint32(from.sequence),
		Picture: uint32(from.picture), Base: uint32(from.base), SinceUs: m.receivesSince.Microseconds(), Lossy: from.lossy,
	}
}

// recallMappings takes what the log has.
func (m *Member) recallMappings(logged []*logpb.Slot) {
	for i, from := range logged {
		m.slots.all[i].mapping = mappingOf(from.Mapping)
		m.receivesSince = max(m.receivesSince, time.Duration(from.Mapping.GetSinceUs())*time.Microsecond)
	}
}

// forgetMappings follows the log, when a member loses the right to subscribe.
func (m *Member) forgetMappings() {
	m.receivesSince = 0
	for s := range m.slots.media() {
		s.mapping = mapping{}
	}
}

// expectResume readies the slots after a crash, if the member could receive all that may be retransmitted.
func (m *Member) expectResume(logged []*logpb.Slot, now time.Duration) {
	if slices.ContainsFunc(m.slots.tiles, func(s *slot) bool { return s.mapping.lossy }) {
		m.downlink.lossiness.until = now + lossMemory
	}
	if m.receivesSince == 0 || m.receivesSince > m.room.started-eagerSpan { //mutant:resume-only-if-entitled
		return
	}
	for i, from := range logged {
		s := m.slots.all[i]
		// Each crash moves the floor on by a block. An owner in between may have skipped far ahead of the logged picture ids.
		first := from.Media.GetFloor()-from.PictureIndex <= uint64(m.room.settings.VideoBlock+m.room.settings.Guard) //mutant:mapping-serves-once
		sameTrack := s.track != nil && s.track.info.Id == s.mapping.track
		s.pending = s.indexes.SSRC() == from.Ssrc && (s.rate == audioRate || first && sameTrack)
	}
}

// reserveTalkers follows a crash. So the same people are heard, and a talker who stays in her slot stays in its jitter buffer.
func (m *Member) reserveTalkers(now time.Duration) {
	for place := range speaker.TalkerSlots {
		if t := m.room.tracks[m.slots.talker(place).mapping.track]; t != nil && !t.muted {
			m.room.speakers.Reserve(place, t.info.Id, now)
		}
	}
	for place, id := range m.room.speakers.Selected() {
		if t := m.room.tracks[id]; t != nil && t.layers[0].in.wasSteady() {
			m.room.speakers.Expect(place)
		}
	}
}

// wasSteady reports that a stream of sound, which may be nil, ran without a pause until a crash. One that pauses is logged at nearly every checkpoint.
func (in *inbound) wasSteady() bool {
	return in != nil && in.layer != nil && in.opening.duration != 0 && in.layer.track.room.started-in.logged.at > inboundSilence
}

// needsKeyframe reports, just after a crash, that a video slot cannot be trusted to resume.
// A loss that the failed worker had yet to repair would stop it, and it takes a round trip to find out. Only a screen's keyframe is dearer than that.
func (s *slot) needsKeyframe() bool {
	if s.cap == noQuality {
		return false
	}
	if !s.pending || s.stuck {
		return true
	}
	lossyCamera := s.mapping.lossy && !s.track.screen()
	wantsAnotherLayer := min(s.want, len(s.track.layers)-1) != int(s.mapping.layer)
	return lossyCamera || wantsAnotherLayer
}

// resumeVideo opens a pending slot on its old layer once that has a packet. It reports whether the slot
// should wait for that, and ask for no keyframe.
func (s *slot) resumeVideo(now time.Duration) (waits bool) {
	t, m, from := s.track, s.member, s.mapping
	l := t.layers[min(int(from.layer), len(t.layers)-1)]
	absent := l.next == 0 && t.heard != 0 && now-t.since > 2*layerGrace
	tooLate := now-m.room.started >= t.retransmissionSpan() || absent
	startedAfresh := l.next != 0 && !l.origin.continued || l.key != 0
	unfit := !s.plays(l) || m.downlink.tight() || (quality{l.number, allTemporal}).above(s.cap)
	if tooLate || startedAfresh || unfit {
		s.pending = false
		if t.screen() && l.next != 0 {
			s.indexes.Media().Skip(s.toClearance(l))
		}
		return false
	}
	first, newest := l.at(l.oldest), l.at(l.next-1)
	if !m.live || first == nil || newest == nil || !newest.info.Numbered() {
		t.wait()
		return !s.needsKeyframe()
	}
	doubtful := s.needsKeyframe()
	s.pending = false
	g := segment{
		layer: l, run: l.run, in: l.oldest - headroom, end: l.oldest, out: s.nextIndex(), temporal: allTemporal,
		offset: from.timestamp - l.origin.shift.timestamp, picture: from.picture - l.origin.shift.picture, base: from.base, resumedPicture: from.picture,
	}
	skipped := time.Duration((s.picture - g.pictureOf(newest)) & codec.PictureMask)
	if skipped <= (eagerSpan+resumeSpan)/shortestFrame || skipped > codec.PictureMask/2 || s.skewOf(g.offset, newest).Abs() > maxSkew {
		return false
	}
	// A screen's frames are so long that it needs all of the buffer.
	if behind := s.toClearance(l); behind < clearance || t.screen() {
		g.out += behind
	}
	s.resume(g, first, now)
	// A browser asks for a keyframe at any long jump. As if one had just been sent, that request is not heeded.
	s.keyAt, s.wasLossy = now, from.lossy
	// Feedback cannot wait for the end of a screen's large frame, so its publisher may have forgotten the start.
	s.stuck = doubtful || t.screen() && !first.info.Start
	return false
}

// toClearance returns how many indexes the slot must skip to be just past its last owner's in a browser's packet buffer.
func (s *slot) toClearance(l *layer) uint64 {
	return (l.oldest + uint64(s.mapping.sequence) + headroom - s.nextIndex()) % packetBuffer
}

// resumeAudio opens a pending slot at a talker's packet.
func (s *slot) resumeAudio(l *layer, p *Packet, now time.Duration) {
	if !s.pending || !l.origin.continued || p.Index+1 < l.next || now-s.member.room.started >= eagerSpan {
		return
	}
	g := segment{
		layer: l, run: l.run, in: p.Index, end: p.Index, out: s.nextIndex(), temporal: allTemporal,
		offset: s.mapping.timestamp - l.origin.shift.timestamp,
	}
	if skew := s.skewOf(g.offset, p); s.mapping.track != p.Track || skew < -staleSkew || skew > s.safeLead+leadStep {
		g.offset = s.rate.ticks(p.Captured+s.safeLead) - p.Timestamp
	}
	s.resume(g, p, now)
}

func (s *slot) skewOf(offset uint32, p *Packet) time.Duration {
	return s.rate.between(s.rate.ticks(p.Captured), p.Timestamp+offset)
}

func (s *slot) resume(g segment, first *Packet, now time.Duration) {
	g.resumed, g.origin = true, first.Timestamp
	s.pending, s.resumed, s.floor = false, true, s.timestamp
	s.timestamp, s.stamped = g.stamp(first.Timestamp)-1, now
	s.push(g)
	s.open, s.seen, s.skipped, s.skippedStamp = true, first.Index, 0, first.Timestamp-1
	s.member.room.counts.Resumed++
}

// leaveOldNumbers has the next segment of a resumed slot start as it would have without that.
func (s *slot) leaveOldNumbers() {
	if s.resumed && int32(s.floor-s.timestamp) > 0 {
		s.timestamp = s.floor
	}
	s.pending, s.resumed = false, false
}

// keepOldNumbers makes a resumed segment an ordinary one from p on.
func (s *slot) keepOldNumbers(g *segment, p *Packet, now time.Duration) {
	if s.rate == videoRate {
		if !p.info.Numbered() {
			return
		}
		// The log's picture id is ahead of this one, so a successor still skips far enough.
		s.picture = g.pictureOf(p)
		s.pictures.start(pictureMark{s.picture - spareFrames/2, now})
	}
	g.resumed, s.resumed = false, false
}

// lacks takes a viewer's NACK for an index that the slot has no record of. If the failed worker sent it, resuming may be of no use.
func (s *slot) lacks(index uint64) {
	beforeResume := s.resumed && s.open && index < s.segments[0].out
	if s.pending || beforeResume {
		s.stuck = true
		s.track.touch()
	}
}

// tag returns what a member's copy of p says of the segment. For video only a frame's first packet has one.
func (g *segment) tag(m *Member, p *Packet) (tag media.Tag) {
	l := g.layer
	switch {
	case !m.resumes && m.transport.TrackTags:
		return media.TrackTag(p.Track)
	case !m.resumes || !l.origin.retransmittable:
		return 0
	case l.track.rate == audioRate:
		tag = media.AudioTag(g.offset + l.origin.shift.timestamp)
	case g.resumed && p.info.Start:
		tag = media.VideoTag(p.Codec, l.number, g.resumedPicture, g.base)
	case p.info.Key:
		tag = media.VideoTag(p.Codec, l.number, g.picture+l.origin.shift.picture, g.base)
	default:
		return 0
	}
	if g.resumed {
		tag |= media.Resumed
	}
	return tag
}
