//go:build !linux

package tick

import (
	"context"
	"net"
)

// Poller leaves connections to the runtime on this system.
type Poller struct{}

// Start returns a Poller.
func Start(context.Context, func(waiting int)) (*Poller, error) { return new(Poller), nil }

func (*Poller) accept(from net.Listener) (net.Conn, error) { return from.Accept() }

func (*Poller) adopt(conn net.Conn, _ bool) (net.Conn, error) { return conn, nil }
