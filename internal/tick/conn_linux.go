package tick

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCall bounds one system call, during which its thread can run nothing else.
const maxCall = 256 << 10

// conn is a non-blocking socket that a Poller watches.
type conn struct {
	poller        *Poller
	local, remote netip.AddrPort
	in, out       direction
	// ended says that the peer has closed or reset, which no later event will repeat.
	ended atomic.Bool

	// accepted says that it came from a listener, and so waits behind those that were dialled.
	accepted bool
	// greeted is set once input has come after Drive.
	greeted atomic.Bool
	job     job
	// driver is set by Drive. output is then what has been gathered, or nil.
	driver atomic.Pointer[func()]
	output *[]byte
	ration

	// open is shared by system calls, and taken by Close, so that none uses fd after it.
	open   sync.RWMutex
	fd     int
	closed atomic.Bool
}

// direction is the reading or the writing half of a conn.
type direction struct {
	// turn admits one caller at a time.
	turn sync.Mutex
	// ready says that a call may make progress. The caller clears it before it makes one.
	ready    atomic.Bool
	wake     chan struct{}
	deadline atomic.Pointer[time.Time]
}

func newConn(p *Poller, fd int, local, remote netip.AddrPort, accepted bool) *conn {
	c := &conn{poller: p, fd: fd, local: local, remote: remote, accepted: accepted}
	c.job.server = c
	for _, d := range []*direction{&c.in, &c.out} {
		d.wake = make(chan struct{}, 1)
		d.ready.Store(true)
	}
	return c
}

func (d *direction) setDeadline(t time.Time) {
	if t.IsZero() {
		d.deadline.Store(nil)
	} else {
		d.deadline.Store(&t)
	}
	signal(d.wake)
}

func (c *conn) notify(events uint32) {
	const broken = unix.EPOLLHUP | unix.EPOLLERR
	if events&(unix.EPOLLRDHUP|broken) != 0 {
		c.ended.Store(true)
	}
	readable := events&(unix.EPOLLIN|unix.EPOLLRDHUP|broken) != 0
	writable := events&(unix.EPOLLOUT|broken) != 0 && !c.out.ready.Swap(true)
	if readable {
		c.in.ready.Store(true)
	}
	if writable {
		signal(c.out.wake)
	}
	switch driven := c.driver.Load() != nil; {
	case driven && !c.accepted && (readable || writable):
		c.Wake(Link)
	// A client has no session until its first message is read. The pace of accepts bounds these.
	case readable && driven && !c.greeted.Swap(true):
		c.Wake(Urgent)
	case readable && driven:
		c.Wake(Prompt)
	// A connection that is not driven has yet to become a client, or is an HTTP call.
	case readable && c.accepted, writable && driven:
		c.Wake(Bulk)
	case readable:
		signal(c.in.wake)
	}
}

// await returns when a call is worth making.
func (c *conn) await(d *direction) error {
	for {
		deadline := d.deadline.Load()
		switch {
		case c.closed.Load():
			return net.ErrClosed
		case deadline != nil && time.Until(*deadline) <= 0:
			return os.ErrDeadlineExceeded
		case d.ready.Swap(false):
			return nil
		case c.driver.Load() != nil:
			return ErrWouldBlock
		}
		d.park(deadline)
	}
}

func (d *direction) park(deadline *time.Time) {
	var expired <-chan time.Time
	if deadline != nil {
		expired = time.After(time.Until(*deadline))
	}
	select {
	case <-d.wake:
	case <-expired:
	}
}

// transfer makes one read or write that moves something, or that finds the end of the input.
func (c *conn) transfer(d *direction, trap uintptr, b []byte) (int, error) {
	for {
		if err := c.await(d); err != nil {
			return 0, err
		}
		c.open.RLock()
		if c.closed.Load() {
			c.open.RUnlock()
			return 0, net.ErrClosed
		}
		n, _, errno := unix.RawSyscall6(trap, uintptr(c.fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), unix.MSG_NOSIGNAL, 0, 0)
		c.open.RUnlock()
		// A short read has emptied the socket, which spares the call that would find it empty.
		drained := errno == syscall.EAGAIN || d == &c.in && errno == 0 && int(n) < len(b) && !c.ended.Load()
		if !drained {
			d.ready.Store(true)
		}
		switch errno {
		case 0:
			return int(n), nil
		case syscall.EAGAIN, syscall.EINTR:
		default:
			return 0, errno
		}
	}
}

func (c *conn) Read(b []byte) (int, error) { return c.spend(b, c.read) }

func (c *conn) read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	c.in.turn.Lock()
	defer c.in.turn.Unlock()
	n, err := c.transfer(&c.in, unix.SYS_RECVFROM, b[:min(len(b), maxCall)])
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, c.explain("read", err)
}

func (c *conn) Write(b []byte) (int, error) {
	if c.driver.Load() == nil {
		return c.send(b)
	}
	if c.output == nil {
		c.output = outputs.Get().(*[]byte)
	}
	return gather(c.output, b)
}

func (c *conn) send(b []byte) (written int, err error) {
	c.out.turn.Lock()
	defer c.out.turn.Unlock()
	for written < len(b) && err == nil {
		var n int
		n, err = c.transfer(&c.out, unix.SYS_SENDTO, b[written:min(len(b), written+maxCall)])
		written += n
	}
	return written, c.explain("write", err)
}

func (c *conn) explain(op string, err error) error {
	if err == nil || errors.Is(err, ErrWouldBlock) {
		return err
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

// CloseWrite lets an HTTP server end a response before it closes on unread input.
func (c *conn) CloseWrite() error {
	var failure error
	err := control{c}.Control(func(fd uintptr) { failure = unix.Shutdown(int(fd), unix.SHUT_WR) })
	return c.explain("close", errors.Join(err, failure))
}

// SyscallConn is for setting options. The poller alone waits on the socket.
func (c *conn) SyscallConn() (syscall.RawConn, error) { return control{c}, nil }

type control struct{ conn *conn }

func (c control) Control(use func(fd uintptr)) error {
	c.conn.open.RLock()
	defer c.conn.open.RUnlock()
	if c.conn.closed.Load() {
		return net.ErrClosed
	}
	use(uintptr(c.conn.fd))
	return nil
}

func (control) Read(func(uintptr) bool) error  { return errors.ErrUnsupported }
func (control) Write(func(uintptr) bool) error { return errors.ErrUnsupported }

func (c *conn) Close() error {
	if c.closed.Swap(true) {
		return c.explain("close", net.ErrClosed)
	}
	signal(c.in.wake)
	signal(c.out.wake)
	c.poller.remove(c)
	if c.driver.Load() != nil {
		c.Wake(Bulk)
	}
	c.open.Lock()
	defer c.open.Unlock()
	return c.explain("close", unix.Close(c.fd))
}

func (c *conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c *conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

func (c *conn) SetDeadline(t time.Time) error {
	c.in.setDeadline(t)
	c.out.setDeadline(t)
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error  { c.in.setDeadline(t); return nil }
func (c *conn) SetWriteDeadline(t time.Time) error { c.out.setDeadline(t); return nil }
