package phone

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	audioRate, videoRate = 48_000, 90_000
	maxPayload           = 1140
	// A packet of video can be sent again for historyAge.
	historyAge, reportInterval = time.Second, time.Second
	rids                       = "qhf"
)

var sources = map[signalpb.Source]livekitpb.TrackSource{
	signalpb.Source_SOURCE_MICROPHONE: livekitpb.TrackSource_MICROPHONE,
	signalpb.Source_SOURCE_CAMERA:     livekitpb.TrackSource_CAMERA,
	signalpb.Source_SOURCE_SCREEN:     livekitpb.TrackSource_SCREEN_SHARE,
}

// sender has a phone's tracks.
type sender struct {
	p      *Phone
	tracks []*Track
	// sequence is the last transport-wide number, and ssrcs counts those that are in use.
	sequence uint16
	ssrcs    uint32
}

// Track is one that a phone publishes, in Opus or VP8.
type Track struct {
	p   *Phone
	cfg client.TrackConfig
	// A track has a sid and a section once the gateway has taken it. It is live once an answer has that section, and the handshake is over.
	cid, sid       string
	section        int
	answered, live bool
	layers         []*layer
}

type layer struct {
	rid           string
	media, repair outbound
	timestamp     uint32
	pictureID     uint16
	reportAt      time.Duration
	history       []sent
}

type outbound struct {
	ssrc            uint32
	sequence        uint16
	packets, octets uint32
	// known says that the server has reported on the stream, which then needs no MID or RID.
	known bool
}

type sent struct {
	header  rtp.Header
	payload []byte
	at      time.Duration
}

// Publish announces a track. Of the configuration it takes the source, the layers and the callbacks, which must all be set.
func (p *Phone) Publish(cfg client.TrackConfig) *Track {
	t := &Track{p: p, cfg: cfg}
	p.do(func() {
		s := &p.sender
		t.cid = fmt.Sprint("track", len(s.tracks))
		for i := range cfg.Layers {
			l := &layer{media: s.newStream(), repair: s.newStream(), timestamp: rand.Uint32()}
			if len(cfg.Layers) > 1 {
				l.rid = rids[i : i+1]
			}
			t.layers = append(t.layers, l)
		}
		s.tracks = append(s.tracks, t)
		t.announce()
	})
	return t
}

// SID is empty until the track has been live.
func (t *Track) SID() (sid string) {
	t.p.do(func() { sid = t.sid })
	return sid
}

func (s *sender) newStream() outbound {
	s.ssrcs++
	return outbound{ssrc: receiverSSRC + s.ssrcs, sequence: uint16(rand.N(1 << 15))}
}

func (t *Track) video() bool { return t.cfg.Source != signalpb.Source_SOURCE_MICROPHONE }

// announce covers the tracks that no gateway has taken.
func (s *sender) announce() {
	for _, t := range s.tracks {
		if t.sid == "" {
			t.announce()
		}
	}
}

func (t *Track) announce() {
	add := &livekitpb.AddTrack{Cid: t.cid, Source: sources[t.cfg.Source]}
	for i, l := range t.cfg.Layers {
		if t.video() {
			layer := &livekitpb.VideoLayer{Quality: livekitpb.VideoQuality(i), Width: uint32(l.Width), Height: uint32(l.Height), Bitrate: uint32(l.Bitrate)}
			add.Type, add.Layers = livekitpb.TrackType_VIDEO, append(add.Layers, layer)
		}
	}
	t.p.signal.send(&livekitpb.FromClient{Kind: &livekitpb.FromClient_AddTrack{AddTrack: add}})
}

func (s *sender) added(m *livekitpb.TrackAdded) {
	o := &s.p.offers
	for _, t := range s.tracks {
		if t.cid == m.Cid && t.sid == "" {
			o.sections = append(o.sections, section{t.video(), t})
			t.sid, t.section = m.GetTrack().GetSid(), len(o.sections)
			o.negotiate()
		}
	}
}

// lines returns what a section says of its track, which may be nil.
func (t *Track) lines() string {
	if t == nil {
		return "a=recvonly\n"
	}
	lines := "a=sendonly\na=msid:- " + t.cid + "\n"
	if len(t.layers) == 1 {
		return lines
	}
	used := strings.Split(rids[:len(t.layers)], "")
	return lines + "a=rid:" + strings.Join(used, " send\na=rid:") + " send\na=simulcast:send " + strings.Join(used, ";") + "\n"
}

// accepted takes the number of an answer's sections.
func (s *sender) accepted(sections int) {
	for _, t := range s.tracks {
		t.answered = t.sid != "" && t.section < sections
	}
	s.goLive()
}

func (s *sender) goLive() {
	for _, t := range s.tracks {
		if t.answered && !t.live && s.p.path.out != nil {
			t.live = true
			t.cfg.OnLive()
		}
	}
}

