package actor

import (
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/usage"
)

const (
	watchdogLooks = 10
	// A look that is later than this shows that the process is not given all the time that passes.
	lateLook = 5 * time.Millisecond
)

// Watch ends the process if progress stays the same for too long, unless it is 0, which
// means idle. Nothing else can stop a goroutine that spins. It counts only the time in which
// the process could run, so one that is paused or starved is not taken to be stuck.
func Watch(what string, progress *atomic.Int64, timeout time.Duration) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		var last int64
		every := timeout / watchdogLooks
		for stood := time.Duration(0); stood < timeout; {
			wait, began, used := UntilNext(every), time.Now(), usage.CPUSeconds()
			select {
			case <-stopped:
				return
			case <-time.After(wait):
			}
			stood += timeGiven(every, time.Since(began)-wait, usage.CPUSeconds()-used)
			if now := progress.Load(); now == 0 || now != last {
				last, stood = now, 0
			}
		}
		exitStuck(fmt.Sprintf("%s has made no progress for %v", what, timeout))
	}()
	return func() { close(stopped) }
}

// timeGiven returns how much of the interval before a look the process had to work in. After a late look, that is the CPU time that it used.
func timeGiven(interval, late time.Duration, cpuSeconds float64) time.Duration {
	if late <= lateLook {
		return interval
	}
	return min(interval, time.Duration(cpuSeconds*float64(time.Second)))
}

// exitStuck ends the process as a panic would, even if nobody reads its standard error.
func exitStuck(reason string) {
	const status = 2
	time.AfterFunc(time.Second, func() { os.Exit(status) })
	stacks := make([]byte, 1<<20)
	fmt.Fprintf(os.Stderr, "fatal: %s\n\n%s\n", reason, stacks[:runtime.Stack(stacks, true)])
	os.Exit(status)
}
