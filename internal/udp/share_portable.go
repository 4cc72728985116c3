//go:build !linux || portable

package udp

import "golang.org/x/sys/unix"

// All are one socket to the kernel, and two readers would put a sender's datagrams out of order.
const maxReceiving = 1

// share returns another handle on the same socket.
func (s *Socket) share() (*Socket, error) {
	fd, err := unix.FcntlInt(uintptr(s.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return newSocket(fd, s.addr)
}
