//go:build !linux

package tick

import (
	"context"
	"net"
)

// Poller leaves connections to the runtime on this system.
type Poller struct{}

// Start returns a Poller.
func Start(context.Context) (*Poller, error) { return new(Poller), nil }

func (*Poller) adopt(conn net.Conn) (net.Conn, error) { return conn, nil }
