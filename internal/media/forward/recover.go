package forward

import (
	"time"

	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/internal/media/parity"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A distant publisher sends parity with her video. The worker uses it, and passes none of it on.

// maxParityRun is the most parity packets in a row that are taken to have been lost.
const maxParityRun = 16

// wrapping is what a video packet had in RED. The zero value is that of any other packet.
type wrapping struct {
	// whole is the payload as it came, with any padding. parity is that of a parity packet, without RED's byte.
	whole, parity []byte
}

// unwrapVideo takes RED off a packet, whose header then has the payload type that it would have had without. Parity leaves no payload.
// payload is whole without its padding.
func unwrapVideo(t *signalpb.Transport, header *rtp.Header, whole, payload []byte) ([]byte, wrapping) {
	const sequenceSize = 2
	switch payloadType := uint32(header.PayloadType); {
	case payloadType == 0 || !media.TakesParity(t):
	case payloadType == t.VideoRedRtxPayloadType && len(payload) > sequenceSize:
		header.PayloadType = media.RTXOf(t, payload[sequenceSize])
		if header.PayloadType == 0 {
			header.PayloadType = uint8(t.Vp8RtxPayloadType)
			return nil, wrapping{}
		}
		copy(payload[1:], payload[:sequenceSize])
		return payload[1:], wrapping{}
	case payloadType == t.VideoRedRtxPayloadType:
		header.PayloadType = uint8(t.Vp8RtxPayloadType)
		return nil, wrapping{}
	case payloadType != t.VideoRedPayloadType || len(payload) == 0:
	case uint32(payload[0]) == t.ParityPayloadType:
		return nil, wrapping{whole, payload[1:]}
	case media.RTXOf(t, payload[0]) != 0:
		header.PayloadType = payload[0]
		return payload[1:], wrapping{whole: whole}
	default:
		return nil, wrapping{}
	}
	return payload, wrapping{}
}

// arrivedWrapped is arrived for a video packet that came in RED, as a datagram.
func (l *layer) arrivedWrapped(in *inbound, p *Packet, datagram []byte, w wrapping, now time.Duration) {
	t, at := l.track.publisher.transport, p.Index-indexBase
	if in.decoder == nil {
		in.decoder = &parity.Decoder{SequenceID: uint8(t.TransportSequenceExtension)}
	}
	if w.parity == nil {
		in.decoder.Keep(at, datagram, w.whole)
		l.arrived(in, p, now)
		l.passOverParity(p, now)
		return
	}
	if l.next == 0 || l.in != in {
		return
	}
	p.parity, p.Marker = true, false
	l.arrived(in, p, now)
	if lost, index := in.decoder.Recover(at, w.parity); lost != nil {
		*p = Packet{Timestamp: lost.Timestamp, Marker: lost.Marker, Payload: lost.Payload, Level: silentLevel}
		p.Codec = media.CodecOf(l.track.info, t, lost.PayloadType)
		if orientation := extension(&lost.Header, t.OrientationExtension); len(orientation) > 0 {
			p.Orientation = orientation[0]
		}
		l.repaired(uint16(index), p, now)
	}
}

// passOverParity fills the holes between a packet and the frame before it, if no frame is missing there.
// They were parity, which nobody sends again, and some viewers would wait for them.
func (l *layer) passOverParity(p *Packet, now time.Duration) {
	if !p.info.Start || !p.info.Numbered() {
		return
	}
	before := l.neighbour(p.Index, -1)
	if before.index == 0 || !before.ends || (p.info.Picture-before.picture)&codec.PictureMask != 1 || p.Index-before.index > maxParityRun {
		return
	}
	for i := before.index + 1; i < p.Index; i++ {
		if l.at(i) == nil {
			l.admit(&Packet{Index: i, Timestamp: before.timestamp - l.timeline.shift.timestamp, parity: true}, now)
		}
	}
}
