package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A burst lasts from shortestBurst to longestBurst, and the rest after it is four times as long on average.
	shortestBurst, longestBurst = 60 * time.Millisecond, 180 * time.Millisecond
	// noisePriority outranks the controls of package standstill, as a hypervisor does.
	noisePriority = 50
)

// makeNoise takes a fifth of some cores until this process ends. Its bursts strike all of them at once, so no thread can step aside.
func makeNoise(cores []int) error {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + len(cores)) // A burst must not wait for the queue's own goroutines.
	began, seed := time.Now(), rand.Uint64()
	for _, core := range cores {
		seized := make(chan error)
		go func() {
			err := seize(core)
			seized <- err
			if err == nil {
				burst(began, rand.New(rand.NewPCG(seed, 0)))
			}
		}()
		if err := <-seized; err != nil {
			return fmt.Errorf("noise needs real-time priority on core %d: %w", core, err)
		}
	}
	return nil
}

// seize gives the calling goroutine a real-time thread on one core.
func seize(core int) error {
	runtime.LockOSThread()
	var only unix.CPUSet
	only.Set(core)
	return errors.Join(unix.SchedSetaffinity(0, &only), unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: noisePriority}, 0))
}

func burst(at time.Time, random *rand.Rand) {
	draw := func() time.Duration {
		return shortestBurst + time.Duration(random.Int64N(int64(longestBurst-shortestBurst)))
	}
	for {
		at = at.Add(4 * draw())
		for wait := time.Until(at); wait > 0; wait = time.Until(at) {
			rest := unix.NsecToTimespec(wait.Nanoseconds())
			_ = unix.Nanosleep(&rest, nil) // Go's timers would need another thread to wake this one. A signal only ends it early.
		}
		at = at.Add(draw())
		for time.Now().Before(at) { // Spinning is the job.
		}
	}
}
