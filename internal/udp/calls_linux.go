//go:build !portable

package udp

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// message is the kernel's struct mmsghdr.
type message struct {
	unix.Msghdr
	// size is the kernel's count of the bytes that it moved. Until a message is sent, it is the size of its first datagram.
	size uint32
}

// sockaddr holds a struct sockaddr_in or sockaddr_in6.
type sockaddr [unix.SizeofSockaddrInet6]byte

// segmentSize is the UDP_SEGMENT control message.
type segmentSize struct {
	unix.Cmsghdr
	size uint16
}

// control is a message's control messages. Either may be left out.
type control struct {
	segment segmentSize
	source  pktinfo
}

// notes are an arrival's control messages. The socket may ask for either.
type notes struct {
	_       unix.Cmsghdr
	arrived unix.Timespec
	local   pktinfo
}

// calls holds the arguments of the system calls. They are raw calls, which spare the scheduler's
// bookkeeping but cannot be preempted, so each covers about Batch datagrams at most.
type calls struct {
	in      [Batch]message
	inData  [Batch]unix.Iovec
	sources [Batch]sockaddr
	notes   [Batch]notes

	gsoBatches   gsoBatches
	out          [Batch]message
	outData      [Batch + maxSegments]unix.Iovec
	destinations [Batch]sockaddr
	controls     [Batch]control
	fragmenting  bool
	gso          gsoSwitch
}

func (s *Socket) prepare() {
	c := &s.calls
	// The kernel writes back only the lengths of the address and the pktinfo, which never change.
	for i := range c.in {
		c.inData[i] = iovec(s.input[i][:])
		c.in[i].Msghdr = unix.Msghdr{Name: &c.sources[i][0], Namelen: unix.SizeofSockaddrInet6, Iov: &c.inData[i], Iovlen: 1}
		if local := c.notes[i].local.bytes(); s.unbound() {
			c.in[i].Control = &local[0]
			c.in[i].SetControllen(len(local))
		}
	}
	s.fragment(false)
}

// DateArrivals has the kernel note when each datagram came.
func (s *Socket) DateArrivals() error {
	if err := unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1); err != nil {
		return err
	}
	for i := range s.calls.in {
		m, n := &s.calls.in[i], &s.calls.notes[i]
		m.Control = (*byte)(unsafe.Pointer(n))
		m.SetControllen(int(m.Controllen) + int(unsafe.Offsetof(n.local)))
	}
	return nil
}

func (s *Socket) call(trap uintptr, messages []message) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(trap, uintptr(s.fd), uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)), unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

// receive fills the batch, and returns how many datagrams it took from the kernel.
func (s *Socket) receive() int {
	c := &s.calls
	n, _ := s.call(unix.SYS_RECVMMSG, c.in[:])
	for i := range n {
		s.accept(i, int(c.in[i].size), c.sources[i].get(), c.notes[i].local.get(), c.notes[i].arrived.Nano())
	}
	return n
}

func (s *Socket) send() {
	c := &s.calls
	messages, vectors, datagrams := 0, 0, 0
	defer c.gso.settle()
	for _, t := range c.gsoBatches.form(s.queue, c.gso.limit()) {
		first, m, data := s.queue[t.first], &c.out[messages], s.appendVectors(c.outData[vectors:vectors], t)
		m.Msghdr = unix.Msghdr{
			Name:    &c.destinations[messages][0],
			Namelen: c.destinations[messages].set(first.to.Remote, s.addr.Addr().Is4()),
			Iov:     &data[0],
		}
		m.SetIovlen(len(data))
		m.size = uint32(len(first.data))
		control := &c.controls[messages]
		sourceSize := control.source.set(first.to.Local)
		if t.count > 1 {
			c.gso.tried++
			control.segment = segmentSize{unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}, uint16(len(first.data))}
			control.segment.SetLen(unix.CmsgLen(2))
			m.Control = (*byte)(unsafe.Pointer(control))
			m.SetControllen(unix.CmsgSpace(2) + sourceSize)
		} else if sourceSize > 0 {
			m.Control = &control.source.bytes()[0]
			m.SetControllen(sourceSize)
		}
		vectors, datagrams = vectors+len(data), datagrams+int(t.count)
		messages++
		if datagrams >= Batch {
			s.sendAll(c.out[:messages])
			messages, vectors, datagrams = 0, 0, 0
		}
	}
	s.sendAll(c.out[:messages])
}

