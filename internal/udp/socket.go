// Package udp is a UDP socket for a loop that polls it, and that receives and sends in batches.
//
// The descriptor is kept from Go's network poller, whose wake-up for each datagram costs more than
// forwarding it. On Linux a batch is one system call, and the datagrams queued for one destination
// cross the kernel's stack together. Elsewhere, or with the build tag "portable", each datagram is
// a system call.
package udp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
)

const (
	// MaxDatagram is the largest datagram that is sent or received. Larger arrivals are dropped.
	MaxDatagram = 1500
	// Batch is the most datagrams that Receive returns.
	Batch = 64

	queueLength = 512
	// kernelBuffer holds the input of a busy loop that is descheduled for some tens of
	// milliseconds. Linux caps it at net.core.rmem_max and wmem_max.
	kernelBuffer = 4 << 20
)

// Datagram is one received datagram.
type Datagram struct {
	Data []byte
	From netip.AddrPort // never an IPv4-mapped IPv6 address
	// To is the local address that it came to, on a socket that is bound to every address.
	To netip.Addr
	// Arrived is the Unix time in nanoseconds at which it came, after DateArrivals on Linux. Otherwise it is 0.
	Arrived int64
}

// Path returns the way back to the datagram's sender.
func (d *Datagram) Path() Path { return Path{d.From, d.To} }

// Path is the two ends of a flow. Without Local, the kernel picks the source by its routes.
type Path struct {
	Remote netip.AddrPort
	Local  netip.Addr
}

type outgoing struct {
	data []byte
	to   Path
}

// Socket is a bound UDP socket. One goroutine at a time may receive on it, another send, and a third count overflows.
type Socket struct {
	fd   int
	addr netip.AddrPort

	// One spare byte shows that a datagram was too large.
	input    [Batch][MaxDatagram + 1]byte
	received []Datagram

	output        []byte // the queued datagrams, end to end
	queue         []outgoing
	dropped       uint64
	keepsOversize bool
	// overflows is the kernel's count, as of the last TakeOverflows.
	overflows uint32

	calls calls
}

// Listen binds a socket. Port 0 picks a free one, and [::] serves IPv4 too.
func Listen(addr netip.AddrPort) (*Socket, error) { return bind(addr, net.ListenConfig{}) }

// ListenShared binds some sockets to one port, which nobody else may have. All can send. The first few,
// and on Linux all, are to be read: each of those receives all the datagrams of some senders.
func ListenShared(addr netip.AddrPort, count int) (sockets []*Socket, receiving int, err error) {
	// The first is bound alone, so that a port that is in use is refused, and not shared with a stranger.
	first, err := Listen(addr)
	if err != nil {
		return nil, 0, err
	}
	for sockets = append(sockets, first); len(sockets) < count; {
		another, err := first.share()
		if err != nil {
			for _, s := range sockets {
				_ = s.Close()
			}
			return nil, 0, err
		}
		sockets = append(sockets, another)
	}
	return sockets, min(count, maxReceiving), nil
}

func bind(addr netip.AddrPort, config net.ListenConfig) (*Socket, error) {
	if !addr.IsValid() {
		return nil, errors.New("listen udp: no IP address")
	}
	network := "udp"
	addr = unmap(addr)
	if addr.Addr().Is4() {
		network = "udp4"
	}
	conn, err := config.ListenPacket(context.Background(), network, addr.String())
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close() }()
	fd, err := detach(conn.(*net.UDPConn))
	if err != nil {
		return nil, fmt.Errorf("listen udp %v: %w", addr, err)
	}
	return newSocket(fd, unmap(conn.LocalAddr().(*net.UDPAddr).AddrPort()))
}

func newSocket(fd int, addr netip.AddrPort) (*Socket, error) {
	s := &Socket{
		fd:       fd,
		addr:     addr,
		received: make([]Datagram, 0, Batch),
		output:   make([]byte, 0, queueLength*MaxDatagram),
		queue:    make([]outgoing, 0, queueLength),
	}
	if s.unbound() {
		if err := s.reportLocalAddresses(); err != nil {
			return nil, errors.Join(fmt.Errorf("listen udp %v: %w", addr, err), s.Close())
		}
	}
	s.prepare()
	return s, nil
}

