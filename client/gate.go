package client

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// drainHold is the longest that a new epoch waits for the old owner's last packets.
	drainHold = 60 * time.Millisecond
	// maxJump is the longest run of missing packets that is taken for loss or reordering.
	maxJump = 1000
)

var errStaleOwner = errors.New("the gateway is attached to an earlier owner")

// gate keeps media and control of an older epoch from the application.
type gate struct {
	mark uint64
	// named is the highest epoch of any authentic nomination. Packets carry only the low half, and a crash may have raised the other.
	named uint64

	// While next is set, everything of that epoch is held, in order of arrival.
	next     uint64
	until    time.Duration
	held     []func(now time.Duration)
	first    uint16 // the transport-wide number of its first packet
	hasFirst bool
}

// extend returns the epoch nearest to the mark that has these low bits.
func (g *gate) extend(low uint32) uint64 {
	if g.named > g.mark && uint32(g.named) == low {
		return g.named
	}
	return uint64(max(int64(g.mark)+int64(int32(low-uint32(g.mark))), 0))
}

// holdGate starts to hold an epoch above the mark. It lets another one through first.
func (c *Client) holdGate(epoch uint64, now time.Duration) {
	g := &c.gate
	if g.next == epoch {
		return
	}
	c.releaseGate(now)
	if epoch > g.mark {
		g.next = epoch
		c.alarm.set(&g.until, now+drainHold)
	}
}

// releaseGate raises the mark to the epoch that is held, if there is one.
func (c *Client) releaseGate(now time.Duration) {
	if c.gate.next == 0 {
		return
	}
	held := c.gate.held
	c.gate = gate{mark: c.gate.next, named: c.gate.named}
	for _, t := range c.tracks {
		t.newEpoch()
	}
	for _, pass := range held {
		if c.err == nil {
			pass(now)
		}
	}
}

func (c *Client) gateMessage(conn *connection, m *signalpb.ServerMessage, now time.Duration) {
	g, attached := &c.gate, m.GetAttached()
	if m.Epoch > g.mark {
		c.holdGate(m.Epoch, now)
	}
	if feed := m.GetFeed(); feed != nil && len(feed.Events) == 0 && m.Epoch < g.mark {
		m = &signalpb.ServerMessage{Kind: m.Kind} // it only counts positions, which no epoch can change
	}
	if m.Epoch != 0 && m.Epoch < g.mark {
		c.stats.StaleMessages++
		// Media raised the mark first. The gateway believes this delivered, so only
		// a resume gets the same from the new owner.
		if attached != nil || m.GetFeed() != nil {
			c.hangUp(errStaleOwner, now)
		}
		return
	}
	if m.Epoch > g.mark && attached != nil && (!attached.Seamless || !c.transport.receiver.active(now)) {
		c.releaseGate(now) // nothing of the old epoch is worth waiting for
	}
	if c.signal.conn != conn {
		return
	}
	if meetingID := attached.GetLife(); meetingID != 0 && c.session.Life != 0 && meetingID != c.session.Life {
		c.end(gone(ErrRoomEnded)) // Its ids name other people.
		return
	}

	// A route shows the application nothing, so it does not wait.
	if attached != nil {
		conn.open, conn.openAt = false, 0 // the gateway would drop a request with the last attachment
		c.transport.ice.lost, c.transport.confirmedStandby = false, attached.ConfirmedStandby
		c.followRoute(m.Epoch, attached.Route, attached.Seamless, now)
	} else {
		c.followRoute(m.Epoch, m.GetRoute(), false, now)
	}
	if m.Epoch > g.mark {
		g.held = append(g.held, func(now time.Duration) { c.apply(conn, m, now) })
	} else {
		c.apply(conn, m, now)
	}
}

// gatePacket takes an authentic packet that was not stale on arrival, and
// reports whether to deliver it now. Padding has no slot.
func (c *Client) gatePacket(to *slot, p *Packet, sequence uint16, now time.Duration) bool {
	g := &c.gate
	if p.Epoch > g.mark {
		c.holdGate(p.Epoch, now)
	}
	if g.next == 0 {
		return to != nil && p.Epoch == g.mark
	}
	if p.Epoch == g.next && (!g.hasFirst || int16(sequence-g.first) < 0) {
		g.first, g.hasFirst = sequence, true
	}
	if to != nil {
		kept := *p
		kept.Payload = slices.Clone(p.Payload)
		pass := func(now time.Duration) {
			c.queue(func() { to.deliver(&kept, now) })
		}
		if p.Epoch == g.next {
			g.held = append(g.held, pass)
		} else {
			pass(now) // ahead of what it may release
		}
	}
	if g.hasFirst && c.transport.receiver.order.wholeBefore(g.first, now) {
		c.releaseGate(now)
	}
	return false
}

// order knows which recent transport-wide sequence numbers have not arrived.
type order struct {
	highest uint16
	started bool
	holes   []hole // oldest first
}

type hole struct {
	sequence uint16
	since    time.Duration
}

func (o *order) record(sequence uint16, now time.Duration) {
	ahead := int16(sequence - o.highest)
	if o.started && ahead <= 0 && ahead >= -maxJump {
		o.holes = slices.DeleteFunc(o.holes, func(h hole) bool { return h.sequence == sequence })
		return
	}
	if o.started && ahead > 1 && ahead <= maxJump {
		o.expire(now)
		for s := o.highest + 1; s != sequence; s++ {
			o.holes = append(o.holes, hole{s, now})
		}
	}
	o.highest, o.started = sequence, true
}

// expire gives up on the holes that are too old to be reordering.
func (o *order) expire(now time.Duration) {
	o.holes = slices.DeleteFunc(o.holes, func(h hole) bool { return now-h.since >= drainHold })
}

func (o *order) wholeBefore(sequence uint16, now time.Duration) bool {
	o.expire(now)
	return len(o.holes) == 0 || int16(o.holes[0].sequence-sequence) > 0
}
