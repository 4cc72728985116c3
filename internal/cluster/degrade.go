package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"
)

const (
	// throttleSlice is how often a throttled process is given its share of the CPU.
	throttleSlice = 10 * time.Millisecond
	throttleCheck = 500 * time.Microsecond
)

// Throttle holds the process to a number of cores, which may be a fraction, until ctx
// ends. It stops the process whenever that has used up its share of the slices so far.
func (p *Process) Throttle(ctx context.Context, cores float64) error {
	pid, running := p.PID()
	if !running {
		return os.ErrProcessDone
	}
	allowed, err := cpuTime(pid)
	stopped, granted := false, time.Now().Add(-throttleSlice)
	for ; err == nil && ctx.Err() == nil; time.Sleep(throttleCheck) {
		var used time.Duration
		if used, err = cpuTime(pid); err != nil {
			return os.ErrProcessDone
		}
		if passed := time.Since(granted); passed >= throttleSlice {
			// Of what it did not use, it may keep one slice's worth.
			share := time.Duration(cores * float64(passed))
			allowed, granted = min(allowed, used+share)+share, granted.Add(passed)
		}
		switch over := used >= allowed; {
		case over && !stopped:
			stopped, err = true, p.Pause()
		case !over && stopped:
			stopped, err = false, p.Resume()
		}
	}
	return errors.Join(err, p.Resume())
}

// Stutter stops the process for a time at the start of every period, until ctx ends.
func (p *Process) Stutter(ctx context.Context, stop, period time.Duration) error {
	wait := func(until time.Time) {
		select {
		case <-time.After(time.Until(until)):
		case <-ctx.Done():
		}
	}
	for began := time.Now(); ctx.Err() == nil; began = began.Add(period) {
		if err := p.Pause(); err != nil {
			return err
		}
		wait(began.Add(stop))
		if err := p.Resume(); err != nil {
			return err
		}
		wait(began.Add(period))
	}
	return nil
}

// SlowDisk delays each of the process's syncs until ctx ends. It needs strace, which slows the other calls a little too.
func (p *Process) SlowDisk(ctx context.Context, delay time.Duration) error {
	pid, running := p.PID()
	if !running {
		return os.ErrProcessDone
	}
	const syncs = "fsync,fdatasync"
	tracer := p.cluster.CommandOf("strace", "--follow-forks", "--quiet=all", "--output=/dev/null", "--trace="+syncs,
		fmt.Sprintf("--inject=%s:delay_enter=%d", syncs, delay.Microseconds()), "--attach", strconv.Itoa(pid))
	if err := tracer.Start(); err != nil {
		return err
	}
	<-ctx.Done()
	_ = tracer.Process.Kill() // The kernel then lets the process go.
	err := tracer.Wait()
	if tracer.ProcessState.Exited() {
		return errors.Join(errors.New("strace ended by itself"), err)
	}
	return nil
}

// Meanwhile runs a fault that takes steady work, such as Stutter, and returns the function that ends it.
func Meanwhile(ctx context.Context, fault func(context.Context) error) (end func() error) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan error, 1)
	go func() { done <- fault(ctx) }()
	return func() error {
		cancel()
		return <-done
	}
}
