package liveness

import (
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"

	"github.com/lanternwork/lantern/internal/usage"
)

func TestStarvationIsWhatTheMachineWithholds(t *testing.T) {
	for name, c := range map[string]struct {
		// The process stands still at the start of each period.
		stop, period time.Duration
		used, stolen float64
		least, most  float64
	}{
		"a busy machine":   {3 * ms, 10 * ms, 0.5, 0, 0, 0},
		"one long pause":   {19 * time.Second, time.Minute, 0.1, 0, 0, 0.1},
		"short slices":     {9 * ms, 10 * ms, 0.1, 0, 0.35, 0.45},
		"long slices":      {60 * ms, 100 * ms, 0.3, 0, 0.5, 0.6},
		"its own overload": {60 * ms, 100 * ms, 0.95, 0, 0, 0.05},
		"stolen time":      {ms, 10 * ms, 0.95, 0.4, 0.35, 0.4},
	} {
		began := time.Unix(1e9, 0)
		now, share := began, 0.0
		s := Starvation{
			used:       usage.Meter{Limit: 1},
			cpuSeconds: func() float64 { return c.used * now.Sub(began).Seconds() },
			times: func() cpu.TimesStat {
				return cpu.TimesStat{Steal: c.stolen * now.Sub(began).Seconds(), User: (1 - c.stolen) * now.Sub(began).Seconds()}
			},
		}
		for due := began; now.Sub(began) < 19*time.Second; share, due = s.Woke(due, now) {
			now = due.Add(max(c.stop-due.Sub(began)%c.period, 0))
		}
		if share < c.least || share > c.most {
			t.Errorf("%s: the share is %.2f, want %v to %v", name, share, c.least, c.most)
		}
	}
}

// The wake-ups take no real time, so by the kernel's count the process is all but idle.
func TestThisProcessStarvesIfItIsIdleAndAlwaysWokenLate(t *testing.T) {
	s, due, share := NewStarvation(), time.Now(), 0.0
	for range 200 {
		share, due = s.Woke(due, due.Add(40*time.Millisecond))
	}
	if share < 0.8 {
		t.Errorf("its starvation is %v", share)
	}
}
