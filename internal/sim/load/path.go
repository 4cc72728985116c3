package load

import (
	"math/rand/v2"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
)

const (
	// linkQueue is the longest that a datagram waits for a limited link.
	linkQueue = 200 * time.Millisecond
	// udpOverhead is the size of the IPv4 and UDP headers.
	udpOverhead = 28
)

// link sends datagrams one after another.
type link struct {
	busy time.Duration // Until when.
}

// send returns when a datagram has left at a rate in bits a second, unless its wait would be too long.
func (l *link) send(size int, now time.Duration, rate int, queue time.Duration) (sent time.Duration, ok bool) {
	sent = max(now, l.busy) + time.Duration(8*(size+udpOverhead))*time.Second/time.Duration(rate)
	if ok = sent-now <= queue; ok {
		l.busy = sent
	}
	return sent, ok
}

// path is one direction of an emulated network. Like a real one, it keeps
// datagrams in order: jitter bunches them up.
type path struct {
	network scenario.Network
	random  *rand.Rand
	link    link
	last    time.Duration // When the last datagram lands.
	// outages draws the bursts of loss, and outage is the current one or the next.
	outages *rand.Rand
	outage  check.Span
}

// newPath takes its chances from a seed and a stream. Paths with the same seed have their outages together, as a radio link's two directions do.
func newPath(network scenario.Network, seed, stream uint64) *path {
	return &path{network: network, random: rand.New(rand.NewPCG(seed, stream)), outages: rand.New(rand.NewPCG(seed, outageStream))}
}

func (p *path) loses(now time.Duration) bool {
	if p.network.LossBurst == 0 {
		return p.random.Float64() < p.network.Loss
	}
	for p.outage.To < now {
		wait, lasts := scenario.Bursts{Share: p.network.Loss, Mean: p.network.LossBurst}.Draw(p.outages)
		p.outage = check.Span{From: p.outage.To + wait, To: p.outage.To + wait + lasts}
	}
	return p.outage.Contains(now)
}

// cross returns when a datagram lands, unless it is lost. rate is the link's, in bits a second, or 0 for no limit.
func (p *path) cross(size int, now time.Duration, rate int) (lands time.Duration, ok bool) {
	if p.loses(now) {
		return 0, false
	}
	if rate > 0 {
		if now, ok = p.link.send(size, now, rate, linkQueue); !ok {
			return 0, false
		}
	}
	p.last = max(p.last, now+p.network.Delay+time.Duration(p.random.Float64()*float64(p.network.Jitter)))
	return p.last, true
}
