//go:build !linux || portable

package udp

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// calls holds the arguments of the system calls.
type calls struct {
	to4   unix.SockaddrInet4
	to6   unix.SockaddrInet6
	local pktinfo
}

func (*Socket) prepare() {}

// DateArrivals does nothing here.
func (*Socket) DateArrivals() error { return nil }

func (*Socket) kernelDrops() uint32 { return 0 }

// receive fills the batch, and returns how many datagrams it took from the kernel.
func (s *Socket) receive() int {
	for i := range Batch {
		s.calls.local = pktinfo{}
		size, _, _, from, err := unix.Recvmsg(s.fd, s.input[i][:], s.calls.local.bytes(), 0)
		if err != nil {
			return i
		}
		switch from := from.(type) {
		case *unix.SockaddrInet4:
			s.accept(i, size, netip.AddrPortFrom(netip.AddrFrom4(from.Addr), uint16(from.Port)), s.calls.local.get(), 0)
		case *unix.SockaddrInet6:
			s.accept(i, size, netip.AddrPortFrom(netip.AddrFrom16(from.Addr), uint16(from.Port)), s.calls.local.get(), 0)
		}
	}
	return Batch
}

func (s *Socket) send() {
	for _, d := range s.queue {
		var to unix.Sockaddr
		if s.addr.Addr().Is4() {
			s.calls.to4, to = unix.SockaddrInet4{Port: int(d.to.Remote.Port()), Addr: d.to.Remote.Addr().As4()}, &s.calls.to4
		} else {
			s.calls.to6, to = unix.SockaddrInet6{Port: int(d.to.Remote.Port()), Addr: d.to.Remote.Addr().As16()}, &s.calls.to6
		}
		size := s.calls.local.set(d.to.Local)
		if unix.Sendmsg(s.fd, d.data, s.calls.local.bytes()[:size], to, 0) != nil {
			s.dropped++
		}
	}
}
