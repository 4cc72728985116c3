package dev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
)

const (
	defaultPause   = 5 * time.Second
	defaultAbsence = time.Second
	// faultMemory is how long after a process is back a page may still ask what happened to it.
	faultMemory = time.Second
)

// action is a kind of fault.
type action string

const (
	kill, pause, drain action = "kill", "pause", "drain"
	// exited is the fault of a process that somebody ended from outside.
	exited action = "exit"
)

var (
	errDown    = errors.New("has not yet recovered from the last fault")
	errTooSoon = errors.New("somebody has just caused a fault: try again in a moment")
)

// supervisor breaks processes on request, and brings back every one that ends.
type supervisor struct {
	ctx context.Context
	out io.Writer

	mu     sync.Mutex
	faults map[string]*fault
	// inflicted is when the last fault was.
	inflicted time.Time
}

// fault is the last thing that happened to a process.
type fault struct {
	action action
	// absence is the time from an exit to the replacement, or 0 for the default.
	absence time.Duration
	// over is zero until the process is back.
	over time.Time
}

func supervise(c *cluster.Cluster, out io.Writer) *supervisor {
	s := &supervisor{ctx: c.Context(), out: out, faults: map[string]*fault{}}
	for _, p := range c.Local() {
		go s.keepRunning(p)
	}
	return s
}

func (s *supervisor) keepRunning(p *cluster.Process) {
	for {
		<-p.Exited()
		if s.ctx.Err() != nil {
			return
		}
		f := s.noteExit(p)
		time.Sleep(cmp.Or(f.absence, defaultAbsence))
		if err := p.Restart(s.ctx); err != nil {
			s.end(p, f, err)
			return
		}
		// Ready also returns for a process that has ended again.
		if err := p.Ready(s.ctx); !ended(p) {
			s.end(p, f, err)
		}
	}
}

func ended(p *cluster.Process) bool {
	select {
	case <-p.Exited():
		return true
	default:
		return false
	}
}

func (s *supervisor) noteExit(p *cluster.Process) *fault {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.faults[p.Name]; f == nil || !f.over.IsZero() || f.action == pause {
		s.faults[p.Name] = &fault{action: exited}
		s.tell("%s was ended from outside", p.Name)
	}
	return s.faults[p.Name]
}

// inflict starts a fault that lasts for length, or 0 for the default, unless the last was within spacing.
func (s *supervisor) inflict(p *cluster.Process, do action, length, spacing time.Duration) error {
	signal := map[action]func() error{kill: p.Kill, pause: p.Pause, drain: p.Drain}[do]
	if signal == nil {
		return fmt.Errorf("do: want kill, pause or drain, not %q", do)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.faults[p.Name]; f != nil && f.over.IsZero() {
		return fmt.Errorf("%s %w", p.Name, errDown)
	}
	if time.Since(s.inflicted) < spacing {
		return errTooSoon
	}
	if err := signal(); err != nil {
		return err
	}
	f := &fault{action: do, absence: length}
	s.faults[p.Name], s.inflicted = f, time.Now()
	s.tell("%s %s", do, p.Name)
	if do == pause {
		time.AfterFunc(cmp.Or(length, defaultPause), func() { s.end(p, f, p.Resume()) })
	}
	return nil
}

func (s *supervisor) end(p *cluster.Process, f *fault, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.faults[p.Name] != f || s.ctx.Err() != nil:
	case err != nil:
		s.tell("%s stays down: %v", p.Name, err)
	default:
		f.over = time.Now()
		s.tell("%s is back", p.Name)
	}
}

// state returns the processes that have yet to recover, and the faults that are recent.
func (s *supervisor) state() (down []string, recent map[string]action) {
	s.mu.Lock()
	defer s.mu.Unlock()
	down, recent = []string{}, map[string]action{}
	for _, name := range slices.Sorted(maps.Keys(s.faults)) {
		f := s.faults[name]
		if f.over.IsZero() {
			down = append(down, name)
		}
		if f.over.IsZero() || time.Since(f.over) < faultMemory {
			recent[name] = f.action
		}
	}
	return down, recent
}

func (s *supervisor) tell(format string, args ...any) {
	_, _ = fmt.Fprintln(s.out, time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}
