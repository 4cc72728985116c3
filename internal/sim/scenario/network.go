package scenario

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Network is each client's path to the servers.
type Network struct {
	// Loss, from 0 to 1, Delay and Jitter apply each way.
	Loss          float64
	Delay, Jitter time.Duration
	// LossBurst is the mean length of the outages in which the loss comes. With 0, each datagram is lost on its own.
	LossBurst time.Duration
	// CloseDelay is how much longer the close of a connection takes to reach its gateway.
	CloseDelay       time.Duration
	Downlink, Uplink Link
}

// Link is the rate of one direction of a client's line, in bits a second. A rate of 0 is unlimited.
type Link struct {
	Rate int
	// Changes are in order of time.
	Changes []RateChange
}

// RateChange sets a link's rate from a moment of measured time on.
type RateChange struct {
	At   time.Duration
	Rate int
}

// At returns the rate at a moment of measured time, which is negative during the warm-up.
func (l Link) At(t time.Duration) int {
	rate := l.Rate
	for _, change := range l.Changes {
		if change.At <= t {
			rate = change.Rate
		}
	}
	return rate
}

// Limited reports whether the link has a limit at any time.
func (l Link) Limited() bool { return l.Rate > 0 || len(l.Changes) > 0 }

// Changes are those of both links.
func (n Network) Changes() []RateChange { return slices.Concat(n.Downlink.Changes, n.Uplink.Changes) }

// RoundTrip leaves out the jitter.
func (n Network) RoundTrip() time.Duration { return 2 * n.Delay }

// Impaired reports whether the path does anything to a datagram.
func (n Network) Impaired() bool {
	return n.Loss > 0 || n.Delay > 0 || n.Jitter > 0 || n.Downlink.Limited() || n.Uplink.Limited()
}

// PoorPath reports whether the group's path may cause gaps by itself.
func (g *Group) PoorPath() bool {
	return g.Network.Loss > 0 || g.Network.Downlink.Limited() || g.ThinUplink()
}

// ThinUplink reports whether the uplink is ever too slow for a publisher's bursts. A faster one only spreads their packets.
func (g *Group) ThinUplink() bool {
	const ample, sound = 2.5, 64_000
	bitrate := sound + min(g.Screens, 1)*ScreenBitrate
	for _, layer := range g.Media.Bitrates() {
		bitrate += layer
	}
	thin := func(c RateChange) bool { return c.Rate > 0 && float64(c.Rate) < ample*float64(bitrate) }
	return thin(RateChange{Rate: g.Network.Uplink.Rate}) || slices.ContainsFunc(g.Network.Uplink.Changes, thin)
}

// Bursts are interruptions at random moments, which together take a share of the time.
type Bursts struct {
	// Share is more than 0, and at most 1.
	Share float64
	Mean  time.Duration
}

// Draw returns the time until the next burst, which is exponential, and that burst's length, which is
// uniform from 0 to twice the mean.
func (b Bursts) Draw(random *rand.Rand) (wait, lasts time.Duration) {
	mean := float64(b.Mean)
	return time.Duration(random.ExpFloat64() * mean * (1 - b.Share) / b.Share), time.Duration(2 * mean * random.Float64())
}
