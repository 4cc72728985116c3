package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/bwe"
)

const (
	meterWindow = time.Second
	// Each window moves the rates by this fraction of the way, so that a
	// keyframe adds less than the allocator's hysteresis.
	meterInertia = 4
	// packetOverhead is the RTP header that a slot writes, the SRTP tag, and UDP and IP.
	packetOverhead = 28 + 16 + bwe.Headers
)

// meter measures what a layer weighs, in bits and packets a second. A publisher's declared
// bitrate is only a limit, and a still picture takes a small part of it.
type meter struct {
	// rates[t] includes the temporal layers below t. All are 0 until a window ends.
	rates, packetRates [allTemporal]int
	bytes, packets     [allTemporal]int32
	since              time.Duration
}

// measure counts a packet of the layer.
func (l *layer) measure(p *Packet, now time.Duration) {
	if len(p.Payload) == 0 {
		return
	}
	m := &l.meter
	if span := now - m.since; span >= meterWindow {
		if now-l.heard < meterWindow { // Otherwise the layer had stopped.
			m.close(span, l.declaredRate())
		}
		m.bytes, m.packets, m.since = [allTemporal]int32{}, [allTemporal]int32{}, now
	}
	temporal := min(p.info.Temporal, allTemporal-1)
	m.bytes[temporal] += int32(len(p.Payload) + packetOverhead)
	m.packets[temporal]++
}

func (m *meter) close(span time.Duration, declared int) {
	var sample [allTemporal]float64
	total := 0.0
	for t, bytes := range m.bytes {
		total += float64(bytes) * 8 / span.Seconds()
		sample[t] = total
	}
	old, scale, share := float64(m.rates[allTemporal-1]), 1.0, 1.0/meterInertia
	switch {
	case old == 0:
		// The first window holds a keyframe, which says little of those to come.
		share = 1
		if declared > 0 {
			scale = min(1, float64(declared)/max(total, 1))
		}
	case total > 2*old:
		share = 0.5
	}
	packets := 0.0
	for t := range m.rates {
		packets += float64(m.packets[t]) / span.Seconds()
		m.packetRates[t] += int(share * (scale*packets - float64(m.packetRates[t])))
		m.rates[t] += int(share * (scale*sample[t] - float64(m.rates[t])))
	}
}

// declaredRate adds its packets' overhead to the publisher's figure. It is 0 if there is none.
func (l *layer) declaredRate() int {
	return int(l.track.info.Layers[l.number].Bitrate) + int(8*l.declaredPacketRate())*packetOverhead
}

// declaredPacketRate assumes 30 frames a second, each of which leaves half a packet empty.
func (l *layer) declaredPacketRate() float64 {
	rate := l.track.info.Layers[l.number].Bitrate
	if rate == 0 {
		return 0
	}
	return float64(rate)/1200/8 + 30/2
}

// packetRate returns the layer's packets a second up to a temporal layer. One that has stopped keeps its last.
func (l *layer) packetRate(temporal uint8) float64 {
	if l.meter.rates[allTemporal-1] == 0 {
		return l.declaredPacketRate()
	}
	return float64(l.meter.packetRates[min(temporal, allTemporal-1)])
}

// unweighed reports that a successor has only the declared rate to go by. The
// old owner may have played the layer for much less, as a still picture or at a
// lower frame rate, so that figure alone must not pause a tile. If the layer is
// as heavy as declared, the pacer keeps it within the link until it is weighed.
func (l *layer) unweighed(now time.Duration) bool {
	return l.meter.rates[allTemporal-1] == 0 && now-l.track.room.started < 2*meterWindow
}

// rates returns the layer's rate up to each temporal layer.
func (l *layer) rates() [allTemporal]int {
	if l.meter.rates[allTemporal-1] > 0 {
		return l.meter.rates
	}
	rate := max(l.declaredRate(), 1)
	return [allTemporal]int{rate, rate, rate}
}
