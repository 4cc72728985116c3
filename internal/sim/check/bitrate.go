package check

import (
	"slices"
	"time"
)

// enoughBitrate is the share of the earlier bitrate at which video counts as being back.
const enoughBitrate = 0.9

// quality is a tile's state from a moment on. Its rates are the nominal ones of layers, in bits a second,
// so that neither a keyframe nor the varying size of frames moves them.
type quality struct {
	since time.Duration
	// epoch is that of the owner who sent what is shown.
	epoch uint64
	// shown is 0 while the worker has declared the tile paused, and asked while no video is wanted on it.
	shown, asked int
}

// qualities are one tile's, in order of time.
type qualities []quality

func (qs qualities) at(t time.Duration) quality {
	for _, q := range slices.Backward(qs) {
		if q.since <= t {
			return q
		}
	}
	return quality{}
}

func (qs qualities) latest() quality { return qs.at(Never) }

// note records a state, if it differs from the last.
func (qs *qualities) note(q quality, now time.Duration) {
	if last := qs.latest(); q.epoch != last.epoch || q.shown != last.shown || q.asked != last.asked {
		q.since = max(now, last.since)
		*qs = append(*qs, q)
	}
}

// bitrateBack returns the moment in a window from which the participant's tiles together keep 90% of the bitrate
// that they had at its start. Only video from an epoch or a later one counts. A tile is never owed
// more than the least that the participant has asked for since. The result is false if no tile showed anything.
func (v *viewer) bitrateBack(window Span, epoch uint64) (back time.Duration, watched bool) {
	owed, moments := make([]int, len(v.tiles)), []time.Duration{window.From}
	for i := range v.tiles {
		before := v.tiles[i].qualities.at(window.From)
		owed[i] = min(before.shown, before.asked)
		watched = watched || owed[i] > 0
		for _, q := range v.tiles[i].qualities {
			if window.Contains(q.since) {
				moments = append(moments, q.since)
			}
		}
	}
	slices.Sort(moments)
	back = window.To
	for _, now := range moments {
		shown, wanted := 0, 0
		for i := range v.tiles {
			q := v.tiles[i].qualities.at(now)
			owed[i] = min(owed[i], q.asked)
			wanted += owed[i]
			if q.epoch >= epoch {
				shown += min(q.shown, owed[i])
			}
		}
		if float64(shown) < enoughBitrate*float64(wanted) {
			back = window.To
		} else {
			back = min(back, now)
		}
	}
	return back, watched
}
