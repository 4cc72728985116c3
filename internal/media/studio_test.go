package media_test

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const h264, h264RTX = 102, 103

// opening is how many packets of padding begin a video stream.
const opening = 1

// studio is a room with no network. A test makes each packet that is published, and sees each one that is sent.
type studio struct {
	testing.TB
	now    time.Duration
	room   *forward.Room
	epoch  uint64
	guests []*guest
	tracks []*signalpb.Track
	// checkpointed is when the log was last written, and sent counts the datagrams to everybody.
	checkpointed time.Duration
	sent         int
	// storeDown has nothing logged, and uncommitted has checkpoints proposed and lost.
	storeDown, uncommitted bool
	// deaf has the guests only count what they are sent.
	deaf   bool
	buffer [1500]byte
}

// guest is a client of a studio. It reports what it has received, and confirms new SSRCs.
type guest struct {
	*studio
	logged *logpb.Member
	member *forward.Member
	keys   index.Keys
	seal   *srtp.Context
	open   *index.Receiver
	// got has the packets of each SSRC.
	got              map[uint32]*capture
	keyframeRequests int
	// mute has it send no reports, and confirm nothing.
	mute bool
	// cutOff loses all that it is sent, so that it has nothing to report on.
	cutOff bool
	// overtaken counts, by payload type, the packets that came after a higher index.
	overtaken [128]int
	// onControl, if set, is given the RTCP that it is sent.
	onControl func(feedback.Packet)
	// intercept sees each datagram first, if it is set, and reports whether that is to be lost.
	intercept func(datagram []byte) bool
}

type capture struct {
	index.Source
	highest uint64
	packets map[uint64]*rtp.Packet
}

// feed is one layer of a track, as its publisher sends it.
type feed struct {
	*guest
	id, ssrc    uint32
	layer       uint32
	payloadType uint8
	index       uint64
}

func newStudio(t testing.TB) *studio {
	s := &studio{TB: t, now: start, epoch: 1}
	s.room = forward.NewRoom(s, currentSettings(), s.epoch, s.now)
	return s
}

func currentSettings() *logpb.Settings {
	settings := index.DefaultSettings()
	settings.Version = version.Current
	return settings
}

func (*studio) Share(*forward.Packet)                       {}
func (*studio) Ask(uint32, int, bool)                       {}
func (*studio) ChangingSSRCs(*forward.Member)               {}
func (*studio) Talking([speaker.TalkerSlots]uint32, uint32) {}

// join adds a client whose downlink is known to carry some bits a second, or anything if that is 0.
func (s *studio) join(downlink uint32, changes ...func(*signalpb.Transport)) *guest {
	id := uint32(len(s.guests) + 1)
	g := &guest{studio: s, keys: index.Keys(bytes.Repeat([]byte{byte(id)}, index.KeysSize)), got: map[uint32]*capture{}}
	g.seal, g.open = must(srtp.CreateContext(g.keys[:16], g.keys[:12], srtp.ProtectionProfileAeadAes128Gcm)), index.NewReceiver(g.keys.Derive())
	g.logged = newMember(id, s.now)
	g.logged.Progress.Downlink = downlink
	g.logged.Credentials.Transport.H264PayloadType, g.logged.Credentials.Transport.H264RtxPayloadType = h264, h264RTX
	for _, change := range changes {
		t := g.logged.Credentials.Transport
		change(t)
		g.logged.Progress.Slots = index.Initial(index.DefaultSettings(), t.VideoSlots+t.AudioSlots, s.now.Microseconds())
	}
	g.member = s.room.Add(g.logged, g.keys.Derive(), g, s.now)
	g.member.Begin(g.logged, s.now)
	g.member.Hear(s.now)
	s.guests = append(s.guests, g)
	return g
}

func (g *guest) publish(codec signalpb.Codec) *feed {
	return g.publishFrom(signalpb.Source_SOURCE_UNSPECIFIED, codec)
}

func (g *guest) publishFrom(source signalpb.Source, codec signalpb.Codec) *feed {
	return g.publishLayers(source, codec, 1)[0]
}

// publishLayers returns a feed for each of a track's layers, smallest first.
func (g *guest) publishLayers(source signalpb.Source, codec signalpb.Codec, layers uint32) (feeds []*feed) {
	id := uint32(len(g.tracks) + 1)
	track := &signalpb.Track{Id: id, Participant: g.member.ID(), Source: source, Codec: codec, Mid: string(rune('a' + id))}
	track.Encryption = g.logged.Credentials.Transport.Encryption
	for layer := range layers {
		f := &feed{guest: g, id: id, layer: layer, ssrc: layer<<16 + 2*id, payloadType: map[signalpb.Codec]uint8{
			signalpb.Codec_CODEC_OPUS: opus, signalpb.Codec_CODEC_VP8: vp8, signalpb.Codec_CODEC_H264: h264,
		}[codec]}
		feeds, track.Layers = append(feeds, f), append(track.Layers, &signalpb.Layer{Ssrc: f.ssrc, RtxSsrc: f.ssrc + 1})
		if layers > 1 {
			track.Layers[layer].Rid = string(rune('0' + layer))
		}
	}
	g.tracks = append(g.tracks, track)
	g.room.Publish(track)
	return feeds
}

