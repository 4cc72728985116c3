package link

import (
	"context"
	"net"

	"github.com/lanternwork/lantern/internal/tcp"
)

// Dialer makes the connection under a link.
type Dialer interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

// Network is a Dialer that also has the listeners.
type Network interface {
	Dialer
	ListenAt(address string) (net.Listener, error)
}

type dialerKey struct{}

// WithDialer has every Dial under the returned context use d in place of TCP. If d is a Network, so does every Listen.
func WithDialer(ctx context.Context, d Dialer) context.Context {
	return context.WithValue(ctx, dialerKey{}, d)
}

// DialerOrTCP is DialerOf, but gives TCP in place of none.
func DialerOrTCP(ctx context.Context) Dialer {
	if dialer := DialerOf(ctx); dialer != nil {
		return dialer
	}
	return overTCP{}
}

type overTCP struct{}

func (overTCP) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return tcp.Dial(ctx, network, address)
}

// Listen opens an address on the context's network.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	if network, ok := DialerOf(ctx).(Network); ok {
		return network.ListenAt(address)
	}
	return new(net.ListenConfig).Listen(ctx, "tcp", address)
}
