package load

import (
	"net/netip"
	"testing"
	"time"
)

func TestCongestionLeavesAShareOfTheRateBefore(t *testing.T) {
	loops := []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("127.0.0.1:2")}
	other := netip.MustParseAddrPort("127.0.0.1:3")
	u, now := newUplinks(), time.Duration(0)
	// Each address sends 1,000 datagrams a second for 10 s.
	send := func() (passed, others int, wait time.Duration) {
		for end := now + 10*time.Second; now < end; now += ms {
			for _, from := range loops {
				if left, ok := u.pass(500, from, now); ok {
					passed, wait = passed+1, max(wait, left-now)
				}
			}
			if left, ok := u.pass(500, other, now); ok && left == now {
				others++
			}
		}
		return passed, others, wait
	}
	send()
	u.congest(Congestion{loops, 0.4}, now)
	// The queue takes 160 more.
	if passed, others, wait := send(); passed < 8100 || passed > 8200 || others != 10_000 || wait < 195*ms || wait > linkQueue {
		t.Errorf("%d of 20,000 passed, after up to %v, and %d of another worker's 10,000", passed, wait, others)
	}
	u.congest(Congestion{Media: loops}, now)
	if passed, _, wait := send(); passed != 20_000 || wait != 0 {
		t.Errorf("afterwards %d passed, after up to %v", passed, wait)
	}
}
