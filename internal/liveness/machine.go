package liveness

import (
	"time"

	"github.com/shirou/gopsutil/v4/cpu"

	"github.com/lanternwork/lantern/internal/placement"
)

const (
	sampleEvery = 500 * time.Millisecond
	// A machine is unsteady if lately a hypervisor stole over maxSteal of its time, or it
	// had under minIdle to spare. Such machines stop a process for 100 ms or more, with
	// no shorter stalls as a warning.
	maxSteal, minIdle = 0.04, 0.1
)

// machine watches whether the worker's machine can be counted on to run it.
type machine struct {
	due      time.Time
	last     cpu.TimesStat
	unsteady placement.RecentMax
}

// jitter returns how late the worker's heartbeats may come for that reason.
func (s *machine) jitter(now time.Time) time.Duration {
	if !now.Before(s.due) {
		s.due = now.Add(sampleEvery)
		if times, err := cpu.Times(false); err == nil && len(times) > 0 {
			s.sample(now, times[0])
		}
	}
	return s.unsteady.At(now)
}

func (s *machine) sample(now time.Time, t cpu.TimesStat) {
	total := func(t cpu.TimesStat) float64 {
		return t.User + t.Nice + t.System + t.Idle + t.Iowait + t.Irq + t.Softirq + t.Steal
	}
	elapsed, idle := total(t)-total(s.last), t.Idle+t.Iowait-s.last.Idle-s.last.Iowait
	if t.Steal-s.last.Steal > maxSteal*elapsed || idle < minIdle*elapsed {
		s.unsteady.Note(now, placement.FailAfter)
	}
	s.last = t
}
