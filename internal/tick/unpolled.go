package tick

import (
	"context"
	"net"
	"sync"
)

// Unpolled wraps a listener whose connections have no socket to poll, such as those of
// a network in memory. They are Streams too, at the price of two goroutines each.
func Unpolled(inner net.Listener) net.Listener { return &listener{inner, acceptUnpolled} }

func acceptUnpolled(from net.Listener) (net.Conn, error) {
	conn, err := from.Accept()
	if err != nil {
		return nil, err
	}
	return newUnpolled(conn), nil
}

// UnpolledDialer does the same for a dialer.
type UnpolledDialer struct {
	Inner interface {
		DialContext(ctx context.Context, network, address string) (net.Conn, error)
	}
}

// DialContext is like that of [net.Dialer].
func (d UnpolledDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := d.Inner.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return newUnpolled(conn), nil
}

func newUnpolled(conn net.Conn) *unpolled {
	return &unpolled{Conn: conn, wake: make(chan struct{}, 1), taken: make(chan struct{}, 1), closed: make(chan struct{})}
}

type unpolled struct {
	net.Conn
	ration
	driven bool
	// taken is signalled when the input has been used up.
	wake, taken chan struct{}
	closing     sync.Once
	closed      chan struct{}

	mu                sync.Mutex
	input, output     []byte
	writing           bool
	readErr, writeErr error
}

func (u *unpolled) Drive(serve func()) {
	u.driven = true
	go u.readAhead()
	go func() {
		for {
			serve()
			select {
			case <-u.wake:
			case <-u.closed:
				serve()
				return
			}
		}
	}()
}

func (u *unpolled) Wake(Priority) { signal(u.wake) }

func (*unpolled) Join(string) {}

func (u *unpolled) readAhead() {
	for buffer := make([]byte, 2<<10); ; {
		n, err := u.Conn.Read(buffer)
		u.mu.Lock()
		u.input, u.readErr = buffer[:n], err
		u.mu.Unlock()
		signal(u.wake)
		if err != nil {
			return
		}
		if n > 0 {
			select {
			case <-u.taken:
			case <-u.closed:
				return
			}
		}
	}
}

func (u *unpolled) Read(b []byte) (int, error) { return u.spend(b, u.read) }

func (u *unpolled) read(b []byte) (int, error) {
	if !u.driven {
		return u.Conn.Read(b)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	select {
	case <-u.closed:
		return 0, net.ErrClosed
	default:
	}
	switch {
	case len(u.input) > 0:
		n := copy(b, u.input)
		u.input = u.input[n:]
		if len(u.input) == 0 {
			signal(u.taken)
		}
		return n, nil
	case u.readErr != nil:
		return 0, u.readErr
	}
	return 0, ErrWouldBlock
}

func (u *unpolled) Write(b []byte) (int, error) {
	if !u.driven {
		return u.Conn.Write(b)
	}
	return gather(&u.output, b)
}

func (u *unpolled) Flush() (bool, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if output := u.output; len(output) > 0 && !u.writing && u.writeErr == nil {
		u.output, u.writing = nil, true
		go func() {
			_, err := u.Conn.Write(output)
			u.mu.Lock()
			defer u.mu.Unlock()
			u.writing, u.writeErr = false, err
			signal(u.wake)
		}()
	}
	return !u.writing && u.writeErr == nil, u.writeErr
}

func (u *unpolled) Close() error {
	u.closing.Do(func() { close(u.closed) })
	return u.Conn.Close()
}

// UnpolledTask is [Poller.Task] with a goroutine for each turn. Its turns may overlap.
func UnpolledTask(_ string, serve func()) (wake func()) { return func() { go serve() } }
