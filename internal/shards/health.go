package shards

import (
	"context"
	"errors"
	"time"
)

const (
	// freshFor is how long word from the store counts. It outlasts an election, and
	// is short enough to refuse within a second when the quorum is lost.
	freshFor = 750 * time.Millisecond
	// doubtAfter is when the leader's next heartbeat is overdue. From then on every
	// node is asked how the shard stands, at intervals of askEvery.
	doubtAfter = 450 * time.Millisecond
	askEvery   = 125 * time.Millisecond
)

// Health is what a process knows of a shard, from worst to best.
type Health int

// A shard has a quorum if it is Slow or Prompt.
const (
	// Unreachable means that no node is heard, or no leader has been yet. Others may hear them.
	Unreachable Health = iota
	// NoQuorum means that nodes are heard, and none of them has a leader.
	NoQuorum
	// Slow means that a node has a leader, whose commits are late to arrive here, or that this process has just woken from a stall.
	Slow
	// Prompt means that the leader has lately shown that it commits.
	Prompt
)

func (h Health) String() string { return [...]string{"unreachable", "no quorum", "slow", "prompt"}[h] }

// ErrUnavailable matches each of the errors below. A call that fails with it may
// still have taken effect.
var ErrUnavailable = errors.New("the store has no quorum, or cannot be reached")

// Why a shard is unavailable.
var (
	ErrUnreachable error = unavailable("the store cannot be reached")
	ErrNoQuorum    error = unavailable("the store has no quorum")
	ErrRefused     error = unavailable("the store refuses this process")
	ErrWrongShard  error = unavailable("the list of shards is changing")
)

type unavailable string

func (u unavailable) Error() string        { return string(u) }
func (u unavailable) Is(target error) bool { return target == ErrUnavailable }

// promptFor returns how much longer the shard stays Prompt if no heartbeat comes.
func (s *shard) promptFor() time.Duration {
	heard := time.Duration(s.heardLeader.Load())
	if heard == 0 {
		return 0
	}
	return max(heard+freshFor-s.set.uptime(), 0)
}

// untilDoubt returns how long it is until the leader's heartbeat is overdue, or at most 0 if it is.
func (s *shard) untilDoubt() time.Duration { return s.promptFor() - (freshFor - doubtAfter) }

// askWhileInDoubt has the nodes' word fresh by the time that the leader's lapses.
// While the leader is heard, the others need say nothing.
func (s *shard) askWhileInDoubt(ctx context.Context) {
	for wait, turn := doubtAfter, 0; ; {
		s.stalls.looked(s.set.uptime(), s.heard() >= Slow, wait)
		s.overdue.Reset(wait)
		select {
		case <-s.overdue.C:
		case <-ctx.Done():
			return
		}
		wait = s.untilDoubt()
		if wait > 0 {
			turn = 0
			continue
		}
		wait, turn = askEvery, turn+1
		for _, n := range s.roster.nodes() {
			// The leader may be late because it is busy, so it is asked only every other time.
			if conn := n.conn.Load(); conn != nil && (conn != s.leader.Load() || turn%2 == 0) {
				conn.Send(s.set.ask())
			}
		}
	}
}

func (s *shard) health() Health {
	heard := s.heard()
	if heard < Slow && s.stalls.excuses(s.set.uptime()) {
		return Slow
	}
	return heard
}

// heard goes only by what the nodes have lately said.
func (s *shard) heard() Health {
	if s.promptFor() > 0 {
		return Prompt
	}
	health := Unreachable
	for _, n := range s.roster.nodes() {
		switch conn := n.conn.Load(); {
		case conn == nil || conn.Quiet() >= freshFor:
		case !n.hasQuorum.Load():
			health = NoQuorum
		case s.leader.Load() == nil || s.set.layout.declines(s):
			return Unreachable
		default:
			return Slow
		}
	}
	return health
}

// outage returns why a call cannot be answered, or nil if it should wait.
func (s *shard) outage() error {
	if err := s.set.Refusal(); err != nil {
		return err
	}
	if s.heardLeader.Load() == 0 && s.set.uptime()-s.made < startupWait {
		return nil
	}
	switch health := s.health(); {
	case health >= Slow:
		return nil
	case health == NoQuorum:
		return ErrNoQuorum
	}
	return ErrUnreachable
}
