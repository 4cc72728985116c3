package load

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/sim/scenario"
)

// cross sends a datagram of 1,000 bytes on the wire every millisecond for ten
// seconds, and returns the delays of those that land.
func cross(t *testing.T, network scenario.Network, rate int) (delays []time.Duration) {
	t.Helper()
	p := newPath(network, 1, upStream)
	for now, last := time.Duration(0), time.Duration(0); now < 10*time.Second; now += ms {
		if lands, ok := p.cross(1000-udpOverhead, now, rate); ok {
			if lands < last {
				t.Fatalf("the datagram of %v lands at %v, before the last one at %v", now, lands, last)
			}
			last, delays = lands, append(delays, lands-now)
		}
	}
	return delays
}

func TestPathLosesAndDelays(t *testing.T) {
	delays := cross(t, scenario.Network{Loss: 0.1, Delay: 40 * ms, Jitter: 5 * ms}, 0)
	if len(delays) < 8850 || len(delays) > 9150 {
		t.Errorf("%d of 10,000 landed", len(delays))
	}
	for _, d := range delays {
		if d < 40*ms || d > 45*ms {
			t.Fatalf("a delay of %v", d)
		}
	}
}

func TestLossComesInBurstsThatHitBothDirections(t *testing.T) {
	network := scenario.Network{Loss: 0.05, LossBurst: 100 * ms}
	up, down := newPath(network, 1, upStream), newPath(network, 1, downStream)
	lost, bursts, losing := 0, 0, false
	for now := time.Duration(0); now < 1000*time.Second; now += ms {
		loses := up.loses(now)
		if loses != down.loses(now) {
			t.Fatalf("at %v only one direction loses", now)
		}
		if loses {
			lost++
			if !losing {
				bursts++
			}
		}
		losing = loses
	}
	if lost < 45_000 || lost > 55_000 || lost/bursts < 90 || lost/bursts > 110 {
		t.Errorf("%d of a million were lost, in %d bursts", lost, bursts)
	}
}

func TestDownlinkQueuesAndDrops(t *testing.T) {
	delays := cross(t, scenario.Network{}, 2_000_000)
	// The link carries 250 a second, and its queue holds 50 more.
	if last := delays[len(delays)-1]; len(delays) < 2545 || len(delays) > 2550 || delays[0] != 4*ms || last < 196*ms || last > 200*ms {
		t.Errorf("%d landed, the first after %v and the last after %v", len(delays), delays[0], last)
	}
}
