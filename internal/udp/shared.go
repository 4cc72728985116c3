package udp

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// ReusePort is a net.ListenConfig's Control that lets other sockets of the same user bind the address too.
func ReusePort(_, _ string, raw syscall.RawConn) error {
	var err error
	controlErr := raw.Control(func(fd uintptr) { err = reusePort(int(fd)) })
	return errors.Join(controlErr, err)
}

func reusePort(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }

// Share is Listen for an address that other sockets, also of other processes, may serve too.
// Linux spreads senders over them.
func Share(addr netip.AddrPort) (*Socket, error) {
	return bind(addr, net.ListenConfig{Control: ReusePort})
}

// Yield leaves further arrivals to the other sockets that share the address, by connecting the socket to itself.
// What has arrived can still be read, and on Linux it can still send.
func (s *Socket) Yield() error { return Yield(s.fd) }

// Yield is [Socket.Yield] for a descriptor, which may be a copy of another process's.
func Yield(fd int) error {
	self, err := unix.Getsockname(fd)
	if err != nil {
		return err
	}
	return unix.Connect(fd, self)
}

// Rejoin reverses Yield. Linux takes no socket back into a port, so a new one is put behind the same descriptor.
// Nobody may use the socket meanwhile, except for Await.
func (s *Socket) Rejoin() error {
	fresh, err := Share(s.addr)
	if err != nil {
		return err
	}
	if err = unix.Dup2(fresh.fd, s.fd); err == nil {
		unix.CloseOnExec(s.fd)
		s.overflows = 0
	}
	return errors.Join(err, fresh.Close())
}

// Control is that of [syscall.RawConn]. Any goroutine may call it until Close.
func (s *Socket) Control(f func(fd uintptr)) error {
	f(uintptr(s.fd))
	return nil
}

// SendNow sends one datagram past the queue. Any goroutine may call it until Close.
func (s *Socket) SendNow(to Path, datagram []byte) error {
	ip, port := to.Remote.Addr().Unmap(), int(to.Remote.Port())
	var destination unix.Sockaddr = &unix.SockaddrInet6{Port: port, Addr: ip.As16()}
	if s.addr.Addr().Is4() && ip.Is4() {
		destination = &unix.SockaddrInet4{Port: port, Addr: ip.As4()}
	}
	var source pktinfo
	return unix.Sendmsg(s.fd, datagram, source.bytes()[:source.set(to.Local)], destination, 0)
}

// Await blocks until one of some sockets has input, or for a time at most. Any goroutine may call it until they are closed.
func Await(limit time.Duration, sockets ...*Socket) {
	waits := make([]unix.PollFd, 0, 2)
	for _, s := range sockets {
		waits = append(waits, unix.PollFd{Fd: int32(s.fd), Events: unix.POLLIN})
	}
	for until := time.Now().Add(limit); ; limit = max(time.Until(until), 0) {
		if _, err := unix.Poll(waits, int(limit.Milliseconds())); !errors.Is(err, unix.EINTR) {
			return
		}
	}
}
