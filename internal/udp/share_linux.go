//go:build !portable

package udp

import (
	"errors"
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Linux spreads senders over the sockets of a port by a hash of their addresses.
const maxReceiving = math.MaxInt

// share returns another socket on the same port, with buffers of its own.
func (s *Socket) share() (*Socket, error) {
	if err := reusePort(s.fd); err != nil {
		return nil, err
	}
	return bind(s.addr, net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		var refused error
		err := raw.Control(func(fd uintptr) { refused = reusePort(int(fd)) })
		return errors.Join(err, refused)
	}})
}

func reusePort(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }
