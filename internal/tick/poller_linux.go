package tick

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	batch = 1024
	// onTime is the longest wait for a turn at which new connections are not held back.
	onTime = 10 * time.Millisecond
	// acceptsPerCore bounds the handshakes that one round starts.
	acceptsPerCore = 4
	// acceptAtLeastEvery keeps a process that is always behind from shutting everybody out.
	acceptAtLeastEvery = 100 * time.Millisecond
	// longestPause takes its place while media has waited for mediaHeldUp. It is the time that a takeover is given.
	// A starved process is a little late with everything, and would otherwise always pause.
	longestPause, mediaHeldUp = 2 * time.Second, 150 * time.Millisecond
)

// Poller watches connections with an epoll instance of its own. It is safe for concurrent use.
type Poller struct {
	epoll   int
	alarm   *alarm
	queue   *queue
	stopped <-chan struct{}
	// accepts holds a token for each connection that may be accepted now.
	accepts chan struct{}
	granted time.Time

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
	cores := runtime.GOMAXPROCS(0)
	p := &Poller{
		epoll: epoll, alarm: alarm, queue: newQueue(cores), stopped: ctx.Done(),
		accepts: make(chan struct{}, acceptsPerCore*cores), conns: map[int32]*conn{},
	}
	p.allowAccepts(time.Now()) // Or the first connection would seem to have waited.
	go p.run(ctx)
	return p, nil
}

// Backlog counts all connections that wait to be served, and times the prompt ones.
func (p *Poller) Backlog() Backlog { return p.queue.backlog(Prompt, time.Now()) }

// Task returns a function that has serve called in a turn like that of a connection in a group. Any goroutine may call it.
func (p *Poller) Task(group string, serve func()) (wake func()) {
	j := &job{server: task(serve)}
	p.queue.join(j, group)
	return func() { p.queue.add(j, Prompt) }
}

type task func()

func (t task) serve() { t() }

// urgentWait returns how long the first urgent job has waited.
func (p *Poller) urgentWait(now time.Time) time.Duration { return p.queue.backlog(Urgent, now).Longest }

func (p *Poller) run(ctx context.Context) {
	defer p.stop()
	events, ready := make([]unix.EpollEvent, batch), make([]*conn, batch)
	for lull := true; ctx.Err() == nil; {
		began := time.Now()
		p.allowAccepts(began)
		count := poll(p.epoll, events)
		p.mu.Lock()
		for i, event := range events[:count] {
			ready[i] = p.conns[event.Fd]
		}
		p.mu.Unlock()
		p.queue.runInline(func() {
			for i, c := range ready[:count] {
				if c != nil {
					c.notify(events[i].Events)
				}
			}
		})
		clear(ready[:count])
		switch {
		case count == batch:
		case count > 0 && !lull || len(p.accepts) < cap(p.accepts):
			lull = false
			time.Sleep(every - time.Since(began))
		default: // Input after a lull mostly comes alone, and another look would be a wake-up for nothing.
			p.alarm.wait()
			lull = time.Since(began) > 2*every
			if count > 0 {
				time.Sleep(every - time.Since(began))
			}
		}
	}
}

// allowAccepts lets new connections in at full pace only while those that are open are served on time,
// and hardly at all while media waits.
func (p *Poller) allowAccepts(now time.Time) {
	if p.urgentWait(now) > mediaHeldUp && now.Sub(p.granted) < longestPause {
		return
	}
	allowed := cap(p.accepts)
	if max(p.urgentWait(now), p.queue.backlog(Prompt, now).General) > onTime {
		// A starved process may come here less often than it should accept.
		allowed = min(int(now.Sub(p.granted)/acceptAtLeastEvery), acceptsPerCore)
		if allowed <= 0 {
			return
		}
	}
	for p.granted = now; len(p.accepts) < allowed; {
		signal(p.accepts)
	}
}

// accept takes the next connection once there is time for it. Until then dials wait in
// the kernel, which costs this process nothing, and those that were given up are skipped.
func (p *Poller) accept(from net.Listener) (net.Conn, error) {
	waited := len(p.accepts) == 0
	p.awaitAccept()
	for paused := false; ; {
		accepted, err := from.(*net.TCPListener).AcceptTCP()
		if err != nil {
			signal(p.accepts)
			return nil, err
		}
		if waited && hungUp(accepted) {
			_ = accepted.Close()
			// Thousands of these may be next, and together they cost as much as a takeover.
			if !paused && p.urgentWait(time.Now()) > mediaHeldUp {
				paused = true
				p.awaitAccept()
			}
			continue
		}
		_ = accepted.SetKeepAlive(false) // Clients and HTTP have timeouts of their own.
		conn, err := p.adopt(accepted, true)
		if err == nil {
			return conn, nil
		}
		slog.Warn("dropping a new connection", "error", err)
	}
}

func (p *Poller) awaitAccept() {
	select {
	case <-p.accepts:
	case <-p.stopped:
	}
}

// hungUp reports that the peer has closed its end, and so waits for no answer.
func hungUp(conn *net.TCPConn) (closed bool) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			closed = ready > 0
		})
	}
	return closed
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

// adopt takes a connection from the runtime, which would otherwise go on waking for it.
func (p *Poller) adopt(tcp *net.TCPConn, accepted bool) (net.Conn, error) {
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
	c := newConn(p, fd, tcp.LocalAddr().(*net.TCPAddr).AddrPort(), tcp.RemoteAddr().(*net.TCPAddr).AddrPort(), accepted)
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