func (s *sender) demand(m *livekitpb.Demand) {
	var layers uint32
	for _, l := range m.Layers {
		if l.Wanted {
			layers |= 1 << l.Quality
		}
	}
	for _, t := range s.tracks {
		if t.sid == m.TrackSid {
			t.cfg.OnDemand(layers & (1<<len(t.layers) - 1))
		}
	}
}

// Write sends a sample if the track is live, and keeps none of its bytes.
func (t *Track) Write(sample client.Sample) error {
	t.p.do(func() {
		if t.live && t.p.path.out != nil {
			t.send(t.layers[sample.Layer], sample, t.p.cfg.Now())
		}
	})
	return t.p.ctx.Err()
}

func (t *Track) send(l *layer, sample client.Sample, now time.Duration) {
	rate, pa := int64(audioRate), &t.p.path
	if t.video() {
		rate = videoRate
	}
	timestamp := l.timestamp + uint32(sample.Time.Microseconds()*(rate/1000)/1000)
	if t.video() {
		pa.send(t.split(l, sample.Data, timestamp, now)...)
	} else {
		const voice = 0x80
		pa.send(t.seal(&l.media, rtp.Header{PayloadType: opusType, Timestamp: timestamp}, levelID, []byte{voice | sample.Level}, sample.Data))
	}
	if now >= l.reportAt {
		l.reportAt = now + reportInterval
		pa.sendRTCP(feedback.AppendSenderReport(nil, l.media.ssrc, feedback.NTP(sample.Time), timestamp, l.media.packets, l.media.octets))
	}
}

// split cuts a frame into packets of equal size, each with the payload descriptor of RFC 7741.
func (t *Track) split(l *layer, frame []byte, timestamp uint32, now time.Duration) (datagrams [][]byte) {
	const extended, start, hasPictureID, longPictureID = 0x80, 0x10, 0x80, 0x80
	for len(l.history) > 0 && now-l.history[0].at > historyAge {
		l.history = l.history[1:]
	}
	l.pictureID++
	descriptor := []byte{extended | start, hasPictureID, longPictureID | byte(l.pictureID>>8), byte(l.pictureID)}
	for left := (len(frame) + maxPayload - 1) / maxPayload; left > 0; left-- {
		size := len(frame) / left
		p := sent{rtp.Header{PayloadType: vp8Type, Marker: left == 1, SequenceNumber: l.media.sequence, Timestamp: timestamp}, slices.Concat(descriptor, frame[:size]), now}
		l.history, datagrams = append(l.history, p), append(datagrams, t.seal(&l.media, p.header, ridID, []byte(l.rid), p.payload))
		frame, descriptor[0] = frame[size:], extended
	}
	return datagrams
}

// seal gives a packet a stream's next number. The extension is a level or a RID.
func (t *Track) seal(s *outbound, h rtp.Header, id uint8, extension, payload []byte) []byte {
	h.Version, h.SSRC, h.SequenceNumber = 2, s.ssrc, s.sequence
	s.sequence, s.packets, s.octets = s.sequence+1, s.packets+1, s.octets+uint32(len(payload))
	t.p.sender.sequence++
	// None of these can fail: the ids and sizes are fixed.
	_ = h.SetExtension(sequenceID, binary.BigEndian.AppendUint16(nil, t.p.sender.sequence))
	if !s.known {
		_ = h.SetExtension(midID, []byte(strconv.Itoa(t.section)))
	}
	if len(extension) > 0 && (id == levelID || !s.known) {
		_ = h.SetExtension(id, extension)
	}
	plain, _ := (&rtp.Packet{Header: h, Payload: payload}).Marshal()
	sealed, _ := t.p.path.out.EncryptRTP(nil, plain, nil)
	return sealed
}

func (s *sender) takeRTCP(compound []byte, now time.Duration) {
	for packet := range feedback.Packets(compound) {
		for _, t := range s.tracks {
			for i, l := range t.layers {
				switch kind, mine := packet.Kind(), packet.Media() == l.media.ssrc; {
				case kind == feedback.KeyframeRequest && mine:
					t.cfg.OnKeyframeRequest(i)
				case kind == feedback.Nack && mine:
					t.repeat(l, packet, now)
				}
				for block := range packet.Blocks() {
					l.media.known = l.media.known || block.SSRC == l.media.ssrc
					l.repair.known = l.repair.known || block.SSRC == l.repair.ssrc
				}
			}
		}
	}
}

// repeat answers a NACK over RTX (RFC 4588).
func (t *Track) repeat(l *layer, nack feedback.Packet, now time.Duration) {
	for sequence := range nack.Nacked() {
		i := len(l.history) - int(l.media.sequence-sequence)
		if i < 0 || i >= len(l.history) || now-l.history[i].at > historyAge {
			continue
		}
		p := l.history[i]
		p.header.PayloadType = rtxType
		t.p.path.send(t.seal(&l.repair, p.header, repairedRIDID, []byte(l.rid), append(binary.BigEndian.AppendUint16(nil, sequence), p.payload...)))
	}
}
