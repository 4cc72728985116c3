package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
)

const (
	// However many viewers ask, a layer is asked for no keyframe this soon after
	// its last: for a viewer with no picture, and for one that can wait.
	urgentSpacing = 300 * time.Millisecond
	calmSpacing   = time.Second

	// answerTime is how long, beyond the round trip, a publisher takes to answer:
	// a frame's interval and its encoding.
	answerTime = 45 * time.Millisecond
	// After unanswered requests for this long, the rest come at calmSpacing.
	eagerSpan = time.Second
)

// wantKeyframe is called again and again for as long as any slot needs one.
func (l *layer) wantKeyframe(urgent bool, now time.Duration) {
	t := l.track
	t.wait()
	if t.publisher != nil {
		l.requestKeyframe(urgent, now)
	} else if now-l.asked >= TickInterval || urgent && !l.askedUrgently {
		l.asked, l.askedUrgently = now, urgent
		t.room.host.Ask(t.info.Id, l.number, urgent)
	}
}

// requestKeyframe merges all wishes into few requests to a local publisher.
func (l *layer) requestKeyframe(urgent bool, now time.Duration) {
	m := l.track.publisher
	if l.in == nil || !m.live || l.track.muted {
		return
	}
	spacing, retry := calmSpacing, m.roundTrip+answerTime
	if urgent {
		spacing = urgentSpacing
	}
	if l.asks > 0 && now-l.askedSince > eagerSpan {
		retry = calmSpacing
	}
	if l.key != 0 && now-l.keyArrived < spacing || now-l.asked < retry {
		return
	}
	if l.asks == 0 {
		l.askedSince = now
	}
	l.asks++
	l.asked = now
	l.track.room.counts.KeyframeRequests++
	m.sendControl(feedback.AppendPLI(m.path.Buffer(), 0, l.in.ssrc))
}
