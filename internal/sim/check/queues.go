package check

import (
	"slices"
	"sort"
	"time"
)

const (
	// delayRounding is how much the controls may leave out of a delay, both ways together.
	delayRounding = 40 * time.Millisecond
	// congestion is how the controls show the queue of 90 ms at which a worker holds video back.
	congestion = 80 * time.Millisecond
)

// Delays say how much longer than usual the way to a worker and back has taken, as a control measured it. They are in order.
type Delays []Delay

// Delay holds from a moment until the next one.
type Delay struct{ At, By time.Duration }

func (delays Delays) after(moment time.Duration) int {
	return sort.Search(len(delays), func(i int) bool { return delays[i].At > moment })
}

// At returns the delay at a moment.
func (delays Delays) At(moment time.Duration) time.Duration {
	next := delays.after(moment)
	if next == 0 {
		return 0
	}
	return delays[next-1].By
}

// Over returns the times that ended, and in which the delay was at least some length.
func (delays Delays) Over(least time.Duration) (spans []Span) {
	from := Never
	for _, d := range delays {
		if d.By >= least {
			from = min(from, d.At)
		} else if from != Never {
			spans, from = append(spans, Span{from, d.At}), Never
		}
	}
	return spans
}

// Unusable returns the times in which no frame could arrive in time to be of use. They count as silences of the path.
func (delays Delays) Unusable() []Span { return delays.Over(usableAge) }

func (delays Delays) shifted(by time.Duration) (moved Delays) {
	for _, d := range delays {
		moved = append(moved, Delay{d.At + by, d.By})
	}
	return moved
}

// delaysAt returns those of the path between the room's people and its worker of some moment.
func (t *trial) delaysAt(moment time.Duration) Delays {
	worker := ""
	for _, epochSpan := range t.room.epochSpans {
		if epochSpan.since() <= moment {
			worker = epochSpan.worker
		}
	}
	return t.timeline.Late.Workers[worker].Delays
}

func (t *trial) delayAt(moment time.Duration) time.Duration { return t.delaysAt(moment).At(moment) }

// heldBack returns how much of a span lies in or just after a queue that a worker must take for a full link.
func (t *trial) heldBack(s Span) time.Duration {
	delays := t.delaysAt(s.To)
	near := delays[max(delays.after(s.From-afterStop)-1, 0):delays.after(s.To)]
	queues := slices.Concat(near, Delays{{At: s.To}}).Over(congestion)
	for i := range queues {
		queues[i].To += afterStop
	}
	return s.overlap(union(queues)...)
}

// queued returns how much the network's queues added to a gap. A queue that stands holds every frame up
// alike, so only its growth counts between two frames. Any other wait is longer by all of it, once.
// Behind a long queue a worker rightly holds video back, so that time is no part of a tile's gap.
func (t *trial) queued(g gap) time.Duration {
	added := t.delayAt(g.To)
	if g.betweenFrames() {
		added -= t.delayAt(g.From) + delayRounding
	}
	if g.awaitsPicture() {
		added = max(added, t.heldBack(g.Span))
	}
	return min(max(added, 0), g.length)
}

func (g gap) betweenFrames() bool { return g.slot != noSlot && !g.first && !g.straggler }

func (g gap) awaitsPicture() bool { return g.slot >= 0 && !g.straggler }
