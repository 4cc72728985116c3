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
	sent := func(packets, bytes uint64, receiverTime time.Duration) plane.RoomTraffic {
		return plane.RoomTraffic{Traffic: plane.Traffic{SentPackets: packets, SentBytes: bytes}, ReceiverTime: receiverTime}
	}
	before := sent(7, 700, time.Second)
	rooms := map[string]roomWork{
		"voices": roomWork{}.plus(before, sent(3007, 300_700, 3*time.Second)),
		"video":  roomWork{}.plus(before, sent(1007, 1_200_700, 3*time.Second)),
		"empty":  roomWork{}.plus(before, before),
	}
	for _, c := range []struct {
		cpu, bandwidth float32
		want           map[string]float64
	}{{0.8, 0, map[string]float64{"voices": 0.6, "video": 0.2}}, {0.1, 0.5, map[string]float64{"voices": 0.1, "video": 0.4}}} {
		m := loadMeter{cores: 2, cpuLoad: c.cpu, bandwidthLoad: c.bandwidth}
		m.bandwidth.Limit = 480e6
		traffic := map[string]float64{"voices": 3000.0 / packetsPerCore, "video": 0.04}
		loads := m.divide(rooms, time.Second, time.Second/2)
		for _, l := range loads {
			if math.Abs(float64(l.GetLoad())-c.want[l.GetRoom()]) > 1e-6 || math.Abs(float64(l.GetTraffic())-traffic[l.GetRoom()]) > 1e-6 ||
				l.GetReceivers() != 4 || l.GetBytesPerSecond() != 2*uint64(rooms[l.GetRoom()].sentBytes) {
				t.Errorf("%+v: got %v", c, l)
			}
		}
		if len(loads) != len(c.want) {
			t.Errorf("%+v: got %v", c, loads)
		}
	}
}

func TestTrafficCountsForNoMoreThanTheLoopsSpentOnIt(t *testing.T) {
	m := loadMeter{cores: 2, cpuLoad: 0.5}
	loads := m.divide(map[string]roomWork{"webinar": {packets: packetsPerCore, sentBytes: 1}}, time.Second/2, time.Second)
	if got := loads[0].GetTraffic(); got != 0.25 {
		t.Errorf("it counts for %v of the worker", got)
	}
}

func TestHandshakesLoadAWorkerButCostItsRoomsNothing(t *testing.T) {
	used, joins, now := 0.0, int64(0), time.Now()
	m := loadMeter{cpuSeconds: func() float64 { return used }, handshakes: func() int64 { return joins }}
	m.cpu.Limit, m.calls.Limit = 1, 1
	m.read(now, plane.Load{})
	var load float32
	for range 20 {
		used, joins, now = used+0.5+200*joinTime.Seconds(), joins+200, now.Add(time.Second)
		load = m.read(now, plane.Load{})
	}
	if load < 0.8 || m.cpuLoad < 0.49 || m.cpuLoad > 0.51 {
		t.Errorf("the load is %.2f, of which the rooms have %.2f", load, m.cpuLoad)
	}
}
