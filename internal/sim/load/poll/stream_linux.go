//go:build !portable

package poll

import (
	"errors"
	"io"
	"net"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Stream is a TCP connection. It blocks like any other until Watch, so that handshakes
// can use it. From then on it never does. Its methods may be called from any goroutine.
type Stream struct {
	net.Conn
	ready func()

	mu     sync.Mutex
	poller *Poller // Nil before Watch.
	id     int32
	fd     int
	// readable is cleared by a read that empties the socket, which saves the next one.
	readable, ended, closed bool
	unsent                  []byte
}

// Watch has Poll call ready whenever the stream may have more to read. It must not run beside another method.
func (p *Poller) Watch(s *Stream, ready func()) error {
	raw, err := s.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	// The copy is unknown to Go's own poller, which would wake a thread for each message.
	var dupErr error
	err = raw.Control(func(fd uintptr) { s.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(err, dupErr, s.Conn.Close()); err != nil {
		return err
	}
	s.poller, s.ready, s.readable = p, ready, true
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastStream--
	s.id, p.streams[p.lastStream] = p.lastStream, s
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, s.fd, &unix.EpollEvent{
		Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: s.id,
	})
}

// notify takes the kernel's events.
func (s *Stream) notify(events uint32) {
	news := events&^unix.EPOLLOUT != 0
	s.mu.Lock()
	s.readable = s.readable || news
	s.ended = s.ended || events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	s.flush()
	s.mu.Unlock()
	if news {
		s.ready()
	}
}

// Read fails with ErrWouldBlock when nothing has arrived.
func (s *Stream) Read(b []byte) (int, error) {
	if s.poller == nil {
		return s.Conn.Read(b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return 0, net.ErrClosed
	} else if !s.readable && !s.ended {
		return 0, ErrWouldBlock
	}
	n, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	s.readable = int(n) == len(b)
	switch {
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	}
	return int(n), nil
}

// Write keeps what the kernel has no room for, and sends it later. Read reports a broken connection.
func (s *Stream) Write(b []byte) (int, error) {
	if s.poller == nil {
		return s.Conn.Write(b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsent = append(s.unsent, b...)
	s.flush()
	return len(b), nil
}

func (s *Stream) flush() {
	if len(s.unsent) == 0 || s.closed {
		return
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.fd), uintptr(unsafe.Pointer(&s.unsent[0])), uintptr(len(s.unsent)), unix.MSG_NOSIGNAL, 0, 0)
	if errno == 0 {
		s.unsent = s.unsent[:copy(s.unsent, s.unsent[n:])]
	}
}

// Ended reports whether the other side is known to have closed, whatever is left to read.
func (s *Stream) Ended() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ended
}

// Segments returns the kernel's count of a watched stream's TCP segments, both ways, or 0 after Close.
func (s *Stream) Segments() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return 0
	}
	info, err := unix.GetsockoptTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return uint64(info.Segs_in) + uint64(info.Segs_out)
}

// Close may be called more than once.
func (s *Stream) Close() error {
	if s.poller == nil {
		return s.Conn.Close()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	s.poller.mu.Lock()
	defer s.poller.mu.Unlock()
	delete(s.poller.streams, s.id)
	return errors.Join(unix.EpollCtl(s.poller.epoll, unix.EPOLL_CTL_DEL, s.fd, nil), unix.Close(s.fd))
}
