package share

import (
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
)

// leastTheft is the shortest loss of one core, between two samples, that is recorded.
const leastTheft = 50 * time.Millisecond

// Machine says how a host fared in measured time, so that a reader can tell its
// faults from lantern's. It plays no part in the verdict.
type Machine struct {
	// Busy and Stolen are shares of all its cores' time. A hypervisor steals
	// the time in which a core has work and is not run.
	Busy   float64 `json:"busy"`
	Stolen float64 `json:"stolen"`
	// Thefts are the samples in which much of one core's time was stolen.
	Thefts []Theft `json:"-"`
}

// Theft is what one core lost between two samples.
type Theft struct {
	// At is the later sample's time, from the start of measured time.
	At   time.Duration
	Lost time.Duration
}

// WorstTheft returns the most that one core lost between two samples, in the given time.
func (m Machine) WorstTheft(from, to time.Duration) (worst time.Duration) {
	for _, t := range m.Thefts {
		if t.At >= from && t.At-sampleEvery <= to {
			worst = max(worst, t.Lost)
		}
	}
	return worst
}

// machineMeter sums the kernel's figures for each core into a Machine.
type machineMeter struct {
	last               []cpu.TimesStat
	busy, stolen, idle float64
	thefts             []Theft
}

func (m *machineMeter) sample(at time.Duration, cores []cpu.TimesStat) {
	var worst float64
	for i := range min(len(cores), len(m.last)) {
		now, was := cores[i], m.last[i]
		m.busy += now.User + now.Nice + now.System + now.Irq + now.Softirq - (was.User + was.Nice + was.System + was.Irq + was.Softirq)
		m.idle += now.Idle + now.Iowait - (was.Idle + was.Iowait)
		m.stolen += now.Steal - was.Steal
		worst = max(worst, now.Steal-was.Steal)
	}
	if lost := time.Duration(worst * float64(time.Second)).Round(time.Millisecond); lost >= leastTheft {
		m.thefts = append(m.thefts, Theft{at, lost})
	}
	m.last = cores
}

func (m *machineMeter) machine() Machine {
	total := m.busy + m.stolen + m.idle
	if total == 0 {
		return Machine{}
	}
	return Machine{Busy: m.busy / total, Stolen: m.stolen / total, Thefts: m.thefts}
}
