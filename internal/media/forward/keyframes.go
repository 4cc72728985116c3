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
	// A successor cannot know when a publisher's throttle ends, so it asks with
	// every frame. The throttle itself absorbs those that cross the keyframe.
	takeoverRetry = 30 * time.Millisecond

	// backfillSpan covers the 300 ms after a keyframe in which a browser ignores
	// requests for another.
	backfillSpan             = 320 * time.Millisecond
	minBackfill, maxBackfill = 16, 256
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
	if l.asks > 0 && now-l.askedSince >= retry {
		l.fetchKeyframe(now)
	}
	switch {
	case l.asks > 0 && now-l.askedSince > eagerSpan:
		retry = calmSpacing
	case l.key == 0 && now-l.track.room.started < eagerSpan:
		retry = takeoverRetry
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

// fetchKeyframe beats the publisher's throttle after a crash. A request is
// ignored only if a keyframe went to the old owner a moment ago, and then that
// keyframe may still be in the publisher's history. So ask for those packets
// again. A browser has forgotten those that transport feedback acknowledged.
func (l *layer) fetchKeyframe(now time.Duration) {
	if l.backfill == 0 || l.key != 0 {
		return
	}
	l.losses.Expect(l.first-l.backfill, l.first, now)
	l.first, l.backfill = l.first-l.backfill, 0
	l.track.room.counts.Backfills++
	l.track.publisher.repair(now)
}

// backfillSize guesses how many packets span backfillSpan, from how many came
// over a longer time. The margin is for the keyframe itself.
func backfillSize(packets uint64, over time.Duration) uint64 {
	usual := float64(packets) * backfillSpan.Seconds() / max(over, time.Second).Seconds()
	return min(max(uint64(1.5*usual), minBackfill), maxBackfill)
}
