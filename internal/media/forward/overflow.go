package forward

import "time"

// A publisher whose uplink has narrowed loses most of a second before its estimate follows. Repairs of all that would
// go ahead of its new frames, and leave those late for many seconds. So its camera's holes are given up for a keyframe.
const (
	// An uplink overflows if a camera lacks overflowPackets, in overflowRuns apart, while new packets queue for overflowQueue.
	// An outage leaves one run, and random loss no queue. The link then has room for the repairs.
	overflowPackets, overflowRuns = 20, 4
	overflowQueue                 = 100 * time.Millisecond
	// It does so until the queue has gone, or for the rest of the second that an estimate takes to follow.
	overflowSpan = 900 * time.Millisecond
	// delayCreep is by how much each frame lets the usual delay rise.
	delayCreep = time.Millisecond
)

// overflow watches the uplink of a local camera.
type overflow struct {
	// usual is the least that its frames have lately taken from capture to arrival.
	usual time.Duration
	// until is the end of the overflow.
	until time.Duration
	// queued says that its newest packet has waited for overflowQueue.
	queued bool
}

// keysOnRequest reports that a local track is a camera whose keyframes are cheap to get.
// An encoder that takes no transport-wide feedback may not make one when asked.
func (t *track) keysOnRequest() bool {
	return !t.audio() && !t.screen() && t.publisher.transport.TransportSequenceExtension != 0
}

// watchUplink takes a layer's newest video packet, once any hole before it has been noted.
func (l *layer) watchUplink(p *Packet, now time.Duration) {
	t, o, delay := l.track, &l.track.overflow, now-p.Captured
	if p.Marker {
		o.usual = min(delay, o.usual+delayCreep)
	}
	o.queued = delay-o.usual >= overflowQueue
	if !o.queued {
		o.until = 0
	} else if now >= o.until && p.Index > l.next && t.lacksTooMuch(now) {
		o.until = now + overflowSpan
	}
	if now >= o.until {
		return
	}
	for _, each := range t.layers {
		each.forsaken = max(each.forsaken, each.losses.GiveUp())
	}
}

func (t *track) lacksTooMuch(now time.Duration) bool {
	// A handoff or a busy worker loses and delays packets too.
	undisturbed := now-t.publisher.takenOver() > resumeSpan && !t.room.swamped
	var packets, runs int
	for _, l := range t.layers {
		packets, runs = packets+l.losses.Missing(), runs+l.losses.Runs()
	}
	return undisturbed && t.keysOnRequest() && packets >= overflowPackets && runs >= overflowRuns
}

// replaceForsaken asks for a keyframe until one has followed the holes that were given up.
func (l *layer) replaceForsaken(now time.Duration) {
	t := l.track
	if l.key >= l.forsaken || now-l.heard > layerTimeout {
		return
	}
	t.publisher.wake(now)
	l.requestKeyframe(true, now)
}
