//go:build !linux || portable

package udp

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// calls holds the arguments of the system calls.
type calls struct {
	to4 unix.SockaddrInet4
	to6 unix.SockaddrInet6
}

// SendFrom does nothing here: the kernel picks each datagram's source.
func (*Socket) SendFrom(netip.Addr) {}

func (*Socket) prepare() {}

// receive fills the batch, and returns how many datagrams it took from the kernel.
func (s *Socket) receive() int {
	for i := range Batch {
		size, from, err := unix.Recvfrom(s.fd, s.input[i][:], 0)
		if err != nil {
			return i
		}
		switch from := from.(type) {
		case *unix.SockaddrInet4:
			s.accept(i, size, netip.AddrPortFrom(netip.AddrFrom4(from.Addr), uint16(from.Port)))
		case *unix.SockaddrInet6:
			s.accept(i, size, netip.AddrPortFrom(netip.AddrFrom16(from.Addr), uint16(from.Port)))
		}
	}
	return Batch
}

func (s *Socket) send() {
	for _, d := range s.queue {
		var to unix.Sockaddr
		if s.addr.Addr().Is4() {
			s.calls.to4, to = unix.SockaddrInet4{Port: int(d.to.Port()), Addr: d.to.Addr().As4()}, &s.calls.to4
		} else {
			s.calls.to6, to = unix.SockaddrInet6{Port: int(d.to.Port()), Addr: d.to.Addr().As16()}, &s.calls.to6
		}
		if unix.Sendto(s.fd, d.data, 0, to) != nil {
			s.dropped++
		}
	}
}
