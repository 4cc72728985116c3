package forward

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A screen is still for long, and then sends a frame that a thin link needs seconds for. Late
// text is better than none, so a screen is not treated like a camera. Its layers keep all that
// their caches can hold. Its tile is not paused, and gets whatever the link has left.
const (
	// A viewer this far behind finishes its frame, and skips to a new keyframe.
	maxScreenLag = 4 * time.Second
	// screenPercent of a link's video is kept for a screen that could use it.
	screenPercent = 75
	// maxOwed bounds the repairs that wait for a viewer.
	maxOwed = 256
	// A viewer gets at most repairStep of a screen's repairs for each NACK, and then for each tick, which is 15 Mbit/s.
	// After a drain everybody asks for a whole page, and sound must not wait for that.
	repairStep = 16
	// Once a screen has been still for tailWait, its last packet goes again with each report, until tailSpan.
	tailWait, tailSpan = 300 * time.Millisecond, 3 * time.Second
	// A lossy presenter is asked for her next frame every frameWait, until one that came at the slowest rate would be here.
	frameWait, slowestScreen = 200 * time.Millisecond, 1500 * time.Millisecond
)

func (t *track) screen() bool { return t.info.Source == signalpb.Source_SOURCE_SCREEN }

// retransmissionSpan is how long after a crash a track's first packet may come, for slots to resume at it. A screen's frames can be seconds apart.
func (t *track) retransmissionSpan() time.Duration {
	if t.screen() {
		return resumeSpan - eagerSpan/2
	}
	return eagerSpan
}

// still reports that a screen has been asked for a keyframe, and sends nothing.
// Its last one will then do, however old it is, for a viewer who may see all that followed.
func (t *track) still() bool { return t.lookAfter > 0 && t.screen() }

// putAway reports that a screen's keyframe would show a viewer, who has been receiving since some time,
// what the presenter had put away by then, or would leave her on an earlier slide. She must wait for a new one.
func (l *layer) putAway(key *Packet, since time.Duration) bool {
	return l.turnedBefore(key, since) || l.leftBehind() && (key.Captured < since || !l.sending())
}

// leftBehind reports that another layer has a later picture.
func (l *layer) leftBehind() bool {
	newest := l.at(l.next - 1)
	return slices.ContainsFunc(l.track.layers, func(other *layer) bool {
		p := other.at(other.next - 1)
		return p != nil && p.Captured > newest.Captured+sameInstant
	})
}

// turnedBefore reports whether another of the layer's frames had replaced a keyframe before some time.
func (l *layer) turnedBefore(key *Packet, at time.Duration) bool {
	for i := key.Index + 1; i < l.next && key.Captured < at; i++ {
		if p := l.at(i); p != nil && len(p.Payload) > 0 && p.Timestamp != key.Timestamp {
			return p.Captured < at
		}
	}
	return false
}

// tooLate reports whether a slot that has yet to send p should give up, and wait for a keyframe.
func (l *layer) tooLate(p *Packet) bool {
	lag := l.at(l.next-1).Captured - p.Captured
	if !l.track.screen() {
		return lag > maxHold
	}
	before := l.at(p.Index - 1)
	return lag > maxScreenLag && before != nil && before.endsFrame()
}

// repeatTail shows the viewer of a still screen where its stream ends. It could not know to ask for the last packets.
func (s *slot) repeatTail(now time.Duration) {
	idle := now - s.stamped
	playsScreen := s.watching() && s.track.screen() && s.playing() != nil
	if playsScreen && idle > tailWait && idle < tailSpan {
		s.resend(uint16(s.indexes.Media().Next()-1), now)
	}
}

// tailTimeout returns how long a local screen may be silent before its next packet is asked for, or 0 if none is taken to be missing.
// It may have lost the end of a frame. If it loses packets at all, it may also have lost a small frame whole.
func (l *layer) tailTimeout(now time.Duration) time.Duration {
	switch silence := now - l.heard; {
	case !l.track.screen() || l.next == 0 || l.timeline.index+1 != l.next:
	case !l.timeline.ended && silence < eagerSpan:
		return pacerPause
	case l.track.publisher.quality.Lost > 0 && silence < slowestScreen:
		return frameWait
	}
	return 0
}

// askForTail asks for the packet after the newest, once a screen has fallen silent. No later one may come to show the hole.
func (l *layer) askForTail(now time.Duration) {
	m, timeout := l.track.publisher, l.tailTimeout(now)
	if timeout == 0 || !l.resendsSafely() {
		return
	}
	again := max(m.roundTrip+pacerPause, timeout)
	if due := max(l.heard+timeout, l.tailAsked+again); now < due {
		m.wake(due)
		return
	}
	l.tailAsked = now
	m.wake(now + again)
	m.out.sendControl(feedback.AppendNackRange(m.out.path.Buffer(), 0, l.in.ssrc, uint16(l.next), 1))
}

// doubleEdges sends a screen's packet twice to a viewer who loses some, if no hole would show its loss. That is the end of a frame,
// which nothing may follow for a second, and the first packet after a crash's jump. Either loss could cost her a keyframe.
func (s *slot) doubleEdges(l *layer, p *Packet, now time.Duration) {
	if !l.track.screen() || !s.open {
		return
	}
	lossy := s.member.downlink.needsRedundancy(now) || s.resumed && s.wasLossy
	endsNewestFrame := p.Marker && p.Index+1 == l.next
	firstResumed := s.resumed && s.packets == 1
	if lossy && (endsNewestFrame || firstResumed) {
		s.resend(uint16(s.indexes.Media().Next()-1), now)
	}
}

// startOver stops a slot whose viewer lacks a packet of a screen that is still cached, but whose segment
// a drain has left behind. The screen may make no other keyframe, and a slot that has stopped takes the last.
func (s *slot) startOver(lacked uint64) {
	if len(s.segments) == 0 {
		return
	}
	if g := &s.segments[0]; lacked < g.out && g.layer.track.screen() && g.layer.cachedKeyframe() != nil && g.layer.key < g.in {
		s.stop()
		s.track.touch()
	}
}

// repair is a packet that a viewer has asked for again.
type repair struct {
	slot     *slot
	sequence uint16
}

// owe keeps a screen's NACK that cannot be answered yet, and reports whether it did. The viewer
// stops asking after a second or so, and one packet that it lacks would cost it a whole frame.
func (pc *pacer) owe(s *slot, sequence uint16, now time.Duration) bool {
	if !s.track.screen() || len(pc.owed) == maxOwed {
		return false
	}
	if r := (repair{s, sequence}); !slices.Contains(pc.owed, r) {
		pc.owed = append(pc.owed, r)
	}
	pc.member.wake(now)
	return true
}

func (pc *pacer) owes() bool { return len(pc.owed) > 0 }

func (pc *pacer) repay(now time.Duration) {
	for left := repairStep; pc.owes(); pc.owed, left = pc.owed[1:], left-1 {
		r := pc.owed[0]
		wanted := r.slot.watching() && !r.slot.unexpected
		if left == 0 || wanted && !pc.member.responder.repair(r.slot, r.sequence, now) {
			pc.member.wake(now)
			return
		}
	}
}
