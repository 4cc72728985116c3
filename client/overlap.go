package client

import (
	"hash/crc32"
	"slices"
)

// maxOverlap is more frames than a worker sends again when a slot changes its SSRC. Of a still screen it sends all that it caches.
const maxOverlap = maxPartials + 1

// overlap finds the frames that a slot's new SSRC repeats. That begins at the last keyframe, since a browser
// has dropped the old SSRC by then, but this client has played on. Their numbers are new, so only their bytes show them.
type overlap struct {
	ssrc, track uint32
	// played has the checksums of the last keyframe and the frames since, up to maxOverlap. The last few are expected again.
	played   []uint32
	expected int
}

// repeats reports whether a frame that can be decoded has been played already. Otherwise it is taken to be played now.
func (o *overlap) repeats(f *Frame) bool {
	changed := f.SSRC != o.ssrc && f.Track == o.track && len(o.played) < maxOverlap
	o.ssrc, o.track = f.SSRC, f.Track
	if !f.Keyframe && len(o.played) == maxOverlap {
		return false
	}
	sum := crc32.ChecksumIEEE(f.Data)
	switch at := slices.Index(o.played[len(o.played)-o.expected:], sum); {
	case f.Keyframe && changed && len(o.played) > 0 && o.played[0] == sum:
		o.expected = len(o.played) - 1
		return true
	case f.Keyframe:
		o.played = o.played[:0]
	case at >= 0: // The new SSRC may leave out a temporal layer.
		o.expected -= at + 1
		return true
	}
	o.played, o.expected = append(o.played, sum), 0
	return false
}
