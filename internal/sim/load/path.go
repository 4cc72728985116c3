package load

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/sim/scenario"
)

const (
	// downlinkQueue is the longest that a datagram waits for the downlink.
	downlinkQueue = 200 * time.Millisecond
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
	network  scenario.Network
	random   *rand.Rand
	link     link
	inFlight []flight
}

type flight struct {
	datagram []byte
	peer     netip.AddrPort
	lands    time.Duration
}

// enter takes a copy of a datagram, or loses it. rate is the link's, in bits a
// second, or 0 for no limit.
func (p *path) enter(datagram []byte, peer netip.AddrPort, now time.Duration, rate int) {
	if p.random.Float64() < p.network.Loss {
		return
	}
	if rate > 0 {
		var queued bool
		if now, queued = p.link.send(len(datagram), now, rate, downlinkQueue); !queued {
			return
		}
	}
	lands := now + p.network.Delay + time.Duration(p.random.Float64()*float64(p.network.Jitter))
	if last := len(p.inFlight) - 1; last >= 0 {
		lands = max(lands, p.inFlight[last].lands)
	}
	p.inFlight = append(p.inFlight, flight{slices.Clone(datagram), peer, lands})
}

// leave hands on the datagrams that have landed by now.
func (p *path) leave(now time.Duration, land func([]byte, netip.AddrPort, time.Duration)) {
	for len(p.inFlight) > 0 && p.inFlight[0].lands <= now {
		f := p.inFlight[0]
		p.inFlight = p.inFlight[1:]
		land(f.datagram, f.peer, f.lands)
	}
}
