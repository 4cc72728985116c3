package cluster

import (
	"time"

	"github.com/shirou/gopsutil/v4/process"
)

// Usage is the operating system's account of a process.
type Usage struct {
	// CPU is user and system time so far.
	CPU time.Duration
	// Resident is the memory that it holds now, in bytes.
	Resident uint64
}

// UsageOf returns a running process's usage.
func UsageOf(pid int) (Usage, error) {
	account := &process.Process{Pid: int32(pid)}
	times, err := account.Times()
	if err != nil {
		return Usage{}, err
	}
	memory, err := account.MemoryInfo()
	if err != nil {
		return Usage{}, err
	}
	return Usage{CPU: time.Duration((times.User + times.System) * float64(time.Second)), Resident: memory.RSS}, nil
}

// Usage returns the CPU time of all the process's runs, and the memory of the present one.
func (p *Process) Usage() (usage Usage, err error) {
	p.mu.Lock()
	r, spent := p.run, p.spent
	running := r != nil && !r.ended
	p.mu.Unlock()
	if running {
		usage, err = UsageOf(r.os.Pid)
	}
	usage.CPU += spent
	return usage, err
}
