package linktest

import (
	"math"
	"time"
)

// Download is a TCP flow that never runs out of data, with the window of CUBIC (RFC 9438).
type Download struct {
	// Bytes is how much has passed the bottleneck.
	Bytes int

	// In segments: the window, what it was at the last loss, and what Reno's would be.
	window, peak, reno float64
	reduced            time.Duration // the last reaction to a loss
	next               time.Duration // when pacing allows another segment
	roundTrip          time.Duration
	inFlight           []segment
}

type segment struct {
	sent, answered time.Duration
	lost           bool
}

const (
	segmentSize           = 1472
	cubicBeta, cubicScale = 0.7, 0.4
)

// Tick sends what the window allows through a link's bottleneck. Call it every millisecond or so.
func (d *Download) Tick(l *Link, now time.Duration) {
	if d.window == 0 {
		d.window = 10
	}
	for ; len(d.inFlight) > 0 && d.inFlight[0].answered <= now; d.inFlight = d.inFlight[1:] {
		d.learn(d.inFlight[0], now)
	}
	for d.next = max(d.next, now-time.Millisecond); len(d.inFlight) < int(d.window) && d.next <= now; {
		passed := l.enqueue(segmentSize, now)
		if passed {
			d.Bytes += segmentSize
		}
		d.inFlight = append(d.inFlight, segment{now, max(l.Drained, now) + 2*l.Delay, !passed})
		d.next += time.Duration(float64(d.roundTrip) / d.window / 2)
	}
}

func (d *Download) learn(s segment, now time.Duration) {
	d.roundTrip = now - s.sent
	switch {
	case s.sent < d.reduced:
	case s.lost:
		d.peak, d.window, d.reduced = d.window, max(2, d.window*cubicBeta), now
		d.reno = d.window
	case d.peak == 0:
		d.window++
	default:
		sincePlateau := (now - d.reduced + d.roundTrip).Seconds() - math.Cbrt(d.peak*(1-cubicBeta)/cubicScale)
		target := min(d.peak+cubicScale*sincePlateau*sincePlateau*sincePlateau, 1.5*d.window)
		d.reno += 3 * (1 - cubicBeta) / (1 + cubicBeta) / d.window
		d.window = max(d.window+max(0, target-d.window)/d.window, d.reno)
	}
}
