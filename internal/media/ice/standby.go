package ice

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"time"
)

const (
	// StandbyTick is how often a Standby needs a Tick.
	StandbyTick = 100 * time.Millisecond
	// maxStandbys bounds a Standby to about 40 MB. It is several times the people that any worker can take.
	maxStandbys = 1 << 16
	// maxPerPerson keeps somebody who makes transport after transport from filling it.
	maxPerPerson = 8
	// dismissalGrace keeps a room's pairs until a takeover has had the time to take them.
	dismissalGrace = 10 * time.Second
	// lateAnswer is how long a transport that has never answered is remembered, after its last check was given up.
	lateAnswer = 10 * time.Second
	// checksPerTick spreads the checks of clients that came together.
	checksPerTick = 512
	// announceAfter is how long a successor has to move the clients, before the other standbys say that there is one.
	announceAfter = 500 * time.Millisecond
)

// Standby has an agent for each client that has checked this worker, in the rooms that it stands by for.
type Standby struct {
	// rooms has the time until which it does, and dismissed those for which that is not for ever, soonest first.
	rooms     map[roomID]time.Duration
	dismissed []roomID
	owners    map[roomID]owner
	// takeovers have yet to be announced, soonest first.
	takeovers []takeover

	byID map[ID]*keptPair
	// bySeed finds the agent that an answer is for.
	bySeed map[uint64]*keptPair
	counts map[personID]int
	// order is where Tick goes through them. It may still have some that were taken.
	order  []*keptPair
	random func() uint64
}

// owner is where clients reach a room under an epoch.
type owner struct {
	epoch     uint64
	addresses []netip.AddrPort
}

type takeover struct {
	room  roomID
	epoch uint64
	due   time.Duration
}

type keptPair struct {
	id ID
	// epoch is the latest whose credentials the client has used.
	epoch uint64
	due   time.Duration
	agent *Agent
}

// NewStandby returns an empty Standby.
func NewStandby(random func() uint64) *Standby {
	return &Standby{
		rooms: map[roomID]time.Duration{}, owners: map[roomID]owner{},
		byID: map[ID]*keptPair{}, bySeed: map[uint64]*keptPair{}, counts: map[personID]int{}, random: random,
	}
}

// Appoint has it stand by for a room.
func (s *Standby) Appoint(room string) { s.rooms[hashRoom(room)] = forever }

// AnnounceTakeover has a room's pairs checked soon, unless SetOwner has named the epoch already. A client whom
// the successor could not move, and whose gateway is silent too, can then tell that from a stall of its own network.
func (s *Standby) AnnounceTakeover(room string, epoch uint64, now time.Duration) {
	if id := hashRoom(room); s.owners[id].epoch != 0 && s.owners[id].epoch < epoch {
		s.takeovers = append(s.takeovers, takeover{id, epoch, now + announceAfter})
	}
}

// announceTakeovers makes the checks due that are to tell of one.
func (s *Standby) announceTakeovers(now time.Duration) {
	epochs := map[roomID]uint64{}
	for ; len(s.takeovers) > 0 && now >= s.takeovers[0].due; s.takeovers = s.takeovers[1:] {
		epochs[s.takeovers[0].room] = s.takeovers[0].epoch
	}
	if len(epochs) == 0 {
		return
	}
	for _, e := range s.order {
		// A client that has used an epoch's credentials knows of it.
		if epoch := epochs[e.id.room()]; epoch > e.epoch && e.agent != nil && e.agent.Due() != 0 {
			e.agent.announceTakeover(epoch, now)
			e.due = e.agent.Due()
		}
	}
}

// SetOwner follows Appoint. A new leader of the store may not know the addresses yet, and then those of the same epoch are kept.
func (s *Standby) SetOwner(room string, epoch uint64, addresses []string) {
	if id := hashRoom(room); len(addresses) > 0 || s.owners[id].epoch != epoch {
		s.owners[id] = owner{epoch, ParseAddresses(addresses)}
	}
}

