// Package tick serves many quiet TCP connections on a tick. The runtime wakes a
// thread for each packet, which costs more than handling a small message. A Poller
// wakes all the readers that have something at once, and then rests.
//
// Its connections are ordinary ones, so TLS, HTTP and WebSockets run over them as they are.
package tick

import (
	"context"
	"log/slog"
	"net"
	"time"
)

// every is the least time between polls. Input after a lull is read at once.
const every = 2 * time.Millisecond

// Listener returns a listener whose TCP connections are served by the poller.
func (p *Poller) Listener(inner net.Listener) net.Listener { return &listener{inner, p} }

type listener struct {
	net.Listener
	poller *Poller
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		conn, err := l.poller.adopt(accepted)
		if err == nil {
			return conn, nil
		}
		slog.Warn("dropping a new connection", "error", err)
	}
}

// DialContext is like that of [net.Dialer].
func (p *Poller) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return p.adopt(conn)
}
