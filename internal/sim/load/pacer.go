package load

import (
	"net/netip"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
)

// pacingFactor is a browser's: it sends at that many times the encoder's rate.
const pacingFactor = 2.5

// pacer spreads the packets of each video layer's frames.
type pacer struct {
	// writing is the layer whose frame the client is sending now, or nil.
	writing *pacedLayer
	layers  []pacedLayer
}

type pacedLayer struct {
	rate  int
	link  link
	queue queue
}

func newPacer(frameSizes []int, alarm func() *timer) *pacer {
	p := &pacer{layers: make([]pacedLayer, len(frameSizes))}
	for i, size := range frameSizes {
		p.layers[i].queue.alarm = alarm()
		p.layers[i].rate = int(pacingFactor * float64(8*size*frameRate))
	}
	return p
}

// hold queues a datagram, and reports whether it did. Only a frame's own packets wait.
func (p *pacer) hold(datagram []byte, to netip.AddrPort, now time.Duration) bool {
	const vp8 = 96
	l := p.writing
	if l == nil || datagram[0]>>6 != 2 || datagram[1]&0x7f != vp8 {
		return false
	}
	l.queue.add(datagram, to, max(now, l.link.busy), max(now, l.link.busy))
	l.link.send(len(datagram), now, l.rate, check.Never)
	return true
}

// release hands on the datagrams whose turn has come.
func (p *pacer) release(now time.Duration, send func([]byte, netip.AddrPort, time.Duration)) {
	for i := range p.layers {
		p.layers[i].queue.release(now, send)
	}
}
