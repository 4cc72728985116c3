//go:build !portable

package poll

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	socketsPerPoll   = 128
	datagramsPerRead = 16
	mostSegments     = 32
	filesAhead       = 1 << 14
	// Patient sockets are read every 4, 8, 16 or 32 ms.
	leastPeriod, mostPeriod = 4, int(MaxReadDelay / time.Millisecond)
)

// Poller is a set of sockets. Poll and Socket.Close belong to one goroutine;
// the other methods may be called from any.
type Poller struct {
	origin time.Time
	epoll  int

	mu      sync.Mutex
	sockets map[int32]*Socket
	// delayed has the epoll sets of the sockets that may wait, or 0 for a set that is not in use. The set at
	// period+phase is read in each millisecond that leaves that phase as its remainder, which spreads the work.
	delayed [2 * mostPeriod]atomic.Int32
	// Streams are numbered downward from -1, so an event for one that is closed fits no other.
	streams    map[int32]*Stream
	lastStream int32

	millisecond  int // The last for which the patient sets were read.
	events       [socketsPerPoll]unix.EpollEvent
	ready        [socketsPerPoll]*Socket
	readyStreams [socketsPerPoll]*Stream
	messages     [datagramsPerRead]message
	places       [datagramsPerRead]place
}

// message is the kernel's struct mmsghdr.
type message struct {
	unix.Msghdr
	size uint32
}

// place is where the kernel puts one datagram. It adds the count of drops only once there are any.
type place struct {
	vector  unix.Iovec
	from    [unix.SizeofSockaddrInet6]byte
	control struct {
		_     unix.Cmsghdr
		stamp unix.Timespec
		_     unix.Cmsghdr
		drops uint32
	}
	data [MaxDatagram]byte
}

// Socket is unknown to Go's own poller, which would wake for each datagram.
type Socket struct {
	poller  *Poller
	epoll   int // The set that it is in.
	fd      int
	local   unix.Sockaddr
	ipv4    bool
	handle  Handler
	dropped atomic.Uint32
}

// New returns a poller whose times count from origin.
func New(origin time.Time) (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("epoll: %w", err)
	}
	// The kernel holds up every new socket while it enlarges the table of files, so have that done
	// now and not in a takeover. It fails only under a lower limit on open files.
	if high, err := unix.FcntlInt(uintptr(epoll), unix.F_DUPFD_CLOEXEC, filesAhead-1); err == nil {
		_ = unix.Close(high)
	}
	p := &Poller{origin: origin, epoll: epoll, sockets: map[int32]*Socket{}, streams: map[int32]*Stream{}}
	for i := range p.places {
		place := &p.places[i]
		place.vector.Base = &place.data[0]
		place.vector.SetLen(MaxDatagram)
		p.arm(i)
	}
	return p, nil
}

// Close releases the poller, but not its sockets.
func (p *Poller) Close() {
	_ = unix.Close(p.epoll)
	for i := range p.delayed {
		if epoll := p.delayed[i].Load(); epoll != 0 {
			_ = unix.Close(int(epoll))
		}
	}
}

// setFor returns the epoll set for a new socket.
func (p *Poller) setFor(readDelay time.Duration) (int, error) {
	period := mostPeriod
	for time.Duration(period)*time.Millisecond > readDelay {
		period /= 2
		if period < leastPeriod {
			return p.epoll, nil
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	set := &p.delayed[period+rand.N(period)]
	if set.Load() == 0 {
		epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return 0, fmt.Errorf("epoll: %w", err)
		}
		set.Store(int32(epoll))
	}
	return int(set.Load()), nil
}

func (p *Poller) arm(i int) {
	place, m := &p.places[i], &p.messages[i]
	m.Msghdr = unix.Msghdr{
		Name: &place.from[0], Namelen: unix.SizeofSockaddrInet6,
		Iov: &place.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&place.control)),
	}
	m.SetControllen(int(unsafe.Sizeof(place.control)))
	place.control.drops = 0
}

// Open makes a socket for an address. It takes no port until Bind. Its datagrams may be left unread
// for as long as its read delay, so that one system call and one visit to its owner's memory serve several.
func (p *Poller) Open(address netip.Addr, readDelay time.Duration, handle Handler) (*Socket, error) {
	epoll, err := p.setFor(readDelay)
	if err != nil {
		return nil, err
	}
	family, local := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Addr: address.As16()})
	if address.Is4() {
		family, local = unix.AF_INET, &unix.SockaddrInet4{Addr: address.As4()}
	}
	fd, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("opening a UDP socket: %w", err)
	}
	s := &Socket{poller: p, epoll: epoll, fd: fd, local: local, ipv4: address.Is4(), handle: handle}
	err = errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, readBuffer),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1),
		unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(fd)}),
	)
	if err != nil {
		_ = unix.Close(fd)
		return nil, fmt.Errorf("opening a UDP socket on %s: %w", address, err)
	}
	// Nobody knows its port before it sends, so no event can come ahead of this.
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sockets[int32(fd)] = s
	return s, nil
}

// Bind gives the socket a free port.
func (s *Socket) Bind() error {
	return os.NewSyscallError("binding a UDP socket", unix.Bind(s.fd, s.local))
}

// Poll hands on what has arrived at some of the sockets, and reports whether
// more may be waiting.
func (p *Poller) Poll() (more bool) {
	now := int(time.Since(p.origin) / time.Millisecond)
	p.millisecond = max(p.millisecond, now-mostPeriod)
	if p.millisecond < now {
		p.millisecond++
		for period := leastPeriod; period <= mostPeriod; period *= 2 {
			epoll := int(p.delayed[period+p.millisecond%period].Load())
			for waiting := epoll != 0; waiting; {
				waiting = p.poll(epoll)
			}
		}
	}
	return p.poll(p.epoll) || p.millisecond < now
}

// poll serves some of a set's sockets, and reports whether more may be waiting.
func (p *Poller) poll(epoll int) (more bool) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&p.events)), socketsPerPoll, 0, 0, 0)
	if errno != 0 || count == 0 {
		return false
	}
	p.mu.Lock()
	for i, event := range p.events[:count] {
		p.ready[i], p.readyStreams[i] = p.sockets[event.Fd], p.streams[event.Fd]
	}
	p.mu.Unlock()
	// The kernel stamps datagrams by the wall clock, which may be stepped.
	now := time.Now()
	wallOrigin := now.UnixNano() - int64(now.Sub(p.origin))
	for i, s := range p.ready[:count] {
		if stream := p.readyStreams[i]; stream != nil {
			stream.notify(p.events[i].Events)
		}
		for full := s != nil; full; {
			full = p.read(s, wallOrigin) == datagramsPerRead
		}
	}
	return count == socketsPerPoll
}

func (p *Poller) read(s *Socket, wallOrigin int64) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&p.messages)), datagramsPerRead, 0, 0, 0)
	if errno != 0 {
		return 0
	}
	for i := range int(count) {
		place := &p.places[i]
		if drops := place.control.drops; drops != 0 {
			s.dropped.Store(drops)
		}
		address := netip.AddrFrom4([4]byte(place.from[4:]))
		if !s.ipv4 {
			address = netip.AddrFrom16([16]byte(place.from[8:])).Unmap()
		}
		from := netip.AddrPortFrom(address, binary.BigEndian.Uint16(place.from[2:]))
		s.handle(place.data[:p.messages[i].size], from, time.Duration(place.control.stamp.Nano()-wallOrigin))
		p.arm(i)
	}
	return int(count)
}

// Send sends datagrams, or loses them. Neighbours of one size pass through the kernel as one, which splits them again
// before they reach a socket that has not asked for receive offload.
func (s *Socket) Send(datagrams [][]byte, to netip.AddrPort) {
	var name [unix.SizeofSockaddrInet6]byte
	binary.BigEndian.PutUint16(name[2:], to.Port())
	if to.Addr().Is4() {
		binary.NativeEndian.PutUint16(name[:], unix.AF_INET)
		*(*[4]byte)(name[4:]) = to.Addr().As4()
	} else {
		binary.NativeEndian.PutUint16(name[:], unix.AF_INET6)
		*(*[16]byte)(name[8:]) = to.Addr().As16()
	}
	var vectors [mostSegments]unix.Iovec
	var control struct {
		unix.Cmsghdr
		segmentSize uint16
	}
	control.Level, control.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	control.SetLen(unix.CmsgLen(2))
	for len(datagrams) > 0 {
		run := datagrams[:segments(datagrams)]
		for i, datagram := range run {
			vectors[i].Base = &datagram[0]
			vectors[i].SetLen(len(datagram))
		}
		m := unix.Msghdr{Name: &name[0], Namelen: uint32(len(name)), Iov: &vectors[0]}
		m.SetIovlen(len(run))
		if len(run) > 1 {
			control.segmentSize, m.Control = uint16(len(run[0])), (*byte)(unsafe.Pointer(&control))
			m.SetControllen(int(unsafe.Sizeof(control)))
		}
		_, _, _ = unix.RawSyscall(unix.SYS_SENDMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&m)), 0)
		datagrams = datagrams[len(run):]
	}
}

// segments counts the first datagrams that can be sent as one: all but the last must be as long as the first, and that no longer.
func segments(datagrams [][]byte) int {
	n, size := 1, len(datagrams[0])
	for n < min(len(datagrams), mostSegments) && len(datagrams[n-1]) == size && len(datagrams[n]) <= size {
		n++
	}
	return n
}

// Dropped is how many datagrams the socket had no room for.
func (s *Socket) Dropped() uint64 { return uint64(s.dropped.Load()) }

// Close must not be called during a Send, or from a Handler.
func (s *Socket) Close() {
	s.poller.mu.Lock()
	defer s.poller.mu.Unlock()
	delete(s.poller.sockets, int32(s.fd))
	// A child between fork and exec shares the socket, and would keep it in the set.
	_ = unix.EpollCtl(s.epoll, unix.EPOLL_CTL_DEL, s.fd, nil)
	_ = unix.Close(s.fd)
}
