//go:build !linux || portable

package poll

import (
	"cmp"
	"net"
	"sync"
	"sync/atomic"
)

// Stream is a TCP connection. It blocks like any other until Watch, so that handshakes can use
// it. From then on a goroutine reads for it. Its methods may be called from any goroutine.
type Stream struct {
	net.Conn
	watched bool
	ended   atomic.Bool

	mu     sync.Mutex
	taken  sync.Cond
	unread []byte
	err    error
}

// Watch has Poll call ready whenever the stream may have more to read. It must not run beside another method.
func (p *Poller) Watch(s *Stream, ready func()) error {
	s.watched, s.taken.L = true, &s.mu
	go func() {
		for buffer, more := make([]byte, 16<<10), true; more; {
			n, err := s.Conn.Read(buffer)
			s.mu.Lock()
			s.unread, s.err = buffer[:n], cmp.Or(s.err, err)
			s.mu.Unlock()
			p.readable <- ready
			s.mu.Lock()
			for len(s.unread) > 0 && s.err == nil {
				s.taken.Wait()
			}
			more = s.err == nil
			s.mu.Unlock()
		}
	}()
	return nil
}

// Read fails with ErrWouldBlock when nothing has arrived.
func (s *Stream) Read(b []byte) (int, error) {
	if !s.watched {
		return s.Conn.Read(b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unread) == 0 {
		return 0, cmp.Or(s.err, error(ErrWouldBlock))
	}
	n := copy(b, s.unread)
	s.unread = s.unread[n:]
	s.taken.Signal()
	return n, nil
}

// Write blocks only while the kernel's buffer is full.
func (s *Stream) Write(b []byte) (int, error) {
	n, err := s.Conn.Write(b)
	s.ended.Store(err != nil)
	return n, err
}

// Ended reports whether the other side is known to have closed, whatever is left to read.
func (s *Stream) Ended() bool { return s.ended.Load() }

// Segments is 0, since only Linux counts a connection's TCP segments.
func (s *Stream) Segments() uint64 { return 0 }

// Close may be called more than once.
func (s *Stream) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = net.ErrClosed
	s.taken.Signal()
	return s.Conn.Close()
}
