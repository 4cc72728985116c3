package standstill

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// startOnEachCore starts an idle process on each core that this process may use.
func startOnEachCore() (children []*child, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	for core := 0; len(children) < allowed.Count(); core++ {
		if !allowed.IsSet(core) {
			continue
		}
		c, err := startOn(core)
		if c == nil || err != nil {
			return nil, err
		}
		children = append(children, c)
	}
	return children, nil
}

// startOn lets the process inherit its core and its priority from a thread that is then thrown away.
// It starts nothing if real-time priority is refused, since a busy server on that core could then make it late.
func startOn(core int) (c *child, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		var only unix.CPUSet
		only.Set(core)
		if err = unix.SchedSetaffinity(0, &only); err != nil {
			return
		}
		if unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0) == nil {
			c, err = start(realTime)
		}
	}()
	<-done
	return c, err
}
