package worker

import (
	"context"
	"crypto/tls"
	"time"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// giftTimeout is how long a successor waits before it treats the old owner as
	// crashed. Media flows for most of that wait, so it can be generous.
	giftTimeout = 400 * time.Millisecond
	// A relay ends when every client has moved and it has been idle, or in any
	// case after relayLimit.
	relayIdle  = 400 * time.Millisecond
	relayLimit = 5 * time.Second
	// A replaced owner that is never asked for its gift stops once its clients
	// have been gone for this long.
	replacedIdle = 2 * time.Second
)

// handoff is an owner's dealings with the owners before and after it.
type handoff struct {
	claim *logpb.Claim
	cause string
	// seamless says that the room began with a gift.
	seamless bool

	// previous relays for the clients in unmoved. relayed is its last use.
	previous conn
	unmoved  map[uint32]bool
	relayed  time.Duration

	next      conn
	successor *logpb.Claim
}

func (h *handoff) close() {
	for _, c := range []conn{h.previous, h.next} {
		if c != nil {
			c.Close()
		}
	}
	h.previous, h.next = nil, nil
}

func (o *owner) tickHandoff(now time.Duration) {
	h, age := &o.handoff, now-o.since
	switch {
	case o.phase == starting && age > giftTimeout:
		o.noGift()
	case o.phase == relaying && age > relayLimit+time.Second:
		o.stop()
	case o.phase == replaced && age > replacedIdle:
		o.stopIfDeserted(now)
	case h.previous != nil && (age > relayLimit || len(h.unmoved) == 0 && now-h.relayed > relayIdle):
		o.previousGone()
	}
}

// fetchGift is the successor's end of the link.
func fetchGift(ctx context.Context, o *owner, claim *logpb.Claim, config *tls.Config) {
	defer o.post(o.previousGone)
	dial, cancel := context.WithTimeout(ctx, giftTimeout)
	defer cancel()
	c, err := link.Dial(dial, claim.GetPrevious().GetAddress(), config)
	if err != nil {
		return
	}
	defer c.Close()
	defer context.AfterFunc(ctx, c.Close)()
	c.SetReadDeadline(time.Now().Add(giftTimeout + relayLimit + time.Second))
	c.Send(&clusterpb.GiftRequest{Room: o.name, Claim: claim})
	gift := &clusterpb.Gift{}
	if c.Receive(gift) != nil {
		return
	}
	o.post(func() { o.inherit(gift, c) })
	relay(c, o, o.fromPrevious)
}

// serveSuccessor is the old owner's end. The request itself is proof that the
// claim has committed, and it often comes before the store's Revoke.
func (w *worker) serveSuccessor(c *link.Conn) {
	c.SetReadDeadline(time.Now().Add(giftTimeout + relayLimit + time.Second))
	request := &clusterpb.GiftRequest{}
	if c.Receive(request) != nil {
		return
	}
	if o := w.owner(request.Room, request.Claim.GetEpoch()-1); o != nil {
		o.post(func() { o.surrender(c, request.Claim) })
		relay(c, o, o.fromNext)
		o.post(func() { o.nextGone(c) })
	}
}

func relay(c *link.Conn, o *owner, handle func(*clusterpb.Relay)) {
	for {
		m := &clusterpb.Relay{}
		if c.Receive(m) != nil {
			return
		}
		o.post(func() { handle(m) })
	}
}

// surrender stops the room for good and sends its gift, once. It takes two
// rounds, so that each lane has had all that the others forwarded to it.
func (o *owner) surrender(next conn, claim *logpb.Claim) {
	if !o.forwarding() {
		next.Close()
		return
	}
	o.enter(relaying)
	o.revoked.Store(true)
	o.handoff.next, o.handoff.successor = next, claim
	gift := &clusterpb.Gift{Demands: map[uint32]uint32{}}
	for id, d := range o.demands {
		gift.Demands[id] = d.layers
	}
	parts := make([]*clusterpb.Gift, len(o.lanes))
	o.round(func(_ int, l *lane) { l.cut = true }, func() {
		o.round(func(i int, l *lane) { parts[i] = l.media.Surrender(l.now()) }, func() {
			for i, part := range parts {
				if i == 0 {
					gift.Seats = part.Seats
				}
				gift.Members, gift.Layers = append(gift.Members, part.Members...), append(gift.Layers, part.Layers...)
			}
			next.Send(gift)
			o.eachLane(func(l *lane) { l.toNext.conn = next })
			o.detachAll()
		})
	})
}

// inherit starts the room from a gift, unless it has come too late.
func (o *owner) inherit(gift *clusterpb.Gift, previous conn) {
	if o.phase != starting {
		previous.Close()
		return
	}
	h, now := &o.handoff, o.clock()
	h.seamless, h.previous, h.unmoved, h.relayed = true, previous, map[uint32]bool{}, now
	for _, member := range gift.Members {
		if p := o.people[member.Participant]; p != nil && p.keyed && member.Live {
			h.unmoved[p.id] = true
		}
	}
	for _, l := range o.lanes {
		l.toPrevious.conn = previous
		l.media.Inherit(gift, now)
	}
	for id, layers := range gift.Demands {
		if d := o.demands[id]; d != nil {
			d.inherit(layers, now)
		}
	}
	o.begin()
}

// noGift has the room claimed again, as after a crash.
func (o *owner) noGift() {
	o.log.Warn("no gift came", "from", o.handoff.claim.GetPrevious().GetName())
	o.release(clusterpb.Release_REASON_RECLAIM)
}

func (o *owner) previousGone() {
	if o.phase == starting {
		o.noGift()
	} else if h := &o.handoff; h.previous != nil {
		h.previous.Close()
		h.previous = nil
		o.eachLane(func(l *lane) { l.toPrevious.conn = nil })
	}
}

func (o *owner) nextGone(next conn) {
	if o.phase == relaying && o.handoff.next == next {
		o.stop()
	}
}

// fromPrevious takes what clients sent to the old owner's address.
func (o *owner) fromPrevious(m *clusterpb.Relay) {
	o.handoff.relayed = o.clock()
	o.distribute(m, func(p *peer, datagram []byte) {
		if len(datagram) == 0 {
			p.endCrossing()
		} else if !p.lane.toPrevious.stale {
			p.receiveMedia(datagram)
		}
	})
}

// fromNext takes what the successor sends to clients that have not moved.
func (o *owner) fromNext(m *clusterpb.Relay) {
	o.distribute(m, func(p *peer, datagram []byte) {
		if len(datagram) == 0 {
			p.lane.toNext.add(p.id, nil) // See crossing.
		} else if !p.lane.toNext.stale {
			p.sendCopy(datagram)
		}
	})
}

func (o *owner) distribute(m *clusterpb.Relay, handle func(*peer, []byte)) {
	o.eachLane(func(l *lane) {
		for _, d := range m.Datagrams {
			if p := l.peers[d.Participant]; p != nil {
				handle(p, d.Data)
			}
		}
	})
}

// stopIfDeserted ends a replaced owner whose successor must have failed. While
// clients still send here it goes on, as the store may be down.
func (o *owner) stopIfDeserted(now time.Duration) {
	heard := make([]time.Duration, len(o.lanes))
	o.round(func(i int, l *lane) { heard[i] = l.media.Heard() }, func() {
		for _, at := range heard {
			if now-at < replacedIdle {
				return
			}
		}
		if o.phase == replaced {
			o.stop()
		}
	})
}
