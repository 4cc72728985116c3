package actor

import (
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

const watchdogLooks = 10

// Watch ends the process if progress stays the same for too long, unless it is 0, which
// means idle. Nothing else can stop a goroutine that spins. It counts its own looks and
// not the clock's time, so a process that was paused is not taken to be stuck.
func Watch(what string, progress *atomic.Int64, patience time.Duration) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		var last int64
		for same := 0; same < watchdogLooks; same++ {
			select {
			case <-stopped:
				return
			case <-time.After(UntilNext(patience / watchdogLooks)):
			}
			if now := progress.Load(); now == 0 || now != last {
				last, same = now, -1
			}
		}
		exitStuck(fmt.Sprintf("%s has made no progress for %v", what, patience))
	}()
	return func() { close(stopped) }
}

// exitStuck ends the process as a panic would, even if nobody reads its standard error.
func exitStuck(reason string) {
	const status = 2
	time.AfterFunc(time.Second, func() { os.Exit(status) })
	stacks := make([]byte, 1<<20)
	fmt.Fprintf(os.Stderr, "fatal: %s\n\n%s\n", reason, stacks[:runtime.Stack(stacks, true)])
	os.Exit(status)
}
