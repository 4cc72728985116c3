package media_test

import (
	"encoding/binary"
	"time"

	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media/red"
)

// utterance is what an audio frame holds.
type utterance struct {
	track    uint32
	captured time.Duration
}

// sound is what a listener has heard in this run.
type sound struct {
	frames map[utterance]uint32 // and their timestamps
	// confused counts frames under another track's id, or under two timestamps.
	redundant, confused int
}

func (p *peer) speak(timestamp uint32) {
	frame := red.Frame{Timestamp: timestamp, Data: make([]byte, 80)}
	binary.BigEndian.PutUint32(frame.Data, p.camera-1)
	binary.BigEndian.PutUint64(frame.Data[capturedAt:], uint64(p.now))
	header, payload := rtp.Header{PayloadType: opus, Timestamp: timestamp}, frame.Data
	if red.Fits(p.spoken, frame) {
		header.PayloadType, payload = redundant, red.Append(nil, opus, p.spoken, frame)
	}
	_ = header.SetExtension(levelID, []byte{30})
	p.emit(3, header, payload)
	p.spoken = frame
	if p.pads {
		p.emit(3, rtp.Header{PayloadType: redundant, Timestamp: timestamp}, nil)
	}
}

func (p *peer) listen(packet *rtp.Packet) {
	var previous red.Frame
	primary := red.Frame{Timestamp: packet.Timestamp, Data: packet.Payload}
	if packet.PayloadType == redundant {
		p.redundant++
		previous, primary, _ = red.Parse(packet.Payload, opus, packet.Timestamp)
		if late, back := red.ParseLate(packet.Payload, opus, packet.Timestamp); back > 0 {
			previous = late
		}
	}
	for _, frame := range []red.Frame{previous, primary} {
		if len(frame.Data) == 0 {
			continue
		}
		u := utterance{binary.BigEndian.Uint32(frame.Data), time.Duration(binary.BigEndian.Uint64(frame.Data[capturedAt:]))}
		p.slotOf(packet.SSRC).place(frame.Timestamp, 48, u.captured)
		if timestamp, again := p.frames[u]; u.track != packet.CSRC[1] || again && timestamp != frame.Timestamp {
			p.confused++
		}
		// What the last run had already is not counted again.
		if _, old := p.earlier[u]; !old && p.now-u.captured <= deadline {
			p.frames[u] = frame.Timestamp
		}
	}
}