// detach returns a non-blocking copy of conn's descriptor that the network poller does not know.
func detach(conn *net.UDPConn) (fd int, err error) {
	raw, err := conn.SyscallConn()
	if err = errors.Join(err, conn.SetReadBuffer(kernelBuffer), conn.SetWriteBuffer(kernelBuffer)); err != nil {
		return 0, err
	}
	var dupErr error
	err = raw.Control(func(original uintptr) { fd, dupErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(err, dupErr)
}

func unmap(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}

// Addr returns the bound address.
func (s *Socket) Addr() netip.AddrPort { return s.addr }

// unbound reports that the socket serves every address of the machine.
func (s *Socket) unbound() bool { return s.addr.Addr().IsUnspecified() }

// Close releases the socket, without sending what is queued.
func (s *Socket) Close() error {
	fd := s.fd
	s.fd = -1 // the number may be reused at once
	return unix.Close(fd)
}

// Receive returns up to Batch waiting datagrams, and never blocks. They are the caller's to read
// and change until the next Receive or DiscardInput.
func (s *Socket) Receive() []Datagram {
	s.received = s.received[:0]
	s.receive()
	return s.received
}

// KeepOversize has Receive also return datagrams that are too large, cut to one byte more than MaxDatagram.
func (s *Socket) KeepOversize() { s.keepsOversize = true }

// accept adds the first size bytes of an input buffer to the batch.
func (s *Socket) accept(buffer, size int, from netip.AddrPort, to netip.Addr, arrived int64) {
	if size > 0 && (size <= MaxDatagram || s.keepsOversize) {
		s.received = append(s.received, Datagram{s.input[buffer][:size], unmap(from), to, arrived})
	}
}

// Buffer returns the empty buffer, with room for MaxDatagram bytes, in which to build the next
// datagram. It stays valid until the next Queue, Flush or DiscardOutput, and need not be used.
func (s *Socket) Buffer() []byte {
	used := len(s.output)
	return s.output[used : used : used+MaxDatagram]
}

// Queue adds a datagram to the output, and flushes if that is full. One built in Buffer is not
// copied. Datagrams for one destination leave in order.
func (s *Socket) Queue(to Path, datagram []byte) {
	to.Remote = unmap(to.Remote)
	if len(datagram) == 0 || len(datagram) > MaxDatagram || !to.Remote.IsValid() || to.Remote.Addr().Is6() && s.addr.Addr().Is4() {
		s.dropped++
		return
	}
	start := len(s.output)
	s.output = s.output[:start+len(datagram)]
	if &s.output[start] != &datagram[0] {
		copy(s.output[start:], datagram)
	}
	s.queue = append(s.queue, outgoing{s.output[start:], to})
	if len(s.queue) == queueLength {
		s.Flush()
	}
}

// Flush sends the output, and never blocks. What the kernel refuses is dropped, at no cost to the rest.
func (s *Socket) Flush() {
	if len(s.queue) > 0 {
		s.send()
		s.queue, s.output = s.queue[:0], s.output[:0]
	}
}

// TakeDropped returns how many queued datagrams could not be sent since the last call.
func (s *Socket) TakeDropped() (dropped uint64) {
	dropped, s.dropped = s.dropped, 0
	return dropped
}

// TakeOverflows returns how many arrivals the kernel has dropped since the last call,
// mostly for a full buffer. Only Linux tells.
func (s *Socket) TakeOverflows() uint32 {
	last := s.overflows
	s.overflows = s.kernelDrops()
	return s.overflows - last
}

// CheckBuffers says how to mend it if the system gave the socket smaller buffers than it asked for.
func (s *Socket) CheckBuffers() error {
	for _, option := range []int{unix.SO_RCVBUF, unix.SO_SNDBUF} {
		if size, err := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, option); err == nil && size < kernelBuffer {
			return fmt.Errorf("a buffer has %d bytes: raise net.core.rmem_max and net.core.wmem_max to %d", size, kernelBuffer)
		}
	}
	return nil
}

// DiscardOutput drops what has been queued and not sent.
func (s *Socket) DiscardOutput() { s.queue, s.output = s.queue[:0], s.output[:0] }

// DiscardInput drops the input that waits in the kernel.
func (s *Socket) DiscardInput() {
	// The kernel doubles the buffer and charges over 256 bytes for any datagram. The bound
	// keeps a flood from holding the loop here.
	for range 2 * kernelBuffer / 256 / Batch {
		s.received = s.received[:0]
		if s.receive() < Batch {
			return
		}
	}
}
