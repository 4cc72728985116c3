package forward

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/feedback"
)

// A lost packet shows as a hole when a later one of its layer comes. If it was a frame's last, that takes until the next frame.
// So a lossy camera is asked on suspicion, once it has paused with a layer unfinished. See journal/slowest-percent.md.
const (
	// suspectAfter is that pause.
	suspectAfter = 5 * time.Millisecond
	// A wrong suspicion costs the publisher a packet. The layer is then trusted for a while, and twice as long after each.
	minTrust, maxTrust = 500 * time.Millisecond, 16 * time.Second
)

// suspicion is the last packet of a layer that was asked for before any hole showed its loss.
type suspicion struct {
	index               uint64
	trust, trustedUntil time.Duration
}

// resendsSafely reports whether a local publisher may be asked for the layer's video again. Without RTX a browser
// repeats the packet's index, and a new transport-wide number would have that index protect two different packets.
func (l *layer) resendsSafely() bool {
	transport := l.track.publisher.transport
	_, rtx := media.PayloadTypes(transport, l.format.Codec)
	return rtx != 0 || transport.TransportSequenceExtension == 0 //mutant:nack-only-if-safe
}

// noteLosses takes a local publisher's video packet, before the layer has it.
func (l *layer) noteLosses(p *Packet, now time.Duration) {
	t, m := l.track, l.track.publisher
	l.suspicion.settle(p, now)
	l.losses.Observe(p.Index, now)
	if l.next != 0 && p.Index >= l.next {
		l.watchUplink(p, now)
	}
	switch {
	case l.losses.Missing() > 0 && p.Index > l.next && !t.overflow.queued:
		l.askForLost(now)
	case l.losses.Missing() > 0:
		m.wake(now)
	case t.screen():
		m.wake(now + pacerPause)
	case m.quality.Lost > 0:
		m.wake(now + suspectAfter)
	}
}

// repair asks the member again for the video packets that are missing.
func (u *uplink) repair(now time.Duration) {
	for _, t := range u.member.sources.tracks {
		for _, l := range t.layers {
			l.replaceForsaken(now)
			l.askForTail(now)
			l.suspectLoss(now)
			l.askForLost(now)
		}
	}
}

func (l *layer) askForLost(now time.Duration) {
	if l.losses.Missing() == 0 || !l.resendsSafely() {
		return
	}
	m := l.track.publisher
	m.wake(now)
	if m.room.swamped {
		return
	}
	scratch := m.room.scratch
	scratch.nacks = l.losses.Due(now, m.roundTrip, scratch.nacks[:0])
	if len(scratch.nacks) > 0 {
		m.out.sendControl(feedback.AppendNack(m.out.path.Buffer(), 0, l.in.ssrc, scratch.nacks))
	}
}

// suspectLoss takes a camera's next packet for lost, if the layer's frame has not ended, or the others have had one since.
func (l *layer) suspectLoss(now time.Duration) {
	t, m := l.track, l.track.publisher
	behind := !l.timeline.ended || t.heard-l.heard > sameInstant
	if !behind || m.quality.Lost == 0 || l.next == 0 || l.suspicion.index == l.next || now < l.suspicion.trustedUntil {
		return
	}
	if !t.keysOnRequest() || now-l.heard > pacerPause || t.sendsKeyframe(now) || t.overflow.queued {
		return
	}
	if due := t.heard + suspectAfter; now < due {
		m.wake(due)
		return
	}
	l.suspicion.index = l.next
	l.losses.Expect(l.next, l.next+1, now)
}

// sendsKeyframe reports that a keyframe, and the large frames behind it, may be making the publisher's pacer pause.
func (t *track) sendsKeyframe(now time.Duration) bool {
	return slices.ContainsFunc(t.layers, func(l *layer) bool { return now-l.keyArrived < urgentSpacing })
}

// settle takes a packet of the layer. If the suspected one comes in its own stream, it was only late.
func (s *suspicion) settle(p *Packet, now time.Duration) {
	switch {
	case p.Index != s.index:
	case p.resent:
		s.trust = 0
	default:
		s.trust = min(max(2*s.trust, minTrust), maxTrust)
		s.trustedUntil = now + s.trust
	}
}
