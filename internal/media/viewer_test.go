package media_test

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/parity"
)

// deadline is how long after capture a frame is still usable.
const deadline = 400 * ms

// viewer receives, repairs and decodes.
type viewer struct {
	// videoFeedbackOnly leaves audio out of its transport-wide feedback, as Firefox does before 152.
	videoFeedbackOnly bool
	// changedSSRCs are the SSRCs of the last route that it has followed, if any.
	changedSSRCs []uint32
	// dropsUnnamed has it drop what comes under any other new SSRC, as real clients do. Otherwise that panics.
	dropsUnnamed bool
	// patient has it ask for no keyframe, as libwebrtc does not for 3 s.
	patient bool

	arrivals feedback.Arrivals
	slots    [index.FirstVideo + videoSlots]inbound
	began    time.Duration
	// padding counts bytes, and audioGap is the longest silence of any talker.
	padding  int
	audioGap time.Duration
	// What the downlink did to audio: its longest wait in the queue, and the packets dropped.
	audioQueue   time.Duration
	audioDropped int
	sound
	earlier map[utterance]uint32
}

type inbound struct {
	highest   uint64
	losses    feedback.Losses
	parity    parity.Decoder
	reception [2]feedback.Reception // media and RTX
	waiting   map[uint64]*rtp.Packet
	next      uint64 // what the decoder needs next
	shown     time.Duration
	newest    time.Duration // the capture of the last frame decoded, however late
	asked     time.Duration
	// repeated counts the frames that were older than the last, or were that one again.
	repeated    int
	newestLayer byte
	// The last sender report's time and timestamp.
	reported  time.Duration
	timestamp uint32
	// misplaced is how much later than its capture that report puts the newest frame.
	misplaced time.Duration
	tile
}

func (s *inbound) place(timestamp uint32, perMillisecond, captured time.Duration) {
	s.misplaced = s.reported + time.Duration(int32(timestamp-s.timestamp))*ms/perMillisecond - captured
}

// tile is what a video slot has shown in this run.
type tile struct {
	usable, layer int
	// When it last changed layer, and last came out of a freeze of over 200 ms.
	switched, thawed time.Duration
}

func (p *peer) resetFigures() {
	p.began, p.padding, p.audioGap, p.audioQueue, p.audioDropped = p.now, 0, 0, 0, 0
	p.earlier, p.sound = p.frames, sound{frames: map[utterance]uint32{}}
	for i := range p.slots {
		p.slots[i].tile = tile{layer: p.slots[i].layer}
	}
}

func (p *peer) tiles() (tiles []tile) {
	for _, sub := range p.logged.Subscriptions {
		tiles = append(tiles, p.slots[index.FirstVideo+sub.Slot].tile)
	}
	return tiles
}

func (p *peer) receive(datagram []byte) {
	if datagram[1] >= 200 && datagram[1] <= 206 {
		for packet := range feedback.Packets(must(p.open.DecryptRTCP(nil, datagram, nil))) {
			if ntp, timestamp := packet.SenderInfo(); ntp != 0 && (!p.dropsUnnamed || p.slotOf(packet.Sender()) != nil) {
				s := p.slotOf(packet.Sender())
				s.reception[0].SenderReport(ntp, p.now)
				s.reported, s.timestamp = feedback.FromNTP(ntp), timestamp
			}
			p.answer(packet)
		}
		return
	}
	packet, plain := new(rtp.Packet), must(p.open.DecryptRTP(nil, datagram, nil))
	must(0, packet.Unmarshal(plain))
	if p.dropsUnnamed && p.slotOf(packet.SSRC) == nil {
		return
	}
	if !p.videoFeedbackOnly || packet.PayloadType != opus && packet.PayloadType != redundant {
		p.arrivals.Record(binary.BigEndian.Uint16(packet.GetExtension(sequenceID)), p.now)
	}
	s, sequence := p.slotOf(packet.SSRC), packet.SequenceNumber
	s.reception[packet.SSRC&1].Observe(uint64(sequence), packet.Timestamp, 90000, p.now)
	switch {
	case packet.PayloadType == opus || packet.PayloadType == redundant:
		p.listen(packet)
		if s.shown != 0 {
			p.audioGap = max(p.audioGap, p.now-s.shown)
		}
		s.shown = p.now
		return
	case packet.PayloadType == vp8RTX && len(packet.Payload) == 0:
		p.padding += len(datagram)
		return
	case packet.PayloadType == vp8RTX:
		sequence, packet.Payload = binary.BigEndian.Uint16(packet.Payload), packet.Payload[2:]
	case packet.PayloadType == videoRED:
		if lost := s.unwrap(packet, plain); lost != nil {
			p.take(s, lost.SequenceNumber, lost)
		}
	}
	p.take(s, sequence, packet)
}