// Owner returns the addresses of an epoch's owner, but only for a path on which the transport has answered a check.
func (s *Standby) Owner(id ID, epoch uint64, from Path) []netip.AddrPort {
	e, o := s.byID[id], s.owners[id.room()]
	if e == nil || o.epoch != epoch {
		return nil
	}
	if p := e.agent.find(from); p == nil || !p.valid {
		return nil
	}
	return o.addresses
}

// ParseAddresses leaves out what is not one.
func ParseAddresses(addresses []string) (parsed []netip.AddrPort) {
	for _, address := range addresses {
		if a, err := netip.ParseAddrPort(address); err == nil {
			parsed = append(parsed, netip.AddrPortFrom(a.Addr().Unmap(), a.Port()))
		}
	}
	return parsed
}

const forever = time.Duration(math.MaxInt64)

// Dismiss undoes any Appoint. Clients cannot be relied on for that, since Chromium answers whoever has its password.
func (s *Standby) Dismiss(room string, now time.Duration) {
	if id := hashRoom(room); s.rooms[id] == forever {
		s.rooms[id], s.dismissed = now+dismissalGrace, append(s.dismissed, id)
	}
}

// Len returns how many transports it stands by for.
func (s *Standby) Len() int { return len(s.byID) }

// Checked takes a verified check of a controlled client's.
func (s *Standby) Checked(m *Message, from Path, now time.Duration, send Send) {
	if now >= s.rooms[m.ID.room()] {
		return
	}
	e := s.byID[m.ID]
	if e == nil {
		if len(s.byID) == maxStandbys || s.counts[m.ID.person()] == maxPerPerson {
			return
		}
		s.counts[m.ID.person()]++
		e = &keptPair{id: m.ID, agent: NewAgent(s.random())}
		s.byID[e.id], s.bySeed[e.agent.seed], s.order = e, e, append(s.order, e)
	}
	e.agent.Checked(m, from, now, send)
	e.epoch, e.due = max(e.epoch, m.Epoch), e.agent.Due()
}

// Answered takes an answer, and reports whether it is to a check of one of these agents.
func (s *Standby) Answered(m *Message, from Path, now time.Duration, send Send) bool {
	e := s.bySeed[binary.BigEndian.Uint64(m.TransactionID[:])]
	if e != nil {
		e.agent.Answered(m, from, true, now, send)
		e.due = e.agent.Due()
	}
	return e != nil
}

// Take gives a transport's agent to the owner of an epoch, or returns nil. An owner
// whose client knows of a later one has been replaced before it could start, and gets none.
func (s *Standby) Take(id ID, epoch uint64) *Agent {
	e := s.byID[id]
	if e == nil || e.epoch > epoch || e.agent.Due() == 0 {
		return nil
	}
	defer s.forget(e)
	return e.agent
}

func (s *Standby) forget(e *keptPair) {
	delete(s.byID, e.id)
	delete(s.bySeed, e.agent.seed)
	s.counts[e.id.person()]--
	if s.counts[e.id.person()] == 0 {
		delete(s.counts, e.id.person())
	}
	e.agent = nil
}

// Tick sends the checks that are due. It forgets the transports that no longer answer, and those of dismissed rooms.
func (s *Standby) Tick(now time.Duration, send Send) {
	for ; len(s.dismissed) > 0; s.dismissed = s.dismissed[1:] {
		if until := s.rooms[s.dismissed[0]]; now >= until {
			delete(s.rooms, s.dismissed[0])
			delete(s.owners, s.dismissed[0])
		} else if until != forever {
			break
		}
	}
	s.announceTakeovers(now)
	left := checksPerTick
	s.order = slices.DeleteFunc(s.order, func(e *keptPair) bool {
		if e.agent == nil || now < e.due || left == 0 {
			return e.agent == nil
		}
		left, e.due = left-1, 0
		if now < s.rooms[e.id.room()] && e.agent.Due() != 0 {
			e.agent.Tick(now, send)
			e.due = e.agent.Due()
			if _, hasAnswered := e.agent.Path(); e.due == 0 && !hasAnswered {
				e.due = now + lateAnswer
			}
		}
		if e.due == 0 {
			s.forget(e)
		}
		return e.agent == nil
	})
}
