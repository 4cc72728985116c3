package client

import (
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/parity"
	"github.com/lanternwork/lantern/internal/media/red"
)

const (
	// maxPayload keeps a datagram within 1,200 bytes, with every header, as RTX and protected.
	maxPayload = 1144
	// historyAge is the least time for which a packet can be sent again.
	historyAge = time.Second
	// historyLimit is the most, as in a browser.
	historyLimit = 3 * time.Second
	// maxHistory is as far back as a sequence number can name a packet.
	maxHistory = 1 << 15
	markerBit  = 0x80
)

// encoding packetises one layer of a track.
type encoding struct {
	track         *Track
	layer         int
	rid           string
	media, repair outbound

	timeline timeline
	started  bool
	// resting says that the last sample was one of discontinuous transmission.
	resting    bool
	timestamp  uint32 // the first, and once started the one of Sample.Time 0
	pictureID  uint16
	baseFrames uint8 // TL0PICIDX
	// newestUpTo has the picture id of the newest VP9 frame in each temporal layer or below.
	newestUpTo      [maxTemporal + 1]uint16
	packets, octets uint32
	reportAt        time.Duration

	history []sent    // by index modulo its length
	spoken  red.Frame // the last audio frame
	sets    parameterSets
	parity  parity.Encoder
}

// outbound is an RTP stream. Only burst.addRTP moves its index, and only bind
// sets it, along with an SSRC that is new under the keys. So none is used twice.
type outbound struct {
	ssrc  uint32
	index uint64
	known bool // the worker has reported on it, so it needs no MID or RID
}

type sent struct {
	index      uint64
	timestamp  uint32
	marker     uint8
	rtxType    uint8
	sequence   uint16 // transport-wide, of its last copy
	at, resent time.Duration
	payload    []byte // for audio, the whole datagram
}

func newEncoding(t *Track, layer int) encoding {
	// Like libwebrtc it starts in the lower half, so that early losses cannot hide a rollover.
	start := Start{Sequence: uint16(rand.UintN(1 << 15)), Timestamp: rand.Uint32(), PictureID: uint16(rand.Uint())}
	if fixed := t.cfg.Layers[layer].Start; fixed != nil {
		start = *fixed
	}
	e := encoding{track: t, layer: layer, media: outbound{index: uint64(start.Sequence)}, timestamp: start.Timestamp, pictureID: start.PictureID}
	if len(t.cfg.Layers) > 1 {
		e.rid = strconv.Itoa(layer)
	}
	return e
}

// bind starts new streams on a transport.
func (e *encoding) bind(t *transport) {
	if e.media.ssrc != 0 {
		e.media.index %= 1 << 15
	}
	e.media = outbound{ssrc: t.newSSRC(), index: e.media.index}
	e.repair = outbound{ssrc: t.newSSRC(), index: rand.Uint64N(1 << 15)}
	e.packets, e.octets, e.reportAt, e.history, e.parity = 0, 0, 0, nil, parity.Encoder{}
}

// send takes a sample that was written at some time, and may have been held since.
func (e *encoding) send(s Sample, written, now time.Duration) {
	rests := !e.track.video && len(s.Data) <= maxRestingOpus
	s = e.track.encrypted(s)
	perMillisecond, lasts := int64(videoRate/1000), time.Duration(0)
	if !e.track.video {
		perMillisecond, lasts = audioRate/1000, opusDuration(s.Data)
	}
	at, guessed := e.timeline.place(s.Time, lasts, written)
	if t := e.track; guessed || s.Time != t.captured || t.capturedAt == 0 {
		t.captured, t.capturedAt = s.Time, written
	}
	ticks := uint32(at.Microseconds() * perMillisecond / 1000)
	if !e.started {
		e.started, e.timestamp = true, e.timestamp-ticks
	}
	timestamp := e.timestamp + ticks
	// The first of a silence tells the decoder to make comfort noise.
	if rests && e.resting {
		return
	}
	e.resting = rests

	b := e.track.c.transport.newBurst()
	if written < now {
		// A worker would take it for live, and drop the sound that then runs ahead of its clock.
		e.report(b, now, timestamp+uint32((now-e.track.capturedAt).Microseconds()*perMillisecond/1000), now)
	}
	switch {
	case e.track.cfg.H264:
		e.addH264Frame(b, s.Data, timestamp, now)
	case e.track.video:
		e.addFrame(b, s, timestamp, now)
		e.addParity(b, isKeyframe(s.Data), timestamp, now)
	default:
		e.addSound(b, red.Frame{Timestamp: timestamp, Data: s.Data}, s.level(), now)
	}
	e.report(b, e.track.capturedAt, timestamp, now)
	b.send()
}