// take gives a video packet to a slot's decoder.
func (p *peer) take(s *inbound, sequence uint16, packet *rtp.Packet) {
	at := index.Extend(s.highest, sequence)
	s.highest = max(s.highest, at)
	s.losses.Observe(at, p.now)
	if s.waiting == nil {
		s.waiting = map[uint64]*rtp.Packet{}
	}
	if at >= s.next {
		s.waiting[at] = packet
		p.decode(s, at)
	}
}

// slotOf returns nil for an SSRC that no route has named.
func (p *peer) slotOf(ssrc uint32) *inbound {
	if i := slices.Index(p.changedSSRCs, ssrc&^1); i >= 0 {
		return &p.slots[index.FirstAudio+i]
	}
	if ssrc >= index.InitialSSRC(len(p.slots)) {
		return nil
	}
	return &p.slots[(ssrc-index.InitialSSRC(0))/2]
}

// decode shows every frame that the packet at an index has made decodable.
func (p *peer) decode(s *inbound, at uint64) {
	startsFrame := func(packet *rtp.Packet) bool { return len(packet.Payload) > 0 && packet.Payload[0]&0x10 != 0 }
	first, last := at, at
	for s.waiting[first] != nil && !startsFrame(s.waiting[first]) {
		first--
	}
	for s.waiting[last] != nil && !s.waiting[last].Marker {
		last++
	}
	if s.waiting[first] != nil && s.waiting[last] != nil && s.waiting[first].Payload[keyAt] == 0 {
		s.next = first // a whole keyframe needs nothing before it
	}
	for ; s.waiting[s.next] != nil; s.next++ {
		packet := s.waiting[s.next]
		delete(s.waiting, s.next)
		if !packet.Marker {
			continue
		}
		captured := time.Duration(binary.BigEndian.Uint64(packet.Payload[capturedAt:]))
		if captured < s.newest || captured == s.newest && packet.Payload[layerAt] == s.newestLayer {
			s.repeated++
		}
		s.newest, s.newestLayer = captured, packet.Payload[layerAt]
		s.place(packet.Timestamp, 90, captured)
		if p.now-captured > deadline {
			continue
		}
		if layer := int(packet.Payload[layerAt]); layer != s.layer {
			s.layer, s.switched = layer, p.now-p.began
		}
		if p.now-s.shown > 200*ms {
			s.thawed = p.now - p.began
		}
		s.usable, s.shown = s.usable+1, p.now
	}
}

func (p *peer) report() {
	var blocks []byte
	for i := range p.slots {
		s, ssrc := &p.slots[i], index.InitialSSRC(i)
		p.sendRTCP(feedback.AppendNack(nil, 1, ssrc, s.losses.Due(p.now, 2*p.up.Delay+p.up.Jitter, nil)))
		// Like a browser, it waits a second for repairs, but 200 ms for a keyframe after a jump.
		timeout := time.Second
		if s.highest > s.next+1000 {
			timeout = 200 * ms
		}
		if s.waiting[s.highest] != nil && !p.patient && p.now-max(s.shown, s.asked) > timeout {
			s.asked = p.now
			p.sendRTCP(feedback.AppendPLI(nil, 1, ssrc))
		}
		for rtx := range s.reception {
			if p.now%time.Second == 0 && s.reception[rtx].Fresh() {
				blocks = s.reception[rtx].AppendBlock(blocks, ssrc+uint32(rtx), p.now)
			}
		}
	}
	if p.now%time.Second == 0 {
		p.sendRTCP(feedback.AppendReceiverReport(nil, 1, blocks))
	}
	for p.now%(100*ms) == 0 && p.arrivals.Pending() {
		p.sendRTCP(p.arrivals.AppendFeedback(nil, 1, 0))
	}
}

func (p *peer) sendRTCP(packet []byte) {
	if len(packet) > 0 {
		p.up.Send(must(p.seal.EncryptRTCP(nil, packet, nil)), p.now)
	}
}
