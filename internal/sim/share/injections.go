package share

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/cluster"
	"github.com/lanternwork/lantern/internal/sim/scenario"
)

// Injection is a fault of the scenario, by its index, falling on one process.
type Injection struct {
	Fault  int
	Target string
}

// Stage is a point in the course of an injection.
type Stage int

// The stages, in order. Gone is just after the process stopped serving, and
// Returning just before the step that brings it back.
const (
	Gone Stage = iota
	Returning
	Ready
	stages
)

// course records when an injection reached each stage.
type course struct {
	struck  time.Duration
	reached [stages]chan struct{}
	at      [stages]time.Duration
	next    Stage
	// overtaken is set on a drain whose process was killed. The share's lock guards it.
	overtaken bool
}

func (c *course) reach(at time.Duration) {
	c.at[c.next] = at
	close(c.reached[c.next])
	c.next++
}

// Inject applies a fault to the process that was chosen for it, and returns its
// name: an add has none beforehand. The rest of the fault follows by itself.
// Adds and isolations concern every share, and other faults the process's own.
func (s *Share) Inject(injection Injection, name *string) error {
	if injection.Fault < 0 || injection.Fault >= len(s.cfg.Scenario.Faults) {
		return fmt.Errorf("the scenario has no fault %d", injection.Fault)
	}
	fault := s.cfg.Scenario.Faults[injection.Fault]
	c := &course{struck: s.now()}
	p, err := s.inject(fault, injection.Target)
	// A drain may finish just as the next fault chooses its process.
	if err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	injection.Target, *name = p.Name, p.Name
	for i := range c.reached {
		c.reached[i] = make(chan struct{})
	}
	s.mu.Lock()
	s.injections[injection] = c
	s.mu.Unlock()
	go func() {
		if err := s.follow(fault, p, c); err != nil && s.playing.Err() == nil {
			s.cancel(fmt.Errorf("after the %s of %s: %w", fault.Do, p.Name, err))
		}
		for c.next < stages {
			c.reach(check.Never)
		}
	}()
	return nil
}

func (s *Share) inject(fault scenario.Fault, target string) (*cluster.Process, error) {
	if fault.Do == scenario.Add {
		return s.cluster.Add(fault.Target.Role)
	}
	p := s.cluster.Process(target)
	if p == nil || p.Role != fault.Target.Role.Process() {
		return nil, fmt.Errorf("%q is no %s", target, fault.Target.Role)
	}
	switch {
	case fault.Do == scenario.Kill:
		s.overtakeDrains(target)
		return p, p.Kill()
	case fault.Do == scenario.Pause:
		return p, p.Pause()
	case fault.Do.Planned():
		return p, p.Drain()
	case fault.From == scenario.FromClients:
		return p, s.pool.Block(s.ctx, p.Media, true)
	default:
		return p, p.Isolate(fault.From)
	}
}

// prepareIsolations has the links traced a little before each isolation.
func (s *Share) prepareIsolations() {
	const ahead = 2 * time.Second
	for _, fault := range s.cfg.Scenario.Faults {
		if fault.Do == scenario.Isolate && fault.From != scenario.FromClients {
			go func() {
				if Sleep(s.playing, fault.At-ahead-s.now()) {
					_ = s.cluster.TraceLinks() // The isolation itself would fail likewise.
				}
			}()
		}
	}
}

// overtakeDrains leaves it to a kill whether a draining process restarts.
func (s *Share) overtakeDrains(target string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for injection, c := range s.injections {
		if injection.Target == target && s.cfg.Scenario.Faults[injection.Fault].Do.Planned() {
			c.overtaken = true
		}
	}
}

// follow takes an injection through its stages, as far as it goes.
func (s *Share) follow(fault scenario.Fault, p *cluster.Process, c *course) error {
	if (fault.Do == scenario.Kill || fault.Do.Planned()) && !s.exits(p, c) {
		return nil
	}
	c.reach(s.now())

	absence := max(c.struck+fault.For-s.now(), fault.RestartAfter)
	if !fault.Restart && (fault.Do == scenario.Kill || fault.Do == scenario.Drain) {
		absence, fault.Disk = check.Never, scenario.Kept
	}
	// A store node comes back once the record is closed, if not before.
	if !Sleep(s.playing, absence) && p.Role != cluster.Store {
		return nil
	}
	if err := prepareDisk(p, fault.Disk); err != nil {
		return err
	}
	returning := s.now()
	if err := s.restore(fault, p); err != nil || s.playing.Err() != nil {
		return err
	}
	c.reach(returning)

	if p.Local {
		if err := p.Ready(s.playing); err != nil {
			return err
		}
	}
	c.reach(s.now())
	return nil
}

// exits waits for the exit that an injection asked for, and reports whether that injection brought it about.
func (s *Share) exits(p *cluster.Process, c *course) bool {
	select {
	case <-p.Exited():
	case <-s.playing.Done():
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return !c.overtaken
}

func prepareDisk(p *cluster.Process, disk scenario.Disk) error {
	switch disk {
	case scenario.Empty:
		return p.EmptyDisk()
	case scenario.Old:
		return p.RollBackDisk()
	default:
		return nil
	}
}

func (s *Share) restore(fault scenario.Fault, p *cluster.Process) error {
	switch {
	case fault.Do == scenario.Add:
		return nil
	case fault.Do == scenario.Pause:
		if err := p.Resume(); !errors.Is(err, os.ErrProcessDone) {
			return err
		}
		return nil
	case fault.From == scenario.FromClients:
		return s.pool.Block(s.ctx, p.Media, false)
	case fault.Do == scenario.Isolate:
		p.Heal()
		return nil
	case fault.Binary != "":
		p.SetBinary(fault.Binary)
	}
	return p.Restart(s.ctx)
}

func (s *Share) now() time.Duration { return time.Since(s.start) }

// Milestone names a stage of an injection.
type Milestone struct {
	Injection Injection
	Stage     Stage
}

// Await returns when an injection reaches a stage, with the measured time at which it
// did. That is check.Never if it has not by the time of Audit.
func (s *Share) Await(m Milestone, at *time.Duration) error {
	s.mu.Lock()
	c := s.injections[m.Injection]
	s.mu.Unlock()
	if c == nil || m.Stage < Gone || m.Stage > Ready {
		return fmt.Errorf("no blow has the milestone %v", m)
	}
	<-c.reached[m.Stage]
	*at = c.at[m.Stage]
	return nil
}