// report ties a timestamp to a time, if a sender report is due.
func (e *encoding) report(b *burst, at time.Duration, timestamp uint32, now time.Duration) {
	if now >= e.reportAt {
		e.reportAt = now + reportInterval
		b.addRTCP(feedback.AppendSenderReport(b.buffer(), e.media.ssrc, feedback.NTP(at), timestamp, e.packets, e.octets))
	}
}

// addSound repeats the last frame too (RFC 2198), as audio is sent again only after a crash.
func (e *encoding) addSound(b *burst, frame red.Frame, level uint8, now time.Duration) {
	const voice = 0x80
	p := e.remember(now)
	*p = sent{index: e.media.index, at: now, payload: p.payload[:0]}
	extension := []byte{voice | level}
	if red.Fits(e.spoken, frame) {
		var space [maxPayload]byte
		e.addMedia(b, redType, frame.Timestamp, extension, red.Append(space[:0], opusType, e.spoken, frame), now)
	} else {
		e.addMedia(b, opusType, frame.Timestamp, extension, frame.Data, now)
	}
	e.spoken.Keep(frame)
	if n := len(b.datagrams); n > 0 {
		p.payload = append(p.payload, b.datagrams[n-1]...)
	}
}

// addFrame adds one of VP8 or VP9.
func (e *encoding) addFrame(b *burst, s Sample, timestamp uint32, now time.Duration) {
	if s.isKeyframe() {
		e.track.keyframeAt = now
	}
	if s.isKeyframe() || !e.track.cfg.TemporalLayers {
		s.Temporal = 0 // every later frame depends on a keyframe
	}
	if s.VP9 {
		e.addVP9Frame(b, s, timestamp, now)
	} else {
		e.addVP8Frame(b, s, timestamp, now)
	}
	e.pictureID++
}

func (e *encoding) addVP8Frame(b *burst, s Sample, timestamp uint32, now time.Duration) {
	// The payload descriptor of RFC 7741, section 4.2.
	const extended, start, hasPictureID, hasTemporal, longPictureID, layerSync = 0x80, 0x10, 0x80, 0x60, 0x80, 0x20
	if s.Temporal == 0 {
		e.baseFrames++
	}
	descriptor := []byte{extended | start, hasPictureID, longPictureID | byte(e.pictureID>>8), byte(e.pictureID), e.baseFrames, s.Temporal << 6}
	if s.LayerSync {
		descriptor[5] |= layerSync
	}
	if e.track.cfg.TemporalLayers {
		descriptor[1] |= hasTemporal
	} else {
		descriptor = descriptor[:4]
	}
	for data, last := range packetsOf(s.Data) {
		e.addVideo(b, timestamp, last, descriptor, data, now)
		descriptor[0] = extended
	}
}

// packetsOf splits a frame as libwebrtc does: into packets of equal size, the last few a byte longer. It says which is the last.
func packetsOf(frame []byte) iter.Seq2[[]byte, bool] {
	return func(yield func([]byte, bool) bool) {
		for left := (len(frame) + maxPayload - 1) / maxPayload; left > 0; left-- {
			size := len(frame) / left
			if !yield(frame[:size], left == 1) {
				return
			}
			frame = frame[size:]
		}
	}
}

// addVideo adds one packet of a frame, and keeps it for retransmission.
func (e *encoding) addVideo(b *burst, timestamp uint32, last bool, descriptor, data []byte, now time.Duration) {
	p := e.remember(now)
	media, rtx := e.videoTypes()
	*p = sent{index: e.media.index, timestamp: timestamp, rtxType: rtx, at: now, payload: append(append(p.payload[:0], descriptor...), data...)}
	if last {
		p.marker = markerBit
	}
	e.addMedia(b, media|p.marker, timestamp, nil, p.payload, now)
	p.sequence = b.t.acknowledged.last
}

