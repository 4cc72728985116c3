package worker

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
	l, o := p.partition, p.partition.owner
	p.pathSwitch = &pathSwitch{until: l.now() + pathSwitchLimit}
	l.pathSwitch = append(l.pathSwitch, p)
	l.toPrevious.add(p.id, nil)
	o.post(func() { delete(o.handoff.unmoved, p.id) })
}

// queue is the way to the socket for all that a peer is sent.
func (p *peer) queue(to udp.Path, datagram []byte) {
	if c := p.pathSwitch; c != nil {
		c.held = append(c.held, heldDatagram{to, bytes.Clone(datagram)})
		return
	}
	p.partition.loop.socket.Queue(to, datagram)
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
func (l *partition) expirePathSwitches() {
	for len(l.pathSwitch) > 0 {
		p := l.pathSwitch[0]
		if p.pathSwitch != nil && l.now() < p.pathSwitch.until {
			return
		}
		p.endPathSwitch()
		l.pathSwitch = l.pathSwitch[1:]
	}
}

func (l *partition) dropPathSwitches() {
	for _, p := range l.pathSwitch {
		p.pathSwitch = nil
	}
}
