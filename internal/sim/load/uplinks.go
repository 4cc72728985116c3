package load

import (
	"net/netip"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
)

// uplinks emulates the workers' links toward this generator's clients. Where a worker sends
// to several generators, each has its own part of the link, by what it has been getting.
type uplinks struct {
	mu     sync.Mutex
	recent map[netip.AddrPort]*history
	narrow map[netip.AddrPort]*bottleneck
}

const historyStep = 100 * time.Millisecond

// history counts the bytes of each of the latest steps, in a ring.
type history [check.Baseline/historyStep + 1]struct {
	step  int64
	bytes int
}

// bottleneck is shared by all of a worker's addresses.
type bottleneck struct {
	link
	rate int
}

func newUplinks() *uplinks {
	return &uplinks{recent: map[netip.AddrPort]*history{}, narrow: map[netip.AddrPort]*bottleneck{}}
}

// pass returns when a datagram has left its worker's link, unless the link dropped it.
func (u *uplinks) pass(size int, from netip.AddrPort, at time.Duration) (left time.Duration, ok bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.recent[from] == nil {
		u.recent[from] = new(history)
	}
	step := int64(at / historyStep)
	bucket := &u.recent[from][int(step)%len(history{})]
	if bucket.step != step {
		bucket.step, bucket.bytes = step, 0
	}
	bucket.bytes += size + udpOverhead
	if b := u.narrow[from]; b != nil {
		return b.send(size, at, b.rate, linkQueue)
	}
	return at, true
}

func (u *uplinks) congest(c Congestion, now time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	bytes := 0
	for _, address := range c.Media {
		delete(u.narrow, address)
		if recent := u.recent[address]; recent != nil {
			for _, bucket := range recent {
				if age := now.Truncate(historyStep) - time.Duration(bucket.step)*historyStep; age > 0 && age <= check.Baseline {
					bytes += bucket.bytes
				}
			}
		}
	}
	if b := (&bottleneck{rate: int(c.Share * float64(8*bytes) / check.Baseline.Seconds())}); b.rate > 0 {
		for _, address := range c.Media {
			u.narrow[address] = b
		}
	}
}
