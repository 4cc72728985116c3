package worker

import (
	"bytes"
	"net/netip"
	"time"
)

// crossingLimit bounds the wait for an old owner that does not answer.
const crossingLimit = 40 * time.Millisecond

// crossing is a client's change from a drain's relay to the direct path.
// Firefox closes its old socket when its check is answered, and loses whatever
// is still in the relay. So the successor sends an empty datagram after the
// last relayed one, and holds the answer and the media until that comes back.
type crossing struct {
	until time.Duration
	held  []heldDatagram
}

type heldDatagram struct {
	to   netip.AddrPort
	data []byte
}

func (p *peer) startCrossing() {
	l, o := p.lane, p.lane.owner
	p.crossing = &crossing{until: l.now() + crossingLimit}
	l.crossing = append(l.crossing, p)
	l.toPrevious.add(p.id, nil)
	o.post(func() { delete(o.handoff.unmoved, p.id) })
}

// queue is the way to the socket for all that a peer is sent.
func (p *peer) queue(to netip.AddrPort, datagram []byte) {
	if c := p.crossing; c != nil {
		c.held = append(c.held, heldDatagram{to, bytes.Clone(datagram)})
		return
	}
	p.lane.loop.socket.Queue(to, datagram)
}

func (p *peer) endCrossing() {
	if c := p.crossing; c != nil {
		p.crossing = nil
		for _, d := range c.held {
			p.queue(d.to, append(p.Buffer(), d.data...))
		}
	}
}

// expireCrossings ends those that have waited long enough; they are in order of time.
func (l *lane) expireCrossings() {
	for len(l.crossing) > 0 {
		p := l.crossing[0]
		if p.crossing != nil && l.now() < p.crossing.until {
			return
		}
		p.endCrossing()
		l.crossing = l.crossing[1:]
	}
}

func (l *lane) dropCrossings() {
	for _, p := range l.crossing {
		p.crossing = nil
	}
}
