//go:build !linux || portable

package poll

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
)

const (
	backlog          = 1 << 14
	datagramsPerPoll = 256
)

// Poller is a set of sockets. Poll and Socket.Close belong to one goroutine;
// the other methods may be called from any.
type Poller struct {
	origin   time.Time
	arrivals chan arrival
	readable chan func()
}

type arrival struct {
	socket   *Socket
	datagram []byte
	from     netip.AddrPort
	at       time.Duration
}

// Socket has a goroutine that queues its datagrams for the poller.
type Socket struct {
	conn    *net.UDPConn
	handle  Handler
	dropped atomic.Uint64
}

// New returns a poller whose times count from origin.
func New(origin time.Time) (*Poller, error) {
	return &Poller{origin, make(chan arrival, backlog), make(chan func(), backlog)}, nil
}

// Close releases the poller, but not its sockets.
func (p *Poller) Close() {}

// Open binds a socket to a free port of an address. It is read at once, whatever its read delay.
func (p *Poller) Open(address netip.Addr, _ time.Duration, handle Handler) (*Socket, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
	if err != nil {
		return nil, err
	}
	_ = conn.SetReadBuffer(readBuffer) // The system may grant less.
	s := &Socket{conn: conn, handle: handle}
	go p.read(s)
	return s, nil
}

// Bind does nothing, as Open has done it.
func (s *Socket) Bind() error { return nil }

func (p *Poller) read(s *Socket) {
	buffer := make([]byte, MaxDatagram)
	for {
		n, from, err := s.conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		select {
		case p.arrivals <- arrival{s, slices.Clone(buffer[:n]), netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), time.Since(p.origin)}:
		default:
			s.dropped.Add(1)
		}
	}
}

// Poll hands on what has arrived at some of the sockets, and reports whether
// more may be waiting.
func (p *Poller) Poll() (more bool) {
	for range min(len(p.arrivals), datagramsPerPoll) {
		a := <-p.arrivals
		a.socket.handle(a.datagram, a.from, a.at)
	}
	for range len(p.readable) {
		(<-p.readable)()
	}
	return len(p.arrivals) > 0
}

// Send sends datagrams, or loses them.
func (s *Socket) Send(datagrams [][]byte, to netip.AddrPort) {
	for _, datagram := range datagrams {
		_, _ = s.conn.WriteToUDPAddrPort(datagram, to)
	}
}

// Dropped is how many datagrams the socket had no room for.
func (s *Socket) Dropped() uint64 { return s.dropped.Load() }

// Close must not be called during a Send, or from a Handler.
func (s *Socket) Close() { _ = s.conn.Close() }
