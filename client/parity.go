package client

import (
	"time"

	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/parity"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// unwrapParity takes RED off r.packet, which came with a header as a plain packet. Parity gives its place to the packet
// that it brings back, if any. It returns the header of what is then there.
func (r *receiver) unwrapParity(s source, plain []byte, header *rtp.Header, now time.Duration) *rtp.Header {
	p := &r.packet
	if s.decoder == nil {
		s.decoder = &parity.Decoder{SequenceID: sequenceExtension}
	}
	inner, payload := p.Payload[0], p.Payload[1:]
	if inner != parityType {
		s.decoder.Keep(p.Index, plain, plain[payloadStart(plain, header):])
		header.PayloadType, p.Payload = inner, payload
		return header
	}
	p.Payload = nil
	lost, index := s.decoder.Recover(p.Index, payload)
	if lost == nil || len(lost.CSRC) < 2 || lost.CSRC[0] != header.CSRC[0] { //mutant:parity-of-one-epoch
		return header
	}
	r.unwrapVideo(s, header, now) // Its own index has come.
	p.Track, p.Index, p.Timestamp, p.Payload, p.Recovered, p.tag = lost.CSRC[1], index, lost.Timestamp, lost.Payload, true, 0
	if len(lost.CSRC) > 2 {
		p.tag = media.Tag(lost.CSRC[2])
	}
	return &lost.Header
}

// leastTrip is the shorter of the last two round trips, since one late answer says little of the path.
func (i *ice) leastTrip() time.Duration { return min(i.trips[0], i.trips[1]) }

// protects reports whether the layer's packets need parity, and the worker takes it.
func (e *encoding) protects(now time.Duration) bool {
	c, cfg := e.track.c, &e.track.cfg
	camera := e.track.video && !cfg.H264 && cfg.Source != signalpb.Source_SOURCE_SCREEN
	return camera && c.transport.uplink.wantsParity(now) && c.transport.ice.leastTrip() >= parity.Distant && c.session.route.GetTakesParity()
}

// protect returns a packet that is about to take the layer's next index: in RED, if parity is to cover it.
func (e *encoding) protect(packet []byte, now time.Duration) []byte {
	if !e.protects(now) {
		return packet
	}
	e.parity.Add(e.media.index, packet, sequenceExtension, now)
	return parity.Wrap(packet, videoRedType)
}

// addParity follows a frame.
func (e *encoding) addParity(b *burst, keyframe bool, timestamp uint32, now time.Duration) {
	if !keyframe && !e.parity.Due(now) {
		return
	}
	for payload := range e.parity.Take() {
		p := e.remember(now)
		*p = sent{payload: p.payload[:0]} // It is never sent again.
		e.packets, e.octets = e.packets+1, e.octets+uint32(1+len(payload))
		b.addRTP(&e.media, append(append(e.header(b, &e.media, videoRedType, timestamp, nil), parityType), payload...)) //mutant:uplink-parity-index
	}
}
