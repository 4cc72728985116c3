// Package flows is a relay's table of which client belongs to which worker, and its rules for what may
// pass. All of it comes from workers' announcements and clients' checks. It is pure: it has no clock,
// socket or lock of its own.
//
// One goroutine at a time, the writer, calls the methods in changes.go and successions.go. Others may call those in this file
// at the same time as each other, and as Refresh, Answer, Judge, Due, Successions and Behind.
package flows

import (
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/internal/udp"
)

// heardPrecision spares most packets an atomic store.
const heardPrecision = 100 * time.Millisecond

// Stream is a client's connection. Neither method may block.
type Stream interface {
	// Send queues a copy of a packet, or drops it.
	Send(packet []byte)
	Close()
}

// Table has every flow that has been announced lately.
type Table struct {
	byTransport map[ice.ID]*flow
	byClient    map[tunnel.Client]*client
}

// flow is a transport's way to the newest owner that has announced it.
type flow struct {
	id    uint64
	owner udp.Path
	// lapsed says that the owner has stopped announcing it, and is sent nothing more.
	lapsed    bool
	passwords []string
	// sendsTo is a copy of chosen for the loops, since Refresh changes that while they run.
	sendsTo atomic.Pointer[tunnel.Client]

	// The rest is the writer's.
	epoch, sequence uint64
	announced       time.Duration
	// chosen is where an owner last said that it sends, and clients are all that may send, oldest first.
	chosen    tunnel.Client
	clients   []*client
	newcomers *rate.Limiter
	// relayPort is the port on this machine that the owner sends to, or 0.
	relayPort uint16
	// inherited says that the owner has had a predecessor, and found that it has a way to the client.
	inherited, found bool
}

// client is an address or a stream that has passed a check, here or at another relay.
type client struct {
	flow   *flow
	stream Stream
	// heard is when it last sent anything to this relay, or 0, and local the address that it sent to.
	heard atomic.Int64
	local atomic.Pointer[netip.Addr]
	tunnel.Client
}

// New returns an empty table.
func New() *Table {
	return &Table{byTransport: map[ice.ID]*flow{}, byClient: map[tunnel.Client]*client{}}
}

// Check is a STUN request that was made with a flow's password.
type Check struct{ flow *flow }

// Verify returns the check that a packet is, if it is an authentic one. It may write to the packet's spare capacity.
// scratch spares an allocation.
func (t *Table) Verify(packet []byte, scratch *ice.Message) (Check, bool) {
	if len(packet) == 0 || packet[0] >= 4 || !scratch.Parse(packet) || !scratch.IsCheck() {
		return Check{}, false
	}
	f := t.byTransport[scratch.ID]
	return Check{f}, f != nil && !f.lapsed && scratch.Verify(f.passwords...) //mutant:relay-password
}

// Admitted reports whether a client already belongs to a check's flow.
func (t *Table) Admitted(from tunnel.Client, check Check) bool {
	c := t.byClient[from]
	return c != nil && c.flow == check.flow
}

// Has reports whether a stream belongs to a flow.
func (t *Table) Has(from tunnel.Client, stream Stream) bool {
	c := t.byClient[from]
	return c != nil && c.stream == stream
}

// Up returns the flow and the owner for a packet that a client sent to a local address.
func (t *Table) Up(from tunnel.Client, local netip.Addr, now time.Duration) (id uint64, owner udp.Path, ok bool) {
	c := t.byClient[from]
	if c == nil {
		return 0, udp.Path{}, false
	}
	if heard := c.heard.Load(); heard == 0 || now-time.Duration(heard) >= heardPrecision {
		if last := c.local.Load(); last == nil || *last != local {
			c.local.Store(new(local))
		}
		c.heard.Store(int64(max(now, 1)))
	}
	return c.flow.id, c.flow.owner, !c.flow.lapsed
}

// owned returns the client that a worker's datagram is for, or nil unless that worker is its newest owner.
func (t *Table) owned(h tunnel.Header, from netip.AddrPort) *client {
	c := t.byClient[h.Client]
	if c == nil ||
		c.flow.id != h.Flow || //mutant:relay-flow
		c.flow.owner.Remote != from { //mutant:relay-owner
		return nil
	}
	return c
}

// Ping reports whether a worker's ping is to be answered. A client that has never sent
// to this relay has lost its own, and is from now on sent to from a local address.
func (t *Table) Ping(h tunnel.Header, from netip.AddrPort, local netip.Addr, now time.Duration) bool {
	c := t.owned(h, from)
	if c == nil {
		return false
	}
	if c.local.Load() == nil {
		t.Up(h.Client, local, now)
	}
	return true
}

// Found takes a search that has come to a local address. It returns the answer, and the owner to send that to.
func (t *Table) Found(s tunnel.Search, local netip.Addr, now time.Duration) (h tunnel.Header, owner udp.Path, ok bool) {
	f := t.byTransport[s.Transport]
	if f == nil || f.lapsed || s != tunnel.NewSearch(s.Transport, f.id) { //mutant:relay-search
		return tunnel.Header{}, udp.Path{}, false
	}
	chosen := f.sendsTo.Load()
	if chosen == nil || chosen.Stream {
		return tunnel.Header{}, udp.Path{}, false
	}
	h = tunnel.Header{Flow: f.id, Client: *chosen}
	return h, f.owner, t.Ping(h, f.owner.Remote, local, now)
}

// Down returns the way to the client for a packet that a worker sent: a stream, or else a path.
// Only the newest owner has one, and only to a client that has sent to this relay, or for which it has pinged.
func (t *Table) Down(h tunnel.Header, from netip.AddrPort) (to udp.Path, stream Stream, ok bool) {
	c := t.owned(h, from)
	if c == nil {
		return udp.Path{}, nil, false
	}
	local := c.local.Load()
	if local == nil {
		return udp.Path{}, nil, false
	}
	return udp.Path{Remote: h.Client.Address, Local: *local}, c.stream, true
}
