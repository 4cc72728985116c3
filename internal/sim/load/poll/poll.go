// Package poll reads thousands of UDP sockets from one goroutine. Waking a
// goroutine costs more than a datagram does, so nothing here waits: the caller
// polls on a short tick, and each datagram comes with the time that it arrived.
package poll

import (
	"net/netip"
	"time"
)

const (
	maxDatagram = 1500
	// readBuffer has room for several slots that start on HD keyframes at once.
	readBuffer = 2 << 20
)

// A Handler takes a datagram, whose bytes it may change but not keep, and the
// time of its arrival since the poller's origin.
type Handler func(datagram []byte, from netip.AddrPort, at time.Duration)
