package standstill

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// socketBuffer holds the probes of some seconds, where the kernel allows that much.
const socketBuffer = 4 << 20

// socket is read only when its owner is awake anyway, and the kernel dates each datagram. Go's own poller
// would wake the process for each, at real-time priority, on a machine whose cores lantern needs.
type socket struct {
	fd            int
	data, control [2 * probeSize]byte
}

func listen(address netip.AddrPort) (*socket, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return nil, err
	}
	return &socket{fd: fd}, errors.Join(
		unix.SetNonblock(fd, true),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBuffer),
		unix.Bind(fd, socketAddress(address)),
	)
}

// socketAddress takes any address that is not of IPv4 for that of all interfaces.
func socketAddress(address netip.AddrPort) unix.Sockaddr {
	converted := &unix.SockaddrInet4{Port: int(address.Port())}
	if ip := address.Addr().Unmap(); ip.Is4() {
		converted.Addr = ip.As4()
	}
	return converted
}

func (s *socket) send(datagram []byte, to netip.AddrPort) {
	_ = unix.Sendto(s.fd, datagram, 0, socketAddress(to)) // The peer measures the loss.
}

// waiting yields the datagrams that have come, and when each did.
func (s *socket) waiting(yield func(datagram []byte, came time.Time) bool) {
	for {
		n, controlSize, _, _, err := unix.Recvmsg(s.fd, s.data[:], s.control[:], 0)
		if err != nil || !yield(s.data[:n], arrival(s.control[:controlSize])) {
			return
		}
	}
}

// arrival moves the kernel's stamp, which is the only control message, to the monotonic clock.
func arrival(control []byte) time.Time {
	now := time.Now()
	var stamp unix.Timeval
	if _, err := binary.Decode(control[min(unix.CmsgLen(0), len(control)):], binary.NativeEndian, &stamp); err != nil {
		return now
	}
	return now.Add(min(time.Unix(stamp.Unix()).Sub(now), 0))
}
