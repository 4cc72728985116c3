package udp

import (
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pktinfo is the control message that names a datagram's local address: IP_PKTINFO or
// IPV6_PKTINFO. Only a socket that is bound to every address uses it.
type pktinfo struct {
	unix.Cmsghdr
	data [24]byte
}

// Where struct in_pktinfo has the source to send from, and the destination of what arrived.
const source4, destination4 = 4, 8

// reportLocalAddresses has the kernel attach a pktinfo to each arrival.
func (s *Socket) reportLocalAddresses() error {
	if s.addr.Addr().Is4() {
		return unix.SetsockoptInt(s.fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	}
	return unix.SetsockoptInt(s.fd, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
}

func (p *pktinfo) bytes() []byte { return (*[unsafe.Sizeof(*p)]byte)(unsafe.Pointer(p))[:] }

// get returns the address that a datagram was sent to, if the kernel has filled in p.
func (p *pktinfo) get() netip.Addr {
	switch {
	case p.Level == unix.IPPROTO_IP && p.Type == unix.IP_PKTINFO:
		return netip.AddrFrom4([4]byte(p.data[destination4:]))
	case p.Level == unix.IPPROTO_IPV6 && p.Type == unix.IPV6_PKTINFO:
		return netip.AddrFrom16([16]byte(p.data[:])).Unmap()
	}
	return netip.Addr{}
}

// set names the address to send from, and returns the message's size: 0 if there is no address.
func (p *pktinfo) set(source netip.Addr) int {
	var size int
	switch {
	case source.Is4():
		*p, size = pktinfo{Cmsghdr: unix.Cmsghdr{Level: unix.IPPROTO_IP, Type: unix.IP_PKTINFO}}, unix.SizeofInet4Pktinfo
		*(*[4]byte)(p.data[source4:]) = source.As4()
	case source.Is6():
		*p, size = pktinfo{Cmsghdr: unix.Cmsghdr{Level: unix.IPPROTO_IPV6, Type: unix.IPV6_PKTINFO}}, unix.SizeofInet6Pktinfo
		*(*[16]byte)(p.data[:]) = source.As16()
	default:
		return 0
	}
	p.SetLen(unix.CmsgLen(size))
	return unix.CmsgSpace(size)
}
