package forward

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/internal/media/index"
)

const (
	forever = time.Duration(math.MaxInt64)
	// A longer hole in a talker's packets is a time when it was not selected.
	maxAudioHole = 10
)

// slot is one of a member's receive streams. It shows whichever layer it is
// pointed at as one continuous stream.
type slot struct {
	member  *Member
	indexes *index.Slot
	rate    clockRate

	// The subscription, and the limits that the member's downlink puts on it.
	track *track
	want  int
	cap   quality
	// waiting is the capture time of a packet that the pacer holds, or 0.
	waiting time.Duration

	// segments are oldest first. While the slot is open its last one grows.
	segments []segment
	open     bool
	// seen is the input index after the last one dealt with. It is past the
	// segment's end while frames are being dropped, which skipped counts.
	seen         uint64
	skipped      uint16
	skippedStamp uint32

	// The newest frame sent, and how far its source ran ahead of the room's clock.
	timestamp uint32
	duration  uint16
	stamped   time.Duration
	skew      time.Duration
	// shown is the track of that frame, and captured its time.
	shown    uint32
	captured time.Duration
	// reportedSkew is the skew that the viewer was last told of, or is about to be.
	reportedSkew time.Duration
	// The VP8 counters for the next keyframe.
	picture uint16
	base    uint8
	// Each crash skips some picture ids. unshown counts those skipped since the viewer
	// was last sent one, and loggedUnshown says that the log may have a count above 0.
	loggedUnshown bool
	unshown       uint16
	pictures      pictureLog
	bases         baseLog

	packets, octets uint32
	// loggedLead is the last lead proposed, and safeLead the least that a successor could read.
	loggedLead, safeLead time.Duration
	// subscribed says that a video slot has had a track since the log was told that it is idle.
	subscribed bool

	// sealed is nil until the slot has shown a codec for which its viewer has no RTX.
	sealed *sealedPackets
	// protection is nil until the slot has sent a packet that parity covers.
	protection *protection

	refresh
	changingSSRC
	resumption

	// jumpShown says that showJump has sent padding.
	jumpShown bool
}

// watch points a slot at a track, or at nothing.
func (s *slot) watch(t *track, want int) {
	s.want = want
	if t != s.track {
		if s.track != nil {
			s.track.unwatch(s)
		}
		if t != nil {
			t.watchers = append(t.watchers, s)
			s.subscribed = s.rate == videoRate
			s.prepareRepairs(t)
		}
		s.track = t
		s.stop()
	}
	s.recheck()
}

// recheck has a Flush look at the slot, and so at all that show its track, unless that can have nothing for it.
func (s *slot) recheck() {
	// A still screen may have a picture for this viewer, while others wait.
	if t := s.track; t != nil && (!t.dormant() || t.screen()) {
		t.touch()
	}
}

// watching reports whether the slot has a video track.
func (s *slot) watching() bool { return s.track != nil && s.rate == videoRate }

// stop forgets what was being sent. Video starts again on a keyframe.
func (s *slot) stop() {
	clear(s.segments)
	s.segments, s.open, s.pending, s.protection = s.segments[:0], false, false, nil
}

// playing returns the open segment, or nil.
func (s *slot) playing() *segment {
	if !s.open {
		return nil
	}
	g := &s.segments[len(s.segments)-1]
	s.open = g.current()
	if !s.open {
		return nil
	}
	return g
}

// pump sends a video slot all that it has not had yet, after switching layers
// if it should and can.
func (s *slot) pump(now time.Duration) {
	t, m := s.track, s.member
	// Just after a takeover, a keyframe is requested for those still on their way.
	ready, awaited := m.live && !s.unexpected, now-m.room.started < time.Second
	switchedOff := t.muted || s.cap == noQuality
	if switchedOff || !ready && !awaited || s.indexes.Media().Spent() {
		return
	}
	if s.pending && s.resumeVideo(now) {
		return
	}
	var current *layer
	if g := s.playing(); g != nil {
		current = g.layer
	}
	want := t.choose(min(s.want, s.cap.spatial), current, now)
	if want != current || s.stuck {
		l, key := s.entry(want, current, now)
		starts := key != nil && ready && s.mayStart(l, now)
		s.pending = s.pending && !starts
		s.showJump(starts, now)
		if starts {
			// After a drain's cut or a long pass, frames from before the keyframe may wait.
			if current != nil && l != current && !m.downlink.tight() {
				s.catchUp(current, current, key.Captured-sameInstant, now)
			}
			s.openStream(now)
			s.begin(l, key, now)
			s.keyLayer, s.keyIndex, s.keyAt, s.stuck, s.abandoned = l, key.Index, now, false, false
			s.keyCaptured, s.refusedRepair = key.Captured, false
			s.recoverBase(s.playing(), key)
			if key.parameterSets != nil {
				s.sendParameterSets(key, now)
			}
			current = l
		}
	}
	if current != nil {
		s.catchUp(current, want, forever, now)
	}
}

