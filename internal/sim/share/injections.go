package share

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/load"
	"github.com/lanternwork/lantern/internal/sim/scenario"
)

// Injection is a fault of the scenario, by its index, falling on one process.
type Injection struct {
	Fault  int
	Target string
}

// Order asks for an injection.
type Order struct {
	Injection
	// Together names all who are cut off with the target, itself included.
	Together []string
	// Rooms are those that an isolation from some of a worker's clients chose.
	Rooms []string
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
	// undo ends a fault that needs no restart.
	undo func() error
}

func (c *course) reach(at time.Duration) {
	c.at[c.next] = at
	close(c.reached[c.next])
	c.next++
}

// Inject applies a fault to the process that was chosen for it, and returns its
// name: an add has none beforehand. The rest of the fault follows by itself.
// Every share must get the order if IsForAll says so, and otherwise the process's own.
func (s *Share) Inject(order Order, name *string) error {
	injection := order.Injection
	if injection.Fault < 0 || injection.Fault >= len(s.cfg.Scenario.Faults) {
		return fmt.Errorf("the scenario has no fault %d", injection.Fault)
	}
	fault := s.cfg.Scenario.Faults[injection.Fault]
	c := &course{struck: s.now()}
	p, err := s.inject(fault, order, c)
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

// IsForAll reports whether a fault acts on every host, and not only on its target's.
func IsForAll(do scenario.Action) bool {
	return do == scenario.Add || do == scenario.Isolate || do == scenario.Congest
}

func (s *Share) inject(fault scenario.Fault, order Order, c *course) (p *cluster.Process, err error) {
	if fault.Do == scenario.Add {
		c.undo = func() error { return nil }
		return s.cluster.Add(fault.Target.Role)
	}
	var hit []*cluster.Process
	for _, name := range slices.Concat([]string{order.Target}, order.Together) {
		p := s.cluster.Process(name)
		if p == nil || !slices.ContainsFunc(fault.Targets(), func(t scenario.Target) bool { return t.ProcessRole() == p.Role }) {
			return nil, fmt.Errorf("%q is no %s", name, fault.Target.Role)
		}
		hit = append(hit, p)
	}
	p = hit[0]
	switch {
	case fault.Do == scenario.Kill:
		s.overtakeDrains(p.Name)
		if fault.PowerCut {
			return p, p.CutPower()
		}
		return p, p.Kill()
	case fault.Do.Planned():
		return p, p.Drain()
	case fault.Do == scenario.Pause:
		c.undo, err = p.Resume, p.Pause()
	case fault.Do == scenario.Throttle:
		cores := fault.To * s.coresUsed(order.Fault, p)
		c.undo = cluster.Meanwhile(s.playing, func(ctx context.Context) error { return p.Throttle(ctx, cores) })
	case fault.Do == scenario.Stutter:
		c.undo = cluster.Meanwhile(s.playing, func(ctx context.Context) error { return p.Stutter(ctx, fault.Stop, fault.Period) })
	case fault.Do == scenario.Steal:
		// Each process has bursts of its own, as on a machine of its own.
		random := rand.New(rand.NewPCG(s.cfg.Scenario.Seed+uint64(order.Fault), uint64(crc32.ChecksumIEEE([]byte(p.Name)))))
		c.undo = cluster.Meanwhile(s.playing, func(ctx context.Context) error { return steal(ctx, p, fault.Stolen, random) })
	case fault.Do == scenario.Congest:
		c.undo = func() error { return s.pool.Congest(s.ctx, load.Congestion{Media: p.Media}) }
		err = s.pool.Congest(s.ctx, load.Congestion{Media: p.Media, Share: fault.To})
	case fault.From == scenario.FromClients:
		block := load.Block{Media: p.Media, AllRooms: fault.Rooms == 0, Rooms: order.Rooms}
		c.undo, err = func() error { return s.pool.Unblock(s.ctx, block) }, s.pool.Block(s.ctx, block)
	case len(order.Together) > 0:
		c.undo, err = func() error { p.Heal(); return nil }, s.cluster.IsolateTogether(hit[1:]...)
	default:
		c.undo, err = func() error { p.Heal(); return nil }, p.Isolate(fault.From)
	}
	return p, err
}

// steal stops a process in bursts until ctx ends, as a hypervisor does that gives its cores to others.
func steal(ctx context.Context, p *cluster.Process, stolen scenario.Bursts, random *rand.Rand) error {
	for {
		wait, lasts := stolen.Draw(random)
		if !Sleep(ctx, wait) {
			return nil
		}
		if err := p.Pause(); err != nil {
			return err
		}
		Sleep(ctx, lasts)
		if err := p.Resume(); err != nil {
			return err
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
	if err := s.restore(fault, p, c); err != nil || s.playing.Err() != nil {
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

func (s *Share) restore(fault scenario.Fault, p *cluster.Process, c *course) error {
	if c.undo != nil {
		if err := c.undo(); !errors.Is(err, os.ErrProcessDone) {
			return err
		}
		return nil
	}
	if fault.Binary != "" {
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
		return fmt.Errorf("no injection has the milestone %v", m)
	}
	<-c.reached[m.Stage]
	*at = c.at[m.Stage]
	return nil
}