// watch shows a feed in a slot, or nothing.
func (g *guest) watch(slot uint32, f *feed) {
	sub := &signalpb.Subscription{Slot: slot}
	if f != nil {
		sub.Track, sub.Layer = f.id, f.layer
	}
	g.logged.Subscriptions = append(slices.DeleteFunc(g.logged.Subscriptions, func(old *signalpb.Subscription) bool { return old.Slot == slot }), sub)
	g.member.Subscribe(sub)
}

// next returns the feed's next datagram. One with no payload is padding.
func (f *feed) next(header rtp.Header, payload []byte) []byte {
	f.index++
	header.Version, header.SSRC, header.PayloadType, header.SequenceNumber = 2, f.ssrc, f.payloadType, uint16(f.index)
	if len(payload) == 0 {
		header.Padding, header.PaddingSize = true, 200
	}
	// A context of its own takes any index, however far from the last.
	seal := must(srtp.CreateContext(f.keys[:16], f.keys[:12], srtp.ProtectionProfileAeadAes128Gcm))
	seal.SetROC(f.ssrc, uint32(f.index>>16))
	return must(seal.EncryptRTP(nil, must((&rtp.Packet{Header: header, Payload: payload}).Marshal()), nil))
}

// sound returns an audio datagram at some -dBov, whose payload ends in its index.
func (f *feed) sound(timestamp uint32, level uint8) []byte {
	const twentyMilliseconds = 0xf8
	header := rtp.Header{Timestamp: timestamp}
	_ = header.SetExtension(levelID, []byte{level})
	return f.next(header, binary.BigEndian.AppendUint64([]byte{twentyMilliseconds}, f.index+1))
}

// speech returns an audio datagram that states no level, and is too large to be silence.
func (f *feed) speech(timestamp uint32) []byte {
	return f.next(rtp.Header{Timestamp: timestamp}, bytes.Repeat([]byte{0xf8}, 60))
}

// vp8Packet returns a payload with every field of the descriptor.
func vp8Packet(first, key bool, picture uint16, temporal uint8, size int) []byte {
	payload := append([]byte{0x80, 0xe0, 0x80 | byte(picture>>8), byte(picture), 0, temporal << 6, 1}, make([]byte, size)...)
	if first {
		payload[0] |= 0x10
	}
	if key {
		payload[keyAt] = 0
	}
	return payload
}

// frame returns a VP8 frame of one packet.
func (f *feed) frame(timestamp uint32, picture uint16, key bool) []byte {
	return f.next(rtp.Header{Timestamp: timestamp, Marker: true}, vp8Packet(true, key, picture, 0, 100))
}

func (g *guest) send(datagrams ...[]byte) {
	for _, datagram := range datagrams {
		g.member.Receive(datagram, g.now)
	}
}

func (g *guest) sendRTCP(packets ...rtcp.Packet) {
	g.send(must(g.seal.EncryptRTCP(nil, must(rtcp.Marshal(packets)), nil)))
}

// ticks is the room's clock, at some ticks a millisecond.
func (s *studio) ticks(rate int) uint32 { return uint32(int(s.now.Microseconds()) * rate / 1000) }

// wait lets the worker run for a while.
func (s *studio) wait(length time.Duration) {
	s.room.Flush(s.now)
	for end := s.now + length; s.now < end; {
		s.now = min(s.now+forward.TickInterval, end)
		s.room.Tick(s.now)
		if s.now-s.checkpointed >= 500*ms {
			s.checkpoint()
		}
	}
}

func (s *studio) checkpoint() {
	s.checkpointed = s.now
	for _, g := range s.guests {
		if g.mute {
			continue
		}
		report := &rtcp.ReceiverReport{}
		for _, ssrc := range slices.Backward(slices.Sorted(maps.Keys(g.got))) {
			report.Reports = append(report.Reports, rtcp.ReceptionReport{SSRC: ssrc, LastSequenceNumber: uint32(g.got[ssrc].highest)})
		}
		report.Reports = report.Reports[:min(len(report.Reports), 31)]
		if g.cutOff {
			report.Reports = nil
		}
		g.sendRTCP(report)
		ssrcs, _ := g.member.SSRCs()
		g.member.Confirm(ssrcs)
	}
	if s.storeDown {
		return
	}
	for _, news := range s.room.Checkpoint(s.now).GetProgress() {
		if s.uncommitted {
			return
		}
		g := s.guests[news.Participant-1]
		progress := g.logged.Progress
		index.Raise(progress, proto.CloneOf(news).Slots)
		progress.TransportSequence, progress.Downlink = news.TransportSequence, news.Downlink
		for _, in := range news.Inbound {
			progress.Inbound = append(slices.DeleteFunc(progress.Inbound, func(old *logpb.Inbound) bool { return old.Ssrc == in.Ssrc }), in)
		}
		g.member.Commit(news)
	}
}

