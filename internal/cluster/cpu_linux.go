package cluster

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

func usableCores() (cores []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

// onCores calls start on a thread that is confined to the cores, if there are any.
// A child process inherits that, so it never sees the others.
func onCores(cores []int, start func() error) error {
	if cores == nil {
		return start()
	}
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // It is never unlocked, so the thread ends with the goroutine.
		err := unix.SchedSetaffinity(0, &set)
		if err == nil {
			err = start()
		}
		done <- err
	}()
	return <-done
}

// cpuTime reads a process's CPU clock, which is far finer than the 10 ms of /proc.
func cpuTime(pid int) (time.Duration, error) {
	const scheduled = 2 // CPUCLOCK_SCHED, as in clock_getcpuclockid(3).
	var t unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|scheduled), &t)
	return time.Duration(t.Nano()), err
}
