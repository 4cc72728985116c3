package plane

import (
	"bytes"
	"time"

	"github.com/lanternwork/lantern/internal/udp"
)

// pathSwitchLimit bounds the wait for an old owner that does not answer.
const pathSwitchLimit = 40 * time.Millisecond

// pathSwitch is a client's change from a drain's relay to the direct path.
// Firefox closes its old socket when its check is answered, and loses whatever
// is still in the relay. So the successor sends an empty datagram after the
// last relayed one, and holds the answer and the media until that comes back.
type pathSwitch struct {
	until time.Duration
	held  []heldDatagram
}

type heldDatagram struct {
	to   udp.Path
	data []byte
}

func (p *peer) startPathSwitch() {
	part := p.partition
	part.Owner.Notify(Moved{p.handle})
	if !p.relay.carried {
		return
	}
	p.pathSwitch = &pathSwitch{until: part.now() + pathSwitchLimit}
	part.pathSwitch = append(part.pathSwitch, p)
	p.markRelay()
}

// queue is the way to the socket for all that a peer is sent.
func (p *peer) queue(to udp.Path, datagram []byte) {
	if c := p.pathSwitch; c != nil {
		c.held = append(c.held, heldDatagram{to, bytes.Clone(datagram)})
		return
	}
	p.partition.traffic.sent(len(datagram))
	p.partition.loop.send(to, datagram)
}

func (p *peer) endPathSwitch() {
	if c := p.pathSwitch; c != nil {
		p.pathSwitch = nil
		for _, d := range c.held {
			p.queue(d.to, append(p.Buffer(), d.data...))
		}
	}
}

// expirePathSwitches ends those that have waited long enough; they are in order of time.
func (part *partition) expirePathSwitches() {
	for len(part.pathSwitch) > 0 {
		p := part.pathSwitch[0]
		if p.pathSwitch != nil && part.now() < p.pathSwitch.until {
			return
		}
		p.endPathSwitch()
		part.pathSwitch = part.pathSwitch[1:]
	}
}

func (part *partition) dropPathSwitches() {
	for _, p := range part.pathSwitch {
		p.pathSwitch = nil
	}
}
