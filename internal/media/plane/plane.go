// Package plane is a worker's media plane: its UDP sockets, ICE, and a forwarder for each room.
//
// Each socket has a Loop, which is one goroutine. A room has a partition on each loop that
// it uses, and a partition has a peer for each of its participants. Loops own all of these.
//
// The room's owner runs on another goroutine. It holds a Room and its Peers, which are
// only handles: their methods are commands, which are queued for the loops and take
// effect in order. The loops answer with Events. Neither side ever waits for the other.
package plane

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media/handshake"
)

// Plane is the worker's loops. Any goroutine may use it once they have been added.
type Plane struct {
	now        func() time.Duration
	handshaker Handshaker
	loops      []*Loop
}

// Handshaker agrees SRTP keys with clients. It is a handshake.Server, except in simulations.
type Handshaker interface {
	Start(handshake.Client) handshake.Session
}

// New returns a Plane without loops. now is the worker's monotonic clock.
func New(now func() time.Duration, handshaker Handshaker) *Plane {
	return &Plane{now: now, handshaker: handshaker}
}

// Progressing reports whether every loop has lately come round, or has nothing to do.
func (p *Plane) Progressing() bool {
	now := p.now()
	return !slices.ContainsFunc(p.loops, func(l *Loop) bool { return !l.progressing(now) })
}

// Load is what a Plane carries.
type Load struct {
	People int
	// Busy is the share of the loops' time that is in use. A loop that sheds counts as full.
	Busy float32
	// These are running totals, with IP and UDP headers.
	SentBytes, ReceivedBytes uint64
}

// Load returns the present load.
func (p *Plane) Load() (load Load) {
	for _, l := range p.loops {
		load.People += int(l.people.Load())
		load.SentBytes += l.meter.totalSent.Load()
		load.ReceivedBytes += l.meter.totalReceived.Load()
		load.Busy += l.pressure() / float32(len(p.loops))
	}
	return load
}
