package forward

import (
	"cmp"
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
)

// A browser that stalls drops the sound of that time, and its timestamps go on as if there had been none. All later sound then
// seems older than it is, and plays ahead of its picture until the next sender report, which Chromium sends only every 5 s or so.
// From here that looks like a longer delay. Only a report can tell the two apart, so one is asked for (RFC 6051, section 3.2).
const (
	// Sound has slipped if it has been slipDelay later than usual for slipTimeout, which a burst of held packets is not.
	slipDelay, slipTimeout = 80 * time.Millisecond, 200 * time.Millisecond
	// resyncGap is the least time between two requests.
	resyncGap = 2 * time.Second
)

// resync follows how late a layer's sound seems. Until a sender report has come, the layer's clock has a timely packet at no delay.
type resync struct {
	// awaiting says that a report has been asked for, and fresh that no packet has followed the last one.
	awaiting, fresh bool
	// usual is the least delay since that report, and lateSince is 0 while packets are near it.
	usual, lateSince, asked time.Duration
}

func (r *resync) noteReport() { r.awaiting, r.fresh = false, true }

// due takes the delay of the newest packet, and reports whether to ask for a sender report.
func (r *resync) due(delay, now time.Duration) bool {
	if r.fresh || delay < r.usual {
		r.usual, r.fresh = delay, false
	}
	r.lateSince = cmp.Or(r.lateSince, now)
	if delay < r.usual+slipDelay {
		r.lateSince = 0
	}
	slipped := r.lateSince != 0 && now-r.lateSince >= slipTimeout
	if !slipped || r.awaiting || now-r.asked < resyncGap {
		return false
	}
	r.awaiting, r.asked = true, now
	return true
}

// keepInStep follows each of a local publisher's newest packets of sound.
func (l *layer) keepInStep(p *Packet, now time.Duration) {
	if l.resync.due(now-p.Captured, now) {
		out := &l.track.publisher.out
		out.sendControl(feedback.AppendResync(out.path.Buffer(), 0, l.in.ssrc))
	}
}
