package phone

import (
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"github.com/lanternwork/lantern/internal/media/feedback"
)

const (
	receiverSSRC = 1 << 30
	// A decoder asks for a keyframe when a stream jumps by more than maxJump, and every keyframeTimeout while it needs one.
	maxJump, keyframeTimeout = 1000, 200 * time.Millisecond
)

// Packet is a packet of a track, without its headers. Its payload is valid only during the callback.
type Packet struct {
	SID   string
	Video bool
	// Epoch is the lower half of that of the owner who sent it. No SDK looks at it.
	Epoch   uint32
	Payload []byte
}

// receiver takes the streams that the last answer has named.
type receiver struct {
	p       *Phone
	streams []*inbound
	// packet is the last one, whose slices are used again.
	packet   rtp.Packet
	arrivals feedback.Arrivals
	lastSSRC uint32
	reportAt time.Duration
}

type inbound struct {
	ssrc          uint32
	sid           string
	video         bool
	media, repair position
	losses        feedback.Losses
	// decoding says that no keyframe is needed. Otherwise one is asked for at askAt.
	decoding bool
	askAt    time.Duration
	decoder  decoder
}

type position struct {
	highest   uint64
	started   bool
	reception feedback.Reception
}

// extend returns the index that is nearest to the highest.
func (p *position) extend(sequence uint16) uint64 {
	if !p.started {
		return uint64(sequence)
	}
	return p.highest + uint64(int16(sequence-uint16(p.highest)))
}

// expect takes an answer's SSRCs and tracks by MID.
func (r *receiver) expect(ssrcs map[string]uint32, sids map[string]string) {
	var streams []*inbound
	for i, s := range r.p.offers.sections {
		mid := strconv.Itoa(i + 1)
		if known := r.find(ssrcs[mid]); known != nil && known.sid == sids[mid] {
			streams = append(streams, known)
		} else if sids[mid] != "" {
			streams = append(streams, &inbound{ssrc: ssrcs[mid], sid: sids[mid], video: s.video})
		}
	}
	r.streams = streams
}

// find returns the stream that has an SSRC for its media or its repairs, or nil.
func (r *receiver) find(ssrc uint32) *inbound {
	if i := slices.IndexFunc(r.streams, func(s *inbound) bool { return s.ssrc == ssrc || s.video && s.ssrc+1 == ssrc }); i >= 0 {
		return r.streams[i]
	}
	return nil
}

func (r *receiver) takeRTP(d []byte, now time.Duration) {
	h := &r.packet.Header
	plain, err := r.p.path.in.DecryptRTP(d, d, h)
	if err != nil {
		return
	}
	// As in libwebrtc, a packet counts for the bandwidth estimate even if no stream takes it.
	if number := h.GetExtension(sequenceID); len(number) == 2 {
		r.arrivals.Record(binary.BigEndian.Uint16(number), now)
		r.lastSSRC = h.SSRC
	}
	s := r.find(h.SSRC)
	if s == nil || len(h.CSRC) == 0 || r.packet.Unmarshal(plain) != nil {
		return
	}
	at, rate, payload := &s.media, audioRate, r.packet.Payload
	if h.SSRC != s.ssrc {
		at = &s.repair
	}
	if s.video {
		rate = videoRate
	}
	index := at.extend(h.SequenceNumber)
	jumped := at.started && index > at.highest+maxJump
	at.highest, at.started = max(at.highest, index), true
	at.reception.Observe(index, h.Timestamp, rate, now)
	switch {
	case !s.video:
	case at == &s.media:
		payload = r.takeVideo(s, index, payload, jumped, now)
	case len(payload) > 2 && s.media.started:
		payload = r.takeVideo(s, s.media.extend(binary.BigEndian.Uint16(payload)), payload[2:], false, now)
	default:
		return
	}
	if len(payload) > 0 {
		r.p.cfg.OnPacket(Packet{SID: s.sid, Video: s.video, Epoch: h.CSRC[0], Payload: payload})
	}
}

// takeVideo returns what a packet has of its frame.
func (r *receiver) takeVideo(s *inbound, index uint64, payload []byte, jumped bool, now time.Duration) []byte {
	missing := s.losses.Missing()
	s.losses.Observe(index, now)
	if s.losses.Missing() > missing {
		r.askForLost(s, now)
	}
	var vp8 codecs.VP8Packet
	part, err := vp8.Unmarshal(payload)
	padding := err != nil || len(part) == 0
	keyframe := !padding && vp8.S == 1 && part[0]&1 == 0
	s.decoder.take(index, keyframe, now)
	switch needed := !s.decoding || s.decoder.starved(now); {
	case padding:
		return nil
	case keyframe:
		s.decoding = true
	case s.askAt == 0 && !s.decoding:
		s.askAt = now + keyframeTimeout
	case jumped || needed && now >= s.askAt:
		s.askAt = now + keyframeTimeout
		r.p.path.sendRTCP(feedback.AppendPLI(nil, receiverSSRC, s.ssrc))
	}
	return part
}

func (r *receiver) askForLost(s *inbound, now time.Duration) {
	missing := s.losses.Missing()
	r.p.path.sendRTCP(feedback.AppendNack(nil, receiverSSRC, s.ssrc, s.losses.Due(now, r.p.path.roundTrip, nil)))
	if s.losses.Missing() < missing { // Some were given up.
		s.decoding, s.askAt = false, now
	}
}

func (r *receiver) takeRTCP(compound []byte, now time.Duration) {
	for packet := range feedback.Packets(compound) {
		if s := r.find(packet.Sender()); s != nil && packet.Kind() == feedback.SenderReport {
			ntp, _ := packet.SenderInfo()
			s.media.reception.SenderReport(ntp, now)
		}
	}
}

func (r *receiver) tick(now time.Duration) {
	pa := &r.p.path
	if pa.out == nil {
		return
	}
	for r.arrivals.Pending() {
		pa.sendRTCP(r.arrivals.AppendFeedback(nil, receiverSSRC, r.lastSSRC))
	}
	for _, s := range r.streams {
		if s.losses.Missing() > 0 {
			r.askForLost(s, now)
		}
	}
	if now < r.reportAt {
		return
	}
	r.reportAt = now + reportInterval
	var blocks []byte
	for _, s := range r.streams {
		for i, at := range []*position{&s.media, &s.repair} {
			if at.reception.Fresh() {
				blocks = at.reception.AppendBlock(blocks, s.ssrc+uint32(i), now)
			}
		}
	}
	for part := range slices.Chunk(blocks, feedback.MaxBlockBytes) {
		pa.sendRTCP(feedback.AppendReceiverReport(nil, receiverSSRC, part))
	}
	if blocks == nil { // It shows that the phone is there.
		pa.sendRTCP(feedback.AppendReceiverReport(nil, receiverSSRC, nil))
	}
}
