package tick

import (
	"context"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const batch = 1024

// Poller watches connections with an epoll instance of its own. It is safe for concurrent use.
type Poller struct {
	epoll int
	alarm *alarm

	mu sync.Mutex
	// conns is nil once the poller has stopped.
	conns map[int32]*conn
}

// Start returns a poller that runs until ctx ends, and then closes its connections.
func Start(ctx context.Context) (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	alarm, err := newAlarm(epoll)
	if err != nil {
		_ = unix.Close(epoll)
		return nil, err
	}
	context.AfterFunc(ctx, alarm.close)
	p := &Poller{epoll: epoll, alarm: alarm, conns: map[int32]*conn{}}
	go p.run(ctx)
	return p, nil
}

func (p *Poller) run(ctx context.Context) {
	defer p.stop()
	events, ready := make([]unix.EpollEvent, batch), make([]*conn, batch)
	for ctx.Err() == nil {
		count := poll(p.epoll, events)
		if count == 0 {
			p.alarm.wait()
			continue
		}
		p.mu.Lock()
		for i, event := range events[:count] {
			ready[i] = p.conns[event.Fd]
		}
		p.mu.Unlock()
		for i, c := range ready[:count] {
			if c != nil {
				c.notify(events[i].Events)
			}
		}
		if clear(ready[:count]); count < batch {
			time.Sleep(every)
		}
	}
}

// poll never waits. It fails only for a signal, and then finds nothing.
func poll(epoll int, events []unix.EpollEvent) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

func (p *Poller) stop() {
	p.mu.Lock()
	open := slices.Collect(maps.Values(p.conns))
	p.conns = nil
	p.mu.Unlock()
	for _, c := range open {
		_ = c.Close()
	}
	_ = unix.Close(p.epoll)
}

// adopt takes a TCP connection from the runtime, which would otherwise go on waking for
// it. It leaves any other kind as it is.
func (p *Poller) adopt(original net.Conn) (net.Conn, error) {
	tcp, ok := original.(*net.TCPConn)
	if !ok {
		return original, nil
	}
	defer func() { _ = tcp.Close() }()
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	var fd int
	var failure error
	if err := raw.Control(func(old uintptr) { fd, failure = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) }); err != nil {
		return nil, err
	}
	if failure != nil {
		return nil, os.NewSyscallError("dup", failure)
	}
	c := newConn(p, fd, tcp.LocalAddr(), tcp.RemoteAddr())
	if err := p.add(c); err != nil {
		_ = unix.Close(fd)
		return nil, err
	}
	return c, nil
}

func (p *Poller) add(c *conn) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns == nil {
		return net.ErrClosed
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(c.fd)}
	if err := unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, c.fd, &event); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	p.conns[int32(c.fd)] = c
	return nil
}

// remove comes before the close, after which the number may be another connection's.
func (p *Poller) remove(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns != nil {
		_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, c.fd, nil)
		delete(p.conns, int32(c.fd))
	}
}