// mayStart charges the viewer for all that a layer holds from its keyframe on.
func (s *slot) mayStart(l *layer, now time.Duration) bool {
	if s.skipCovers(l, now) && s.member.downlink.starts.take(l.next-l.key, startLimit, now) {
		return true
	}
	l.track.wait()
	return false
}

// abandon stops a slot that cannot go on. It waits for a newer keyframe, since
// the one that it started from would only lead here again.
func (s *slot) abandon() {
	s.stop()
	s.abandoned = true
}

// catchUp sends what the open segment's layer captured before a time. want is the layer that the slot is to show next.
func (s *slot) catchUp(l, want *layer, before, now time.Duration) {
	left := &l.track.room.backlog.left
	if p := l.at(s.seen); l.next > s.seen+maxCache || p != nil && l.overdue(p, now) {
		s.abandon()
	}
	for i := s.seen; s.open && i < l.next; i++ {
		if p := l.at(i); p != nil {
			// A slot that is about to switch layers cannot go on later.
			mustStop := p.Captured >= before || *left <= 0 && before == forever
			if mustStop || s.outruns(want, p, now) || s.member.pacer.hold(s, p, now) {
				return
			}
			*left--
			s.advance(p, now)
			s.doubleEdges(l, p, now)
			s.sendParity(p, now)
			if p.Marker && before == forever && l.yields(p) {
				return
			}
		} else if i >= l.gap && now < l.gapUntil {
			l.track.wait()
			return
		}
	}
}

// overdue reports that an overloaded worker would only fall further behind with p, which is too late to be of use.
func (l *layer) overdue(p *Packet, now time.Duration) bool {
	return l.track.room.shed > 0 && l.tooLate(p) || l.track.heldUp(p, now)
}

// play sends a talker's packet on an audio slot.
func (s *slot) play(l *layer, p *Packet, now time.Duration) {
	if s.unexpected {
		return
	}
	s.resumeAudio(l, p, now)
	if g := s.playing(); g == nil || g.layer != l || p.Index > s.seen+maxAudioHole {
		if p.Index+1 < l.next || p.retransmitted { //mutant:fetched-only-if-resumed
			return
		}
		s.stop()
		s.begin(l, p, now)
	}
	if p.Index < s.seen {
		s.fill(l, p, now)
		return
	}
	s.echo(p, now)
	s.advance(p, now)
}

// begin opens a segment at a packet from which the receiver can decode.
func (s *slot) begin(l *layer, p *Packet, now time.Duration) {
	s.leaveOldNumbers()
	s.base, s.bases.skip = s.base+s.bases.skip, 0
	g := segment{
		layer: l, run: l.run, in: p.Index, end: p.Index, out: s.nextIndex(),
		picture: s.picture - p.info.Picture, base: s.base - p.info.Base, temporal: s.temporalCap(l),
	}
	for i := len(s.segments) - 1; i >= 0 && !s.segments[i].followed; i-- {
		s.segments[i].followed, s.segments[i].nextPicture = true, s.picture
	}
	s.retime(&g, p, s.entrySkew(p, now), now)
	s.push(g)
	s.open, s.seen, s.skipped, s.skippedStamp = true, p.Index, 0, p.Timestamp-1
}

func (s *slot) push(g segment) {
	s.segments = append(slices.Delete(s.segments, 0, s.spentSegments(g.layer)), g)
}

