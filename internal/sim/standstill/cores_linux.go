package standstill

import (
	"runtime"

	"golang.org/x/sys/unix"
)

func startOnEachCore() (children []*child, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	for core := 0; len(children) < allowed.Count(); core++ {
		if !allowed.IsSet(core) {
			continue
		}
		c, err := startInRealTime([]int{core}, sleeper, core)
		if c == nil {
			return nil, err
		}
		children = append(children, c)
	}
	return children, nil
}

// startInRealTime lets a control inherit its priority, and any cores that are given, from a thread that is then thrown away.
// It starts nothing if that priority is refused.
func startInRealTime(cores []int, kind string, settings any) (c *child, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		var only unix.CPUSet
		for _, core := range cores {
			only.Set(core)
		}
		if cores != nil {
			err = unix.SchedSetaffinity(0, &only)
		}
		if err == nil && unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0) == nil {
			c, err = start(kind, settings)
		}
	}()
	<-done
	return c, err
}
