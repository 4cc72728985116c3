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

// Backlog reports nothing, as the runtime's queue cannot be seen.
func (*Poller) Backlog() Backlog { return Backlog{} }

// Task is UnpolledTask.
func (*Poller) Task(group string, serve func()) (wake func()) { return UnpolledTask(group, serve) }

func (*Poller) accept(from net.Listener) (net.Conn, error) { return acceptUnpolled(from) }

func (*Poller) adopt(conn *net.TCPConn, _ bool) (net.Conn, error) { return newUnpolled(conn), nil }
