// Package poll reads thousands of sockets from one goroutine. Waking a
// goroutine costs more than a datagram does, so nothing here waits: the caller
// polls on a short tick, and each datagram comes with the time that it arrived.
package poll

import (
	"net/netip"
	"syscall"
	"time"
)

const (
	// MaxDatagram is the size of the largest that can be read.
	MaxDatagram = 1500
	// readBuffer has room for several slots that start on HD keyframes at once.
	readBuffer = 2 << 20
)

// MaxReadDelay is the longest that a socket is left unread. Waiting longer would save little more.
const MaxReadDelay = 32 * time.Millisecond

// ErrWouldBlock says that a Stream has nothing to read. It is temporary, so TLS carries on after it.
const ErrWouldBlock = syscall.EAGAIN

// A Handler takes a datagram, whose bytes it may change but not keep, and the
// time of its arrival since the poller's origin.
type Handler func(datagram []byte, from netip.AddrPort, at time.Duration)
