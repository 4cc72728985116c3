package plane

import (
	"net/netip"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/udp"
)

// standby keeps ICE pairs with the clients of rooms that this worker may come to own.
// It has no keys. Any loop may use it.
type standby struct {
	mu    sync.Mutex
	pairs *ice.Standby
	due   time.Duration
}

func icePath(p udp.Path) ice.Path { return ice.Path{Remote: p.Remote, Local: p.Local} }
func udpPath(p ice.Path) udp.Path { return udp.Path{Remote: p.Remote, Local: p.Local} }

func (l *Loop) sendSTUN(to ice.Path, datagram []byte) {
	l.send(udpPath(to), append(l.buffer(), datagram...))
}

// StandBy says whether this worker is a room's standby, and where clients reach the owner of an epoch, if that is known.
func (p *Plane) StandBy(room string, is bool, epoch uint64, owner []string) {
	s := &p.standby
	s.mu.Lock()
	defer s.mu.Unlock()
	if is {
		s.pairs.Appoint(room)
		s.pairs.SetOwner(room, epoch, owner)
	} else {
		s.pairs.Dismiss(room, p.now())
	}
}

// AnnounceTakeover goes before the StandBy for an epoch whose claim followed a crash.
func (p *Plane) AnnounceTakeover(room string, epoch uint64) {
	s := &p.standby
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pairs.AnnounceTakeover(room, epoch, p.now())
}

func (s *standby) checked(l *Loop, m *ice.Message, from udp.Path) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.pairs.Len()
	s.pairs.Checked(m, icePath(from), l.now, l.sendSTUN)
	if s.pairs.Len() > before {
		l.plane.pace.expectMore(l.now) // A doze would be taken for the round trip.
	}
}

func (s *standby) answered(l *Loop, m *ice.Message, from udp.Path) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pairs.Answered(m, icePath(from), l.now, l.sendSTUN)
}

func (s *standby) owner(of *detour) []netip.AddrPort {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pairs.Owner(of.id, of.epoch, icePath(of.client))
}

func (s *standby) take(id ice.ID, epoch uint64) *ice.Agent {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pairs.Take(id, epoch)
}

func (s *standby) tick(l *Loop) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if l.now >= s.due {
		s.due = l.now + ice.StandbyTick
		s.pairs.Tick(l.now, l.sendSTUN)
		standbyTransports.Set(float64(s.pairs.Len()))
	}
}
