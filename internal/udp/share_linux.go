//go:build !portable

package udp

import "math"

// Linux spreads senders over the sockets of a port by a hash of their addresses.
const maxReceiving = math.MaxInt

// share returns another socket on the same port, with buffers of its own.
func (s *Socket) share() (*Socket, error) {
	if err := reusePort(s.fd); err != nil {
		return nil, err
	}
	return Share(s.addr)
}