// appendVectors adds a batch's datagrams. Neighbours in the queue share an iovec, since the kernel checks and copies each by itself.
func (s *Socket) appendVectors(vectors []unix.Iovec, t gsoBatch) []unix.Iovec {
	run := s.queue[t.first].data
	for place := t.first; place != t.last; {
		next := s.calls.gsoBatches.next[place]
		if data := s.queue[next].data; next == place+1 {
			run = run[:len(run)+len(data)]
		} else {
			vectors, run = append(vectors, iovec(run)), data
		}
		place = next
	}
	return append(vectors, iovec(run))
}

// datagrams cuts a message that has not been sent into its datagrams.
func (m *message) datagrams() (all []unix.Iovec) {
	for _, v := range unsafe.Slice(m.Iov, m.Iovlen) {
		for data := range slices.Chunk(unsafe.Slice(v.Base, v.Len), int(m.size)) {
			all = append(all, iovec(data))
		}
	}
	return all
}

// sendAll steps over each message that the kernel refuses, since sendmmsg stops there.
func (s *Socket) sendAll(messages []message) {
	for len(messages) > 0 {
		n, errno := s.call(unix.SYS_SENDMMSG, messages)
		if errno != 0 {
			s.refused(messages[:1], errno)
			n = 1
		}
		messages = messages[n:]
	}
}

// refused drops one message. It gets a second chance, as single datagrams that may be fragmented,
// if its route cannot segment (EIO) or has a smaller MTU.
func (s *Socket) refused(one []message, errno unix.Errno) {
	m := &one[0]
	datagrams := m.datagrams()
	if s.calls.fragmenting || errno != unix.EIO && errno != unix.EINVAL && errno != unix.EMSGSIZE {
		s.dropped += uint64(len(datagrams))
		return
	}
	s.fragment(true)
	if len(datagrams) > 1 {
		s.calls.gso.refused++
		m.Control = &(*control)(unsafe.Pointer(m.Control)).source.bytes()[0]
		m.SetControllen(int(m.Controllen) - unix.CmsgSpace(2))
	}
	for i := range datagrams {
		m.Iov, m.Iovlen = &datagrams[i], 1
		s.sendAll(one)
	}
	s.fragment(false)
}

// fragment says whether the kernel may fragment IPv4. If it may, it draws an identifier for every
// datagram, needed or not, from a table that all cores share.
func (s *Socket) fragment(may bool) {
	mode := unix.IP_PMTUDISC_DO
	s.calls.fragmenting = may
	if may {
		mode = unix.IP_PMTUDISC_WANT
	}
	_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, mode) // Any open socket takes both.
}

func (s *Socket) kernelDrops() uint32 {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	// Any open socket takes it.
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info[unix.SK_MEMINFO_DROPS]
}

func iovec(data []byte) unix.Iovec {
	v := unix.Iovec{Base: &data[0]}
	v.SetLen(len(data))
	return v
}

func (a *sockaddr) get() netip.AddrPort {
	port := binary.BigEndian.Uint16(a[2:])
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(a[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(a[8:])), port)
}

// set stores an address in the socket's family, and returns its length.
func (a *sockaddr) set(to netip.AddrPort, ipv4 bool) uint32 {
	binary.BigEndian.PutUint16(a[2:], to.Port())
	if ipv4 {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		*(*[4]byte)(a[4:]) = to.Addr().As4()
		return unix.SizeofSockaddrInet4
	}
	binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
	*(*[16]byte)(a[8:]) = to.Addr().As16()
	return unix.SizeofSockaddrInet6
}
