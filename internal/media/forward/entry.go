package forward

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media"
)

// A video slot starts, or changes layers, at a keyframe: its entry. Of the keyframes that it may play, it takes the one that is nearest to the layer that it wants.
const (
	// Frames of two layers that were captured within sameInstant show the same picture. It is just under a frame at 60 a second.
	sameInstant = 15 * time.Millisecond
	// maxLayerLag is the most by which a publisher's pacer has been seen to leave one layer behind another.
	maxLayerLag = 150 * time.Millisecond
	// A publisher's burst is over once she has been silent for burstEnd. Her pacer then waits for some 40 ms.
	burstEnd = 6 * time.Millisecond
)

// entry returns the keyframe at which the slot should start now, if there is one, and asks for those that it lacks.
// A slot with no picture takes another layer's meanwhile, as that keyframe may be why the publisher will not make one.
func (s *slot) entry(want, current *layer, now time.Duration) (*layer, *Packet) {
	t, blank := s.track, current == nil || !current.sending() && want != current
	// Just after a takeover everybody needs the same keyframe. A short backlog on a thin link is then better than the wait for another.
	urgent, thin := now-s.member.takenOver() < eagerSpan, s.member.downlink.tight() && !t.still()
	// A crash fills the publisher's pacer, so a keyframe that has begun may be far from its end, and another layer's be whole sooner.
	takesAnyLayer := blank && !thin
	hurried := takesAnyLayer && urgent && s.recovering(now)
	wholeOnly := hurried && slices.ContainsFunc(t.layers, (*layer).keyframeIsWhole)

	for i := range min(max(s.cap.spatial, want.number)+1, len(t.layers)) {
		l := t.layers[i]
		if i <= want.number {
			l = t.layers[want.number-i]
		}
		key := s.keyframe(l, current, !blank || thin && !urgent, now)
		mayBeOvertaken := wholeOnly || hurried && len(t.layers) > 1 && now-l.keyArrived < pacerPause
		if key == nil || mayBeOvertaken && !l.keyframeIsWhole() || hurried && l.number > want.number && !l.wanted() {
			continue
		}
		// Another layer's keyframe that has only just come may be the first of a set. If the pacer has paused, the rest are a burst away.
		worthNoWait := now-l.keyArrived >= keyframeLive || wholeOnly && now-t.heard >= burstEnd
		if l == want || l == current || takesAnyLayer && worthNoWait {
			return l, key
		}
		if wholeOnly {
			t.flushBy(t.heard + burstEnd)
		}
	}
	// A viewer that loses the first packets after a takeover's jump cannot know
	// to ask for them, and has no picture until the next keyframe.
	if s.plays(want) || !want.sending() {
		want.wantKeyframe(blank || s.stuck && urgent, now)
	}
	return nil, nil
}

// keyframe returns the layer's keyframe, if the slot may play it.
func (s *slot) keyframe(l, current *layer, liveOnly bool, now time.Duration) *Packet {
	key := l.keyframe(liveOnly, l.track.freshAt(now))
	switch {
	case key == nil, !s.plays(l), s.abandoned && l == s.keyLayer && key.Index == s.keyIndex:
	case l.track.screen() && l.putAway(key, s.member.receivesSince):
	case l == current && (!s.stuck || key.Index == s.keyIndex || !l.sending()):
	case s.recovering(now) && key.Track == s.shown && key.Captured < s.captured+sameInstant: //mutant:entry-is-later
	case !s.mayReplay(current) && s.hasPassed(l, key):
	default:
		return key
	}
	return nil
}

// plays reports whether the viewer has the layer's present codec. If not, its publisher is about to change that.
func (s *slot) plays(l *layer) bool { return media.Plays(s.member.transport, l.format.Codec) }

// mayReplay reports that a slot with no picture may start from frames that it has sent before. A screen may make no other
// keyframe. A change of SSRC has waited for one to have in hand, and its client drops what it has played.
func (s *slot) mayReplay(current *layer) bool {
	return current == nil && (s.track.screen() || s.packets == 0)
}

// hasPassed reports that the slot has sent all of a layer's keyframe, or gone on to a later frame since that was due.
// One that was behind when it came in its turn is still taken, or a layer that is always late could never be reached.
func (s *slot) hasPassed(l *layer, key *Packet) bool {
	if key.Track != s.shown {
		return false
	}
	if sameLayer := l == s.keyLayer || s.shows(l); sameLayer && key.Index < s.seen && s.captured >= key.Captured {
		return s.captured > key.Captured || l.keyframeIsWhole()
	}
	newest := l.at(l.next - 1)
	followed := newest != nil && newest.Timestamp != key.Timestamp
	sentSince := l.keyOvertaken || s.stamped > l.keyArrived
	return followed && sentSince && s.captured >= key.Captured+sameInstant
}

// recovering reports that a crash has lately brought the slot here. It then plays no instant twice.
func (s *slot) recovering(now time.Duration) bool {
	return s.member.uplink.inherited && now-s.member.takenOver() < resumeSpan
}

// takenOver is when the room came here, or after a crash when the member did, which may be much later.
func (m *Member) takenOver() time.Duration {
	if m.uplink.inherited {
		return max(m.room.started, m.connected)
	}
	return m.room.started
}

// outruns reports that p must wait for the layer that the slot is about to change to. Otherwise
// a recovering slot would always have passed the keyframe of a layer that comes a little later than its own.
func (s *slot) outruns(want *layer, p *Packet, now time.Duration) bool {
	if want.number == p.Layer || !s.recovering(now) {
		return false
	}
	lagging, justStarted := now-p.Captured > maxLayerLag, now-s.keyAt < urgentSpacing && !s.stuck
	if lagging || justStarted {
		return false
	}
	newest := want.at(want.next - 1)
	if newest == nil {
		return false
	}
	// A packet that has just been overtaken may be the one that begins the keyframe.
	overtaken := now < want.gapUntil && want.at(want.gap) == nil
	if overtaken && p.Captured > newest.Captured-sameInstant {
		want.track.wait()
		return true
	}
	return p.Captured >= newest.Captured+sameInstant
}

// wanted reports that some slot here asks for the layer, or for a higher one. A successor has the publisher stop any other at once.
func (l *layer) wanted() bool {
	return slices.ContainsFunc(l.track.watchers, func(s *slot) bool { return s.want >= l.number })
}

func (l *layer) keyframeIsWhole() bool {
	p := l.cachedKeyframe()
	for p != nil && !p.endsFrame() {
		p = l.at(p.Index + 1)
	}
	return p != nil
}