// crash has a successor take the room over, after a time in which nobody runs it.
func (s *studio) crash(gap time.Duration) {
	s.now += gap
	s.succeed()
	for _, g := range s.guests {
		index.Advance(index.DefaultSettings(), g.logged.Progress)
		g.member = s.room.Add(g.logged, g.keys.Derive(), g, s.now)
		g.member.Begin(g.logged, s.now)
		g.member.Hear(s.now)
	}
}

func (s *studio) drain() { s.drainWith(func(*clusterpb.HandoffState) {}) }

func (s *studio) drainWith(alter func(*clusterpb.HandoffState)) {
	state := proto.CloneOf(s.room.Export(s.now))
	alter(state)
	s.succeed()
	for _, g := range s.guests {
		g.member = s.room.Add(g.logged, g.keys.Derive(), g, s.now)
	}
	s.room.Import(state, s.now)
}

func (s *studio) succeed() {
	s.epoch++
	s.room = forward.NewRoom(s, currentSettings(), s.epoch, s.now)
	for _, t := range s.tracks {
		s.room.Publish(t)
	}
	for _, g := range s.guests {
		g.logged.Claims++
	}
}

func (g *guest) Buffer() []byte { return g.buffer[:0] }

func (g *guest) Send(datagram []byte) {
	g.sent++
	if g.deaf || g.cutOff || g.intercept != nil && g.intercept(datagram) {
		return
	}
	if datagram[1] >= 200 && datagram[1] <= 206 {
		if datagram[1] == 206 {
			g.keyframeRequests++
		}
		if g.onControl != nil {
			for packet := range feedback.Packets(g.open.OpenRTCP(nil, datagram)) {
				g.onControl(packet)
			}
		}
		return
	}
	packet := new(rtp.Packet)
	must(packet.Header.Unmarshal(slices.Clone(datagram)))
	if g.got[packet.SSRC] == nil {
		g.got[packet.SSRC] = &capture{packets: map[uint64]*rtp.Packet{}}
	}
	c := g.got[packet.SSRC]
	payload, at, ok := g.open.Open(nil, datagram, &c.Source)
	if !ok {
		g.Fatalf("packet %d of SSRC %d does not open", packet.SequenceNumber, packet.SSRC)
	}
	c.Accept(at)
	if at < c.highest {
		g.overtaken[packet.PayloadType]++
	}
	c.highest = max(c.highest, at)
	if packet.Padding {
		payload = payload[:len(payload)-int(payload[len(payload)-1])]
	}
	packet.Payload, c.packets[at] = payload, packet
}

// ordered returns the packets that have a payload, by index.
func (c *capture) ordered() (packets []*rtp.Packet) {
	for _, at := range slices.Sorted(maps.Keys(c.packets)) {
		if len(c.packets[at].Payload) > 0 {
			packets = append(packets, c.packets[at])
		}
	}
	return packets
}

// media returns the streams that are not retransmissions, oldest first.
func (g *guest) media() (streams [][]*rtp.Packet) {
	for _, ssrc := range slices.Sorted(maps.Keys(g.got)) {
		if ssrc%2 == 0 {
			streams = append(streams, g.got[ssrc].ordered())
		}
	}
	return streams
}

// from returns what the guest has received of a feed.
func (g *guest) from(f *feed) []*rtp.Packet {
	return slices.DeleteFunc(slices.Concat(g.media()...), func(p *rtp.Packet) bool { return p.CSRC[1] != f.id })
}

// checkOrder fails the test if a timestamp or a picture id of any stream goes back.
func (g *guest) checkOrder() {
	g.Helper()
	picture := func(p *rtp.Packet) (uint16, bool) {
		if p.PayloadType != vp8 || len(p.Payload) < 5 || p.Payload[0]&p.Payload[1]&p.Payload[2]&0x80 == 0 {
			return 0, false
		}
		return binary.BigEndian.Uint16(p.Payload[2:]) << 1, true
	}
	for _, packets := range g.media() {
		for i := 1; i < len(packets); i++ {
			before, p := packets[i-1], packets[i]
			a, numbered := picture(before)
			b, too := picture(p)
			// The ids that a successor skips allow for 120 frames a second, and a test may send more.
			crashed := p.SequenceNumber-before.SequenceNumber > uint16(index.DefaultSettings().Guard)
			if int32(p.Timestamp-before.Timestamp) >= 0 && (!numbered || !too || crashed || int16(b-a) >= 0) {
				continue
			}
			for _, p := range packets[max(i-4, 0):min(i+3, len(packets))] {
				g.Logf("%d: timestamp %d, epoch %d, track %d: %.8x", p.SequenceNumber, p.Timestamp, p.CSRC[0], p.CSRC[1], p.Payload)
			}
			g.Fatalf("the timestamp or picture id of SSRC %d goes back at packet %d", p.SSRC, p.SequenceNumber)
		}
	}
}
