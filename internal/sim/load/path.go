package load

import (
	"math/rand/v2"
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
	network scenario.Network
	random  *rand.Rand
	link    link
	last    time.Duration // When the last datagram lands.
}

// cross returns when a datagram lands, unless it is lost. rate is the link's, in bits a second, or 0 for no limit.
func (p *path) cross(size int, now time.Duration, rate int) (lands time.Duration, ok bool) {
	if p.random.Float64() < p.network.Loss {
		return 0, false
	}
	if rate > 0 {
		if now, ok = p.link.send(size, now, rate, downlinkQueue); !ok {
			return 0, false
		}
	}
	p.last = max(p.last, now+p.network.Delay+time.Duration(p.random.Float64()*float64(p.network.Jitter)))
	return p.last, true
}
