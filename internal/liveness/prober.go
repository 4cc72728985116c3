package liveness

import (
	"crypto/rand"
	"net/netip"
	"time"

	"github.com/lanternwork/lantern/internal/udp"
)

// Prober is a store node's side: it asks workers directly whether they are running.
type Prober struct {
	socket  Socket
	key     probeKey
	started time.Time
}

// NewProber returns a prober that has the socket to itself.
func NewProber(socket Socket) *Prober {
	p := &Prober{socket: socket, started: time.Now()}
	rand.Read(p.key[:])
	return p
}

// Probe queues a probe, which Flush sends.
func (p *Prober) Probe(now time.Time, worker uint64, address netip.AddrPort) {
	p.socket.Queue(udp.Path{Remote: address}, p.key.appendProbe(p.socket.Buffer(), worker, now.Sub(p.started)))
}

// Flush sends the queued probes.
func (p *Prober) Flush() { p.socket.Flush() }

// Receive passes on the answers that are waiting, and reports whether that was all of them.
// An answer shows that its worker ran after the probe was sent, so a replayed one shows nothing new.
func (p *Prober) Receive(answered func(worker uint64, sent time.Time)) (caughtUp bool) {
	return receive(p.socket, func(d *udp.Datagram) {
		if worker, sent, ok := p.key.openAnswer(d.Data); ok {
			answered(worker, p.started.Add(sent))
		}
	})
}