func (e *encoding) videoTypes() (media, rtx uint8) {
	switch {
	case e.track.cfg.H264:
		return h264Type, h264RTXType
	case e.track.vp9:
		return vp9Type, vp9RTXType
	}
	return vp8Type, vp8RTXType
}

// remember returns the place in history for the next packet. History grows
// rather than forget a packet early.
func (e *encoding) remember(now time.Duration) *sent {
	size := uint64(len(e.history))
	if size == 0 || (size < maxHistory && now-e.history[e.media.index%size].at < historyAge) {
		size = max(2*size, 32)
		grown := make([]sent, size)
		for _, p := range e.history {
			if p.at != 0 {
				grown[p.index%size] = p
			}
		}
		e.history = grown
	}
	return &e.history[e.media.index%size]
}

func (e *encoding) addMedia(b *burst, payloadType uint8, timestamp uint32, level, payload []byte, now time.Duration) {
	e.packets, e.octets = e.packets+1, e.octets+uint32(len(payload))
	b.addRTP(&e.media, e.protect(append(e.header(b, &e.media, payloadType, timestamp, level), payload...), now))
}

// retransmit answers a NACK, once in a round trip for each packet. Video goes over RTX (RFC 4588).
// Audio has none, and goes as the very same datagram, so that no index protects two packets.
func (e *encoding) retransmit(nack feedback.Packet, now time.Duration) {
	t := e.track.c.transport
	if len(e.history) == 0 || nack.Media() != e.media.ssrc || e.track.silent() {
		return
	}
	b, queued := t.newBurst(), t.c.cfg.Trace.Queued
	for sequence := range nack.Nacked() {
		p := &e.history[int(sequence)%len(e.history)]
		if p.at == 0 || uint16(p.index) != sequence || now-p.resent < t.ice.rtt || now-p.at > historyLimit ||
			e.track.video && (t.acknowledged.has(p.sequence) || queued != nil && queued(p.sequence)) {
			continue
		}
		p.resent = now
		t.c.stats.Retransmitted++
		if !e.track.video {
			b.add(append(b.buffer(), p.payload...), nil)
			continue
		}
		packet := binary.BigEndian.AppendUint16(e.header(b, &e.repair, p.rtxType|p.marker, p.timestamp, nil), sequence)
		b.addRTP(&e.repair, append(packet, p.payload...))
		p.sequence = t.acknowledged.last
	}
	b.send()
}

// cut reports that feedback has covered only a part of some frame, which can then not be sent again whole.
func (e *encoding) cut() bool {
	size := uint64(len(e.history))
	for back := uint64(1); back <= min(size, e.media.index); back++ {
		if p := &e.history[(e.media.index-back)%size]; p.at != 0 && e.track.c.transport.acknowledged.has(p.sequence) {
			return p.marker == 0
		}
	}
	return false
}

// header starts a packet in the burst, with one-byte extensions (RFC 8285).
func (e *encoding) header(b *burst, s *outbound, markerAndType uint8, timestamp uint32, level []byte) []byte {
	const versionAndExtension = 0x90
	h := append(b.buffer(), versionAndExtension, markerAndType)
	h = binary.BigEndian.AppendUint16(h, uint16(s.index))
	h = binary.BigEndian.AppendUint32(h, timestamp)
	h = binary.BigEndian.AppendUint32(h, s.ssrc)
	h = append(h, 0xbe, 0xde, 0, 0)

	if e.track.video {
		sequence := b.t.acknowledged.next()
		h = appendExtension(h, sequenceExtension, []byte{byte(sequence >> 8), byte(sequence)})
	}
	h = appendExtension(h, audioLevelExtension, level)
	if !s.known {
		rid := uint8(ridExtension)
		if s == &e.repair {
			rid = repairedRIDExtension
		}
		h = appendExtension(appendExtension(h, midExtension, e.track.mid), rid, e.rid)
	}
	for len(h)%4 != 0 {
		h = append(h, 0)
	}
	h[15] = byte(len(h)/4 - 4)
	return h
}

func appendExtension[T string | []byte](h []byte, id uint8, value T) []byte {
	if len(value) == 0 {
		return h
	}
	return append(append(h, id<<4|uint8(len(value)-1)), value...)
}
