package client

import (
	"hash/crc32"
	"slices"
)

// maxOverlap is more frames than a worker sends again when a slot changes its SSRC. Of a still screen it sends all that it caches.
const maxOverlap = maxPartials + 1

// Frames that are sent again are stamped no later than what was played, or else a millisecond apart.
// Those that take liveSpan ticks more than that are new ones with the same bytes, as when a clip starts over.
// The span also outlasts the 300 ms in which a publisher makes no second keyframe.
const squeezedStep, liveSpan = videoRate / 1000, videoRate * 4 / 10

// overlap finds the frames that a slot's new SSRC repeats. That begins at the last keyframe, since a browser
// has dropped the old SSRC by then, but this client has played on. Their numbers are new, so only their bytes show them.
type overlap struct {
	// from is where the last frame came from.
	from Origin
	// played has the checksums of the last keyframe and the frames since, up to maxOverlap. The last few are expected again.
	played   []uint32
	expected int
	// newest is the latest timestamp so far, and spent is how many ticks the repeats have taken beyond their squeezedStep.
	newest uint32
	spent  int
}

// repeats reports whether a frame that can be decoded has been played already. Otherwise it is taken to be played now.
func (o *overlap) repeats(f *Frame) bool {
	// A successor to a crash has none of the frames that were played.
	changed := f.SSRC != o.from.SSRC && f.Track == o.from.Track && f.Epoch == o.from.Epoch && len(o.played) < maxOverlap
	o.from = f.Origin
	if !f.Keyframe && len(o.played) == maxOverlap {
		return false
	}
	sum := crc32.ChecksumIEEE(f.Data)
	switch at := slices.Index(o.played[len(o.played)-o.expected:], sum); {
	case f.Keyframe && changed && len(o.played) > 0 && o.played[0] == sum:
		o.expected, o.spent = len(o.played)-1, 0
		o.advance(f.Timestamp)
		return true
	case f.Keyframe:
		o.played = o.played[:0]
	case at >= 0: // The new SSRC may leave out a temporal layer.
		o.expected -= at + 1
		o.spent += max(o.advance(f.Timestamp)-squeezedStep, 0)
		return true
	}
	o.played, o.expected, o.newest = append(o.played, sum), 0, f.Timestamp
	return false
}

// advance returns by how much a timestamp is later than all before it.
func (o *overlap) advance(timestamp uint32) int {
	step := max(int32(timestamp-o.newest), 0)
	o.newest += uint32(step)
	return int(step)
}

// needsKeyframe reports whether to ask for one now, since new frames are being taken for repeats. Their own keyframe has been dropped.
func (o *overlap) needsKeyframe() bool {
	if o.expected == 0 || o.spent <= liveSpan {
		return false
	}
	o.spent = 0
	return true
}
