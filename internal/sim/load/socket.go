package load

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/sim/load/poll"
	"github.com/lanternwork/lantern/internal/slice"
)

// socket is a participant's UDP socket, with the emulated network between it
// and the client.
type socket struct {
	p       *person
	udp     *poll.Socket
	receive client.Receiver

	// Both paths are nil on a perfect network. down belongs to the loop.
	down *path
	mu   sync.Mutex
	up   *path
}

// listen is the client's Listen.
func (p *person) listen(receive client.Receiver) (client.Socket, error) {
	s := &socket{p: p, receive: receive}
	if network := p.room.group.Network; network.Lossy() || network.Delay > 0 || network.Jitter > 0 {
		s.up = &path{network: network, random: rand.New(rand.NewPCG(p.seed, upStream))}
		s.down = &path{network: network, random: rand.New(rand.NewPCG(p.seed, downStream))}
	}
	var err error
	if s.udp, err = p.loop.poller.Open(p.room.g.address, s.arrive); err != nil {
		p.room.g.fail(err)
		return nil, err
	}
	p.socket.Store(s)
	if s.down != nil {
		p.loop.do(func() { p.loop.emulated = append(p.loop.emulated, s) })
	}
	return s, nil
}

func (s *socket) arrive(datagram []byte, from netip.AddrPort, at time.Duration) {
	g, l := s.p.room.g, s.p.loop
	l.waited = max(l.waited, l.polled-at)
	s.p.record.Reaches(datagram, at, &l.scratch)
	switch {
	case g.blocks(from):
	case s.down != nil:
		s.down.enter(datagram, from, at, s.down.network.DownlinkAt(at-g.record.Measured().From))
	default:
		s.deliver(datagram, from, at)
	}
}

func (s *socket) deliver(datagram []byte, from netip.AddrPort, at time.Duration) {
	s.p.arrival.Store(int64(at))
	s.receive(datagram, from)
	s.p.arrival.Store(0)
}

// Send implements client.Socket.
func (s *socket) Send(datagrams [][]byte, to netip.AddrPort) {
	g := s.p.room.g
	if g.blocks(to) {
		return
	}
	if s.up == nil {
		for _, datagram := range datagrams {
			s.udp.Send(datagram, to)
		}
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, datagram := range datagrams {
		s.up.enter(datagram, to, g.now(), 0)
	}
}

// advance lets out what has crossed the emulated network by now.
func (s *socket) advance(now time.Duration) {
	s.down.leave(now, s.deliver)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.up.leave(now, func(datagram []byte, to netip.AddrPort, _ time.Duration) { s.udp.Send(datagram, to) })
}

// Close implements client.Socket.
func (s *socket) Close() error {
	l := s.p.loop
	l.do(func() {
		l.emulated = slice.Without(l.emulated, s)
		s.udp.Close()
	})
	return nil
}
