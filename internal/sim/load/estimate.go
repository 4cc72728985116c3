package load

import (
	"math"
	"time"

	"github.com/lanternwork/lantern/internal/sim/scenario"
)

// These are Chromium's, as measured behind a link whose rate changed.
const (
	// usedShare is the part of a link's rate that the estimate settles at.
	usedShare = 0.85
	// fallsAfter is how long after a link has slowed the estimate follows.
	fallsAfter = time.Second
	// growth is the factor by which the estimate rises in a second.
	growth = 1.08
	// headroom is how many times its tracks' bitrate a browser probes a link for.
	headroom = 2
)

// estimate stands in for a browser's estimate of its uplink, in bits a second, at a moment of measured time. It
// follows from the scenario, so unlike a real one it does not depend on the worker's feedback.
func estimate(uplink scenario.Link, tracks int, now time.Duration) int {
	target := func(rate int) float64 {
		if rate == 0 {
			return headroom * float64(tracks)
		}
		return min(usedShare*float64(rate), headroom*float64(tracks))
	}
	bitrate := target(uplink.Rate)
	for i, change := range uplink.Changes {
		until := now - fallsAfter
		if until < change.At {
			break
		}
		if i+1 < len(uplink.Changes) {
			until = min(until, uplink.Changes[i+1].At)
		}
		bitrate = min(bitrate*math.Pow(growth, (until-change.At).Seconds()), target(change.Rate))
	}
	return int(bitrate)
}
