package cluster

import (
	"context"
	"errors"
	"os"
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