// spentSegments returns how many of the oldest to forget, before one of l is added.
func (s *slot) spentSegments(l *layer) int {
	n := len(s.segments)
	excess := max(n-maxSegments+1, 0)
	if !l.track.screen() || n >= 2*maxCache {
		return excess
	}
	// A screen's old frames may each have a segment, and a still one makes no other keyframe. So they
	// are kept while their packets are cached, and forgotten in batches.
	spent := 0
	for spent < excess && (!s.segments[spent].current() || s.segments[spent].layer != l || s.segments[spent].end+maxCache <= l.next) {
		spent++
	}
	if spent < min(excess, maxSegments) {
		return 0
	}
	return spent
}

// nextIndex is above all that was sent, and all holes kept for late packets.
func (s *slot) nextIndex() uint64 {
	next := s.indexes.Media().Next()
	if n := len(s.segments); n > 0 {
		next = max(next, s.segments[n-1].outEnd())
	}
	return next
}

// split continues the open segment in a new one from s.seen, which closes the
// gap that dropped frames would leave.
func (s *slot) split() *segment {
	g := s.segments[len(s.segments)-1]
	g.in, g.end, g.out = s.seen, s.seen, g.outEnd()
	g.picture -= s.skipped
	s.skipped = 0
	s.push(g)
	return &s.segments[len(s.segments)-1]
}

// cover gives indexes to the input up to end, whether or not it has arrived.
func (s *slot) cover(end uint64) *segment {
	g := &s.segments[len(s.segments)-1]
	if g.end != s.seen && end > s.seen {
		g = s.split()
	}
	g.end += end - s.seen
	s.seen = end
	return g
}

// advance deals with the newest packet of the open segment's layer.
func (s *slot) advance(p *Packet, now time.Duration) {
	g := s.cover(p.Index)
	if g.resumed && now-s.member.room.started > resumeSpan {
		s.keepOldNumbers(g, p, now)
	}
	if p.info.Key && !g.resumed {
		s.thinned = false
	}
	if temporal := temporalFor(g.temporal, s.temporalCap(g.layer), p); temporal != g.temporal {
		g = s.split()
		g.temporal = temporal
	}
	if p.info.Temporal > g.temporal || p.parity || len(p.Payload) == 0 && g.layer.dropsPadding() {
		if p.info.Numbered() && p.Timestamp != s.skippedStamp {
			s.skippedStamp, s.thinned = p.Timestamp, true
			if !g.layer.format.RefersByNumber {
				s.skipped++
			}
		}
		s.seen++
		return
	}
	if len(p.Payload) > 0 && !s.keepTime(g, p, now) {
		s.stop()
		return
	}
	g = s.cover(p.Index + 1)
	if !s.send(g, p, now) {
		s.abandon()
		return
	}
	s.sent(g, p, now)
}

// sent notes the slot's newest packet.
func (s *slot) sent(g *segment, p *Packet, now time.Duration) {
	if len(p.Payload) > 0 {
		s.timestamp, s.stamped, s.duration = g.stamp(p.Timestamp), now, p.duration
		s.shown, s.captured = p.Track, p.Captured
	}
	if !p.info.Numbered() {
		return
	}
	s.noteBase(p.info.Base + g.base + 1)
	if !g.resumed {
		s.picture, s.unshown = (g.pictureOf(p)+1)&codec.PictureMask, 0
	}
}

// temporalFor returns the highest temporal layer to send from p on. A layer
// can be dropped at any frame, but joined only where it needs nothing earlier.
func temporalFor(now, limit uint8, p *Packet) uint8 {
	switch {
	case !p.info.Start:
		return now
	case p.info.Key || limit < now:
		return limit
	case p.info.Sync && p.info.Temporal == now+1 && p.info.Temporal <= limit:
		return p.info.Temporal
	}
	return now
}

// fill sends a late packet in the hole that was kept for it.
func (s *slot) fill(l *layer, p *Packet, now time.Duration) {
	for i := len(s.segments) - 1; i >= 0; i-- {
		if g := &s.segments[i]; g.layer == l && g.current() && g.in <= p.Index && p.Index < g.end {
			// The index of a hole that an earlier owner left stays unused.
			switch {
			case !s.mayFill(g, p, now) || s.send(g, p, now):
			case s.rate == videoRate:
				s.resend(uint16(g.out+p.Index-g.in), now)
			case p.Index < l.inherited:
				s.carry(g, p, now)
			}
			return
		}
	}
}
