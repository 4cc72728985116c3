// Package tick serves many quiet TCP connections on a tick. The runtime wakes a
// thread for each packet, which costs more than handling a small message. A Poller
// wakes all the readers that have something at once, and then rests.
//
// When the process falls behind, the connections that it dialled are served first, then
// those that it has accepted, in turn, and new ones last.
//
// Its connections are ordinary ones, so TLS, HTTP and WebSockets run over them as they are.
package tick

import (
	"context"
	"net"
	"time"

	"github.com/lanternwork/lantern/internal/tcp"
)

// every is the least time between polls. Input after a lull is read at once.
const every = 2 * time.Millisecond

// Listener wraps a TCP listener, so that its connections are served by the poller.
func (p *Poller) Listener(inner net.Listener) net.Listener { return &listener{inner, p} }

type listener struct {
	net.Listener
	poller *Poller
}

func (l *listener) Accept() (net.Conn, error) { return l.poller.accept(l.Listener) }

// DialContext is like that of [net.Dialer].
func (p *Poller) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := tcp.Dialer().DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return p.adopt(conn, false)
}
