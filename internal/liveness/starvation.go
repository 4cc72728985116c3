package liveness

import (
	"runtime"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"

	"github.com/lanternwork/lantern/internal/usage"
)

const (
	// WakeEvery is out of step with the periods of schedulers and quotas, so that wake-ups sample all of their phases.
	WakeEvery = 23 * time.Millisecond
	// lateAfter is longer than a busy machine that has CPU to give takes to wake a thread.
	lateAfter = 5 * time.Millisecond
	// wakeInertia averages over about 3 s, of which one stall counts for longestStall at most.
	wakeInertia, longestStall = 128, 250 * time.Millisecond
	// A process that uses ownShare of its cores is late for its own work, as it would be on any machine.
	ownShare = 0.8
)

// Starvation measures the share of the time in which a process's machine does not run it.
type Starvation struct {
	late float64
	used usage.Meter
	// machine only reads the stolen time.
	machine steadiness

	cpuSeconds func() float64
	times      func() cpu.TimesStat
}

// NewStarvation measures this process.
func NewStarvation() *Starvation {
	cores := min(usage.Cores(), float64(runtime.GOMAXPROCS(0)))
	return &Starvation{used: usage.Meter{Limit: cores}, cpuSeconds: usage.CPUSeconds, times: machineTimes}
}

// NewVirtualStarvation goes by wake-ups alone. The kernel's counters say nothing of a test's virtual time.
func NewVirtualStarvation() *Starvation {
	return &Starvation{used: usage.Meter{Limit: 1}, cpuSeconds: func() float64 { return 0 }, times: func() cpu.TimesStat { return cpu.TimesStat{} }}
}

// Woke takes a wake-up that was due at a time. It returns the recent share, and when the next is due.
func (s *Starvation) Woke(due, now time.Time) (share float64, next time.Time) {
	overworked := s.used.Share(now, s.cpuSeconds) >= ownShare
	for wait := min(now.Sub(due), longestStall); wait >= 0; wait -= WakeEvery {
		s.late -= s.late / wakeInertia
		if wait > lateAfter && !overworked {
			s.late += 1.0 / wakeInertia
		}
	}
	if now.Sub(s.machine.sampled) >= sampleEvery {
		s.machine.sample(now, s.times())
	}
	return max(s.late, s.machine.stolen), due.Add(now.Sub(due).Truncate(WakeEvery) + WakeEvery)
}
