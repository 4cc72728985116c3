package worker

import (
	"math"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/plane"
)

func TestHeavyCapacityFollowsWhatIsScarcest(t *testing.T) {
	for _, c := range []struct {
		loops            int
		cores, bandwidth float64
		want             uint32
	}{{2, 32, 0, 400}, {8, 0.5, 0, 100}, {8, 8, 1e9, 250}, {1, 1, 1e6, 1}} {
		if got := heavyCapacity(c.loops, c.cores, c.bandwidth); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestALoadIsDividedByWhatIsScarce(t *testing.T) {
	before := plane.Traffic{SentPackets: 7, SentBytes: 700}
	rooms := map[string]roomWork{
		"voices": roomWork{}.plus(before, plane.Traffic{SentPackets: 3007, SentBytes: 300_700}),
		"video":  roomWork{}.plus(before, plane.Traffic{SentPackets: 1007, SentBytes: 1_200_700}),
		"empty":  roomWork{}.plus(before, before),
	}
	for _, c := range []struct {
		cpu, bandwidth float32
		want           map[string]float64
	}{{0.8, 0, map[string]float64{"voices": 0.6, "video": 0.2}}, {0.1, 0.5, map[string]float64{"voices": 0.1, "video": 0.4}}} {
		m := loadMeter{cores: 2, cpuLoad: c.cpu, bandwidthLoad: c.bandwidth}
		m.bandwidth.Limit = 480e6
		traffic := map[string]float64{"voices": 3000.0 / packetsPerCore, "video": 0.04}
		loads := m.divide(rooms, time.Second/2)
		for _, l := range loads {
			if math.Abs(float64(l.GetLoad())-c.want[l.GetRoom()]) > 1e-6 || math.Abs(float64(l.GetTraffic())-traffic[l.GetRoom()]) > 1e-6 ||
				l.GetBytesPerSecond() != 2*uint64(rooms[l.GetRoom()].sentBytes) {
				t.Errorf("%+v: got %v", c, l)
			}
		}
		if len(loads) != len(c.want) {
			t.Errorf("%+v: got %v", c, loads)
		}
	}
}
