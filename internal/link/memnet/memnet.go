// Package memnet is a network in memory. Unlike one of sockets, it lets the
// virtual time of testing/synctest pass while goroutines wait on it.
package memnet

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A connection holds up to chunks writes of chunkSize each way, as a socket's buffers would.
const (
	chunks    = 128
	chunkSize = 2 << 10
)

// Network joins dialers to listeners. The zero value is ready.
type Network struct {
	ports     atomic.Int32
	listeners sync.Map
	oneWay    atomic.Int64
}

// SetRoundTrip delays dials, and all that is written from now on.
func (n *Network) SetRoundTrip(d time.Duration) { n.oneWay.Store(int64(d / 2)) }

func (n *Network) delay() time.Duration { return time.Duration(n.oneWay.Load()) }

type nearKey struct{}

// Near returns a context whose connections to one address have no delay.
func Near(ctx context.Context, address string) context.Context {
	return context.WithValue(ctx, nearKey{}, address)
}

// NewAddress returns an address that nothing has used.
func (n *Network) NewAddress() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(n.ports.Add(1)))
}

// Listen returns a listener at a new address.
func (n *Network) Listen() net.Listener { return n.listen(n.NewAddress()) }

// ListenAt returns a listener that takes the place of any other at its address.
func (n *Network) ListenAt(address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	return n.listen(parsed), nil
}

func (n *Network) listen(address netip.AddrPort) net.Listener {
	l := &listener{address: net.TCPAddrFromAddrPort(address), conns: make(chan net.Conn)}
	l.open, l.close = context.WithCancel(context.Background())
	n.listeners.Store(l.address.String(), l)
	return l
}

// DialContext is like that of [net.Dialer].
func (n *Network) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	delay := n.delay
	if ctx.Value(nearKey{}) == address {
		delay = func() time.Duration { return 0 }
	}
	time.Sleep(2 * delay())
	if found, ok := n.listeners.Load(address); ok {
		l := found.(*listener)
		client, near := net.Pipe()
		server, far := net.Pipe()
		select {
		case l.conns <- server:
			go carry(near, far, delay)
			go carry(far, near, delay)
			return client, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-l.open.Done():
		}
	}
	return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
}

// carry passes on all that was written before a close, and then the close.
func carry(from, to net.Conn, delay func() time.Duration) {
	type delayed struct {
		data []byte
		due  time.Time
	}
	buffer := make(chan delayed, chunks)
	go func() {
		defer close(buffer)
		for {
			chunk := make([]byte, chunkSize)
			size, err := from.Read(chunk)
			if err != nil {
				return
			}
			buffer <- delayed{chunk[:size], time.Now().Add(delay())}
		}
	}()
	for chunk := range buffer {
		time.Sleep(time.Until(chunk.due))
		_, _ = to.Write(chunk.data) // If the reader has gone, the other direction tells the writer.
	}
	_ = to.Close()
}

type listener struct {
	address net.Addr
	conns   chan net.Conn
	open    context.Context
	close   context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error   { l.close(); return nil }
func (l *listener) Addr() net.Addr { return l.address }
