package ice

import (
	"encoding/binary"
	"slices"
	"time"
)

const (
	// StandbyTick is how often a Standby needs a Tick.
	StandbyTick = 100 * time.Millisecond
	// maxStandbys bounds a Standby to about 30 MB. It is several times the people that any worker can take.
	maxStandbys = 1 << 16
	// maxPerPerson keeps somebody who makes transport after transport from filling it.
	maxPerPerson = 8
	// checksPerTick spreads the checks of clients that came together.
	checksPerTick = 512
)

// Standby has the agents of transports whose clients check this worker, though it does not serve them.
type Standby struct {
	byID map[ID]*standing
	// bySeed finds the agent that an answer is for.
	bySeed map[uint64]*standing
	counts map[person]int
	// order is where Tick goes through them. It may still have some that were taken.
	order  []*standing
	random func() uint64
}

type standing struct {
	id ID
	// epoch is the latest whose credentials the client has used.
	epoch uint64
	due   time.Duration
	agent *Agent
}

// NewStandby returns an empty Standby.
func NewStandby(random func() uint64) *Standby {
	return &Standby{byID: map[ID]*standing{}, bySeed: map[uint64]*standing{}, counts: map[person]int{}, random: random}
}

// Len returns how many transports it stands by for.
func (s *Standby) Len() int { return len(s.byID) }

// Checked takes a verified check of a controlled client's.
func (s *Standby) Checked(m *Message, from Path, now time.Duration, send Send) {
	e := s.byID[m.ID]
	if e == nil {
		if len(s.byID) == maxStandbys || s.counts[m.ID.person()] == maxPerPerson {
			return
		}
		s.counts[m.ID.person()]++
		e = &standing{id: m.ID, agent: NewAgent(s.random())}
		s.byID[e.id], s.bySeed[e.agent.seed], s.order = e, e, append(s.order, e)
	}
	e.agent.Checked(m, from, now, send)
	e.epoch, e.due = max(e.epoch, m.Epoch), e.agent.Due()
}

// Answered takes an answer, and reports whether it is to a check of one of these agents.
func (s *Standby) Answered(m *Message, from Path, now time.Duration, send Send) bool {
	e := s.bySeed[binary.BigEndian.Uint64(m.TransactionID[:])]
	if e != nil {
		e.agent.Answered(m, from, now, send)
		e.due = e.agent.Due()
	}
	return e != nil
}

// Take gives a transport's agent to the owner of an epoch, or returns nil. An owner
// whose client knows of a later one has been replaced before it could start, and gets none.
func (s *Standby) Take(id ID, epoch uint64) *Agent {
	e := s.byID[id]
	if e == nil || e.epoch > epoch {
		return nil
	}
	defer s.forget(e)
	return e.agent
}

func (s *Standby) forget(e *standing) {
	delete(s.byID, e.id)
	delete(s.bySeed, e.agent.seed)
	if s.counts[e.id.person()]--; s.counts[e.id.person()] == 0 {
		delete(s.counts, e.id.person())
	}
	e.agent = nil
}

// Tick sends the checks that are due, and forgets the transports that no longer answer.
func (s *Standby) Tick(now time.Duration, send Send) {
	left := checksPerTick
	s.order = slices.DeleteFunc(s.order, func(e *standing) bool {
		if e.agent != nil && now >= e.due && left > 0 {
			left--
			e.agent.Tick(now, send)
			if e.due = e.agent.Due(); e.due == 0 {
				s.forget(e)
			}
		}
		return e.agent == nil
	})
}
