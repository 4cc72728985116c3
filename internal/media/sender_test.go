package media_test

import (
	"encoding/binary"
	"time"

	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/red"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A payload holds a VP8 descriptor, the frame's first byte, its layer, and the time of capture.
const keyAt, layerAt, capturedAt = 6, 7, 8

// sender publishes as a browser does: three layers at 30 frames a second that vary by a fifth, and
// keyframes of eight times the size, on all layers and at most every 300 ms.
type sender struct {
	camera   uint32
	rates    []uint32 // of its layers; hd unless set before it publishes
	temporal bool     // three temporal layers
	talks    bool
	pads     bool // follows each audio frame with an empty packet
	// encoding is how long a frame takes from the camera to the wire. A sender that sets it also sends sender reports.
	encoding time.Duration
	// screen makes its video a screen's, and gives the bytes of a frame at some moment, or 0 for none.
	screen func(now time.Duration, key bool) int
	// pacer is nil if its video leaves at once.
	pacer *uplinkPacer

	streams   [4]outbound // the layers, then audio
	frame     int         // since the keyframe
	picture   uint16
	spoken    red.Frame
	asked     bool
	keyframe  time.Duration
	keyframes int
	requests  int   // for keyframes
	audioLoss uint8 // the last fraction reported
}

type outbound struct {
	sequence, rtxSequence uint16
	history               [1024]*rtp.Packet
}

var hd = []uint32{150_000, 500_000, 1_700_000}

func ssrcOf(stream int) uint32 { return uint32(10 + 2*stream) }

func (p *peer) publish(talks, temporal bool) *peer {
	add := func(codec signalpb.Codec, layers ...*signalpb.Layer) uint32 {
		t := &signalpb.Track{Id: uint32(len(p.tracks) + 1), Participant: p.member.ID(), Codec: codec, Mid: codec.String(), Layers: layers}
		if p.screen != nil && codec == signalpb.Codec_CODEC_VP8 {
			t.Source = signalpb.Source_SOURCE_SCREEN
		}
		p.tracks = append(p.tracks, t)
		p.room.Publish(t)
		return t.Id
	}
	if p.rates == nil {
		p.rates = hd
	}
	var layers []*signalpb.Layer
	for i, rate := range p.rates {
		layers = append(layers, &signalpb.Layer{Rid: "qhf"[i : i+1], Bitrate: rate, Ssrc: ssrcOf(i), RtxSsrc: ssrcOf(i) + 1})
	}
	add(signalpb.Codec_CODEC_OPUS, &signalpb.Layer{Ssrc: ssrcOf(3)})
	p.camera, p.talks, p.temporal, p.asked = add(signalpb.Codec_CODEC_VP8, layers...), talks, temporal, true
	return p
}

func (p *peer) capture() {
	if p.pacer != nil {
		p.pacer.release(p.now, p.transmit)
	}
	tick := int(p.now/ms) + 7*int(p.camera)
	for stream := 0; p.encoding > 0 && tick%1000 == 0 && stream < len(p.streams); stream++ {
		rate := [...]int{90, 90, 90, 48}[stream]
		p.sendRTCP(feedback.AppendSenderReport(nil, ssrcOf(stream), feedback.NTP(p.now-time.Hour), uint32(rate*tick), 0, 0))
	}
	if p.talks && tick%20 == 0 {
		p.speak(uint32(48 * tick))
	}
	if p.camera == 0 || p.screen == nil && tick*30%1000 >= 30 || p.screen != nil && p.screen(p.now, false) == 0 {
		return
	}
	p.frame, p.picture = p.frame+1, p.picture+1
	scale, interframe, temporal := 0.8+0.4*p.random.Float64(), byte(1), byte(0)
	if p.asked {
		p.asked, p.keyframe, p.frame, p.keyframes = false, p.now, 0, p.keyframes+1
		scale, interframe = 8*scale, 0
	}
	if p.temporal {
		const layerSync = 0x20
		temporal = [4]byte{0, 2<<6 | layerSync, 1<<6 | layerSync, 2 << 6}[p.frame%4]
	}
	for layer, rate := range p.rates {
		size := int(scale * float64(rate) / 8 / 30)
		if p.screen != nil {
			size = p.screen(p.now, interframe == 0)
		}
		packets := size/1200 + 1
		for i := range packets {
			payload := make([]byte, size/packets)
			copy(payload, []byte{0x80, 0xe0, 0x80 | byte(p.picture>>8), byte(p.picture), 0, temporal, interframe, byte(layer)})
			if i == 0 {
				payload[0] |= 0x10
			}
			binary.BigEndian.PutUint64(payload[capturedAt:], uint64(p.now-p.encoding))
			p.emit(layer, rtp.Header{PayloadType: vp8, Timestamp: uint32(90 * (tick - int(p.encoding/ms))), Marker: i == packets-1}, payload)
		}
	}
}

func (p *peer) emit(stream int, header rtp.Header, payload []byte) {
	s := &p.streams[stream]
	s.sequence++
	header.Version, header.SSRC, header.SequenceNumber = 2, ssrcOf(stream), s.sequence
	packet := &rtp.Packet{Header: header, Payload: payload}
	s.history[int(s.sequence)%len(s.history)] = packet
	p.sendRTP(packet)
}

func (p *peer) sendRTP(packet *rtp.Packet) {
	if p.pacer != nil {
		p.pacer.add(packet)
	} else {
		p.transmit(packet)
	}
}

func (p *peer) transmit(packet *rtp.Packet) {
	p.up.Send(must(p.seal.EncryptRTP(nil, must(packet.Marshal()), nil)), p.now)
}

func (p *peer) answer(request feedback.Packet) {
	if request.Kind() == feedback.KeyframeRequest {
		p.asked, p.requests = p.asked || p.now-p.keyframe >= 300*ms, p.requests+1
	}
	for block := range request.Blocks() {
		if block.SSRC == ssrcOf(3) {
			p.audioLoss = block.FractionLost
		}
	}
	for sequence := range request.Nacked() {
		s := &p.streams[(request.Media()-ssrcOf(0))/2]
		if old := s.history[int(sequence)%len(s.history)]; old != nil && old.SequenceNumber == sequence {
			s.rtxSequence++
			rtx := rtp.Packet{Header: old.Header, Payload: append(binary.BigEndian.AppendUint16(nil, sequence), old.Payload...)}
			rtx.SSRC, rtx.PayloadType, rtx.SequenceNumber = old.SSRC+1, vp8RTX, s.rtxSequence
			p.sendRTP(&rtx)
		}
	}
}
