package forward

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// maxCatchUp is how much video a slot may send in one go, after its first frame. A browser's pacer sends about this much at once.
const maxCatchUp = 50 * time.Millisecond

// backlog is the video tracks that have news for their slots, oldest first.
type backlog struct {
	tracks []*track
	// current is the track whose slots are being gone through, if any: those before
	// next have been. It had news at since, and its slots were then up to behind from its newest frame.
	current       *track
	next          int
	since, behind time.Duration
	// limit is how many packets a Flush may send, or 0 for any number. left is what
	// remains of that. Outside a Flush it is endless.
	limit, left int
}

// LimitFlush has each Flush stop once it has sent some packets. The next goes on from there.
func (r *Room) LimitFlush(packets int) { r.backlog.limit = packets }

// Backlog reports whether Flush has left any video unsent, and how long the oldest has waited.
func (r *Room) Backlog(now time.Duration) (waited time.Duration, left bool) {
	if b := &r.backlog; b.current != nil {
		return now - b.since + b.behind, true
	}
	return 0, false
}

// Pending reports whether a Flush has anything to do.
func (r *Room) Pending() bool { return r.backlog.current != nil || len(r.backlog.tracks) > 0 }

// touch has a Flush look at the track's slots. Audio needs none, as it is sent on arrival.
func (t *track) touch() {
	t.gathering.packets, t.gathering.until = 0, 0
	if b := &t.room.backlog; !t.dirty && len(t.watchers) > 0 && t.rate == videoRate {
		t.dirty, t.touched = true, 0
		b.tracks = append(b.tracks, t)
	}
}

// Flush sends the video that has arrived since the last call. Going through it
// viewer by viewer, and not packet by packet, lets a frame leave as one GSO batch.
func (r *Room) Flush(now time.Duration) {
	r.expireGathering(now)
	b, taken := &r.backlog, 0
	for b.left = cmp.Or(b.limit, math.MaxInt); b.current != nil || taken < len(b.tracks); b.current = nil {
		if b.current == nil {
			t := b.tracks[taken]
			b.current, b.next, b.since, t.dirty = t, 0, cmp.Or(t.touched, now), false
			b.behind, t.behind = t.behind, 0
			taken++
		}
		r.flushCurrent(now)
		if b.next < len(b.current.watchers) {
			break
		}
	}
	b.tracks, b.left = slices.Delete(b.tracks, 0, taken), math.MaxInt
	for _, t := range b.tracks {
		t.touched = cmp.Or(t.touched, now)
	}
}

// flushCurrent goes on through the current track's slots, until the Flush has sent all that it may.
func (r *Room) flushCurrent(now time.Duration) {
	b := &r.backlog
	for watchers := b.current.watchers; b.next < len(watchers); {
		batch := watchers[b.next:min(b.next+prefetchBatch, len(watchers))]
		prefetchSlots(batch)
		b.left-- // Slots that have nothing to send take time too.
		for _, s := range batch {
			s.pump(now)
			if b.left <= 0 {
				return
			}
			b.next++
		}
	}
}

// yields reports whether a slot that has just sent a frame must leave the rest for another turn in the backlog.
// After a stall every viewer then gets a picture before any gets all that it has missed.
func (l *layer) yields(last *Packet) bool {
	t := l.track
	if last.Index+1 == l.next || t.room.backlog.current != t || t.screen() {
		return false
	}
	newest := l.at(l.next - 1)
	if newest == nil || newest.Captured-last.Captured <= maxCatchUp {
		return false
	}
	t.behind = max(t.behind, newest.Captured-last.Captured)
	t.touch()
	return true
}

// unwatch takes a slot off the track.
func (t *track) unwatch(s *slot) {
	i := slices.Index(t.watchers, s)
	t.watchers = slices.Delete(t.watchers, i, i+1)
	if b := &t.room.backlog; b.current == t && i < b.next {
		b.next--
	}
}

// freshAt is the time by which a slot judges the track's keyframes. One that was
// live when it joined the backlog is still taken, however long the slot's turn took to come.
func (t *track) freshAt(now time.Duration) time.Duration {
	if b := &t.room.backlog; b.current == t {
		return b.since
	}
	return now
}
