package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A stream has an interval for every frame, which is too many to keep. Those
// shorter than exactGap are folded into one for each foldEvery, with the length
// of the longest. At the edge of a window that can only overstate a gap, and
// never to exactGap or more.
const (
	exactGap  = 60 * time.Millisecond
	foldEvery = 500 * time.Millisecond
)

// gap is a time without a usable frame on a due stream, or the longest of
// several short ones within its span.
type gap struct {
	Span
	length time.Duration
	slot   int
	track  uint32
	// These are clues to its cause.
	first, swapped, paused, byKeyframe bool
	// straggler marks the wait for a packet that was no longer due.
	straggler bool
	// firstPicture marks the wait of a tile that has shown nothing yet. It began a lead before its span,
	// in which the first frame of a sender that had just started could not have crossed the network.
	firstPicture bool
	lead         time.Duration
	// sending is how long the publisher of a screen may itself take over a first picture.
	sending time.Duration
}

func (g gap) String() string {
	text := fmt.Sprintf("a gap of %.0f ms on %s", millis(g.length), streamName(g.slot, g.track))
	if g.first {
		text += " before its first frame"
	}
	if g.swapped {
		text += " across a swap"
	}
	if g.paused {
		text += " that the worker had paused"
	}
	if g.byKeyframe && !g.audio() {
		text += " until a keyframe"
	}
	return text
}

func (g gap) audio() bool { return g.slot == audioSlot }

// Stream is the kind of track that a gap was on.
type Stream string

// The gap of somebody with NoMedia is her wait for the new owner's first packet.
const (
	Audio   Stream = "audio"
	Video   Stream = "video"
	NoMedia Stream = "none"
)

func (g gap) stream() Stream {
	switch g.slot {
	case audioSlot:
		return Audio
	case noSlot:
		return NoMedia
	}
	return Video
}

// gaps are one participant's.
type gaps struct {
	all     []gap
	folding [2]gap // Video and audio.
}

func (gs *gaps) add(g gap) {
	if g.length >= exactGap || g.firstPicture {
		gs.all = append(gs.all, g)
		return
	}
	fold := &gs.folding[0]
	if g.audio() {
		fold = &gs.folding[1]
	}
	if fold.length > 0 && g.To-fold.From <= foldEvery {
		fold.From, fold.To, fold.length = min(fold.From, g.From), max(fold.To, g.To), max(fold.length, g.length)
		return
	}
	if fold.length > 0 {
		gs.all = append(gs.all, *fold)
	}
	*fold = g
}

func (gs *gaps) flush() {
	for _, fold := range gs.folding {
		if fold.length > 0 {
			gs.all = append(gs.all, fold)
		}
	}
	gs.folding = [2]gap{}
}

// union returns disjoint spans that cover the same time.
func union(spans []Span) []Span {
	var merged []Span
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b Span) int { return cmp.Compare(a.From, b.From) }) {
		if last := len(merged) - 1; last >= 0 && s.From <= merged[last].To {
			merged[last].To = max(merged[last].To, s.To)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}
