package seeded

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"github.com/pion/stun/v4"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/room/summary"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	frameTime     = 40 * ms
	handshakeByte = 22

	opusType, vp8Type, rtxType = 111, 96, 97
	midID, levelID, sequenceID = 1, 2, 3
)

// simHandshaker stands in for DTLS: a client's one flight has the keys, which begin with its fingerprint.
type simHandshaker struct {
	client   handshake.Client
	ended    bool
	progress handshake.Progress
}

func (simHandshaker) Start(client handshake.Client) handshake.Session {
	h := &simHandshaker{client: client}
	if client.Begun != nil {
		for _, flight := range client.Begun.Received {
			h.Receive(flight)
		}
	}
	return h
}

func (h *simHandshaker) Progress() handshake.Progress { return h.progress }

func (h *simHandshaker) Cancel() {}

func (h *simHandshaker) Receive(flight []byte) {
	h.progress.Received = append(h.progress.Received, bytes.Clone(flight))
	switch keys := index.Keys(flight[1:]); {
	case h.ended:
	case bytes.HasPrefix(keys[:], h.client.Fingerprint):
		h.client.Agreed(&keys, [][]byte{{handshakeByte}})
	default:
		h.client.Failed(errors.New("another client's certificate"))
	}
	h.ended = true
}

// simTrack is a microphone or a camera. Each payload ends in its track and frame.
type simTrack struct {
	client *Client
	video  bool
	id     uint32
	frame  uint32

	// A browser names a stream until it is reported on, and throttles keyframes.
	reported, wanted bool
	keyframe         time.Duration
	sequence         uint16
}

func (t *simTrack) mid() string {
	if t.video {
		return "v"
	}
	return "a"
}

func (t *simTrack) ssrc() uint32 { return uint32(t.mid()[0]) }

func (t *simTrack) description() *signalpb.Track {
	d := &signalpb.Track{Source: signalpb.Source_SOURCE_MICROPHONE, Codec: signalpb.Codec_CODEC_OPUS, Mid: t.mid(), Layers: []*signalpb.Layer{{}}}
	if t.video {
		d.Source, d.Codec = signalpb.Source_SOURCE_CAMERA, signalpb.Codec_CODEC_VP8
	}
	if t.video && t.client.w.screens {
		d.Source = signalpb.Source_SOURCE_SCREEN
	}
	return d
}

// simTransport is a client's end of one media connection, under one set of keys.
type simTransport struct {
	// posted are the routes that have come in the media.
	posted []*signalpb.Route

	c           *Client
	counter     uint64
	description *signalpb.Transport
	address     netip.AddrPort
	keys        index.Keys
	seal        *srtp.Context
	sequence    uint16

	route *signalpb.Route
	// announced is the highest transport-wide sequence number in any route.
	announced uint32
	// target is where media goes, and checking where the route points.
	target, checking netip.AddrPort
	answered, keyed  bool
	// deaf drops all that comes, and ignoresSTUN just that.
	deaf, ignoresSTUN bool
	// silent drops all that it sends.
	silent bool
	// cutOffFrom is a worker that no datagram passes to or from, or nil.
	cutOffFrom        *Worker
	checked, reported time.Duration

	// passed counts the SRTP and SRTCP between it and workers that were serving its room.
	passed summary.Bytes

	// controlled is nil if the client takes workers for ICE-lite, as those of the last release do.
	controlled *controlledICE

	audit
}

func newTransport(c *Client, counter uint64) *simTransport {
	w := c.w
	t := &simTransport{c: c, counter: counter, address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, 1}), uint16(len(w.transports)+1))}
	for i := range t.keys {
		t.keys[i] = byte(w.random.Uint32())
	}
	t.description = &signalpb.Transport{
		Fingerprint: t.keys[:32], VideoSlots: 2, OpusPayloadType: opusType, Vp8PayloadType: vp8Type, Vp8RtxPayloadType: rtxType,
		MidExtension: midID, AudioLevelExtension: levelID, TransportSequenceExtension: sequenceID, ReportsFreezes: true, RoutesInMedia: true,
	}
	t.seal = orPanic(srtp.CreateContext(t.keys[:16], t.keys[32:44], srtp.ProtectionProfileAeadAes128Gcm))
	t.audit = newAudit(&t.keys)
	for _, track := range c.tracks {
		// Most streams wrap within the run.
		track.sequence, track.reported, track.wanted = -uint16(50+w.random.IntN(1000)), false, true
	}
	w.transports[t.address] = t
	return t
}

func orPanic[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (t *simTransport) follow(route *signalpb.Route, seamless bool) {
	c, old := t.c, t.route
	if route.Transport != t.counter {
		return
	}
	moved := route.IceUfrag != old.GetIceUfrag()
	if moved && (old != nil || route.Keyed) && (!route.Keyed || !t.keyed) {
		if t.keyed {
			logged := c.room.replay(uint64(len(c.room.records))).Member(c.id).GetSealedKeys() != nil
			c.w.Require(logged, "P1", "%s finished a handshake whose keys are not in the log", c.name)
			c.w.Require(false, "P6", "%s is asked for a new handshake", c.name)
		}
		c.reconnect()
		return
	}
	c.w.Require(len(route.Ssrcs) >= len(old.GetSsrcs()), "P5", "%s has lost slots", c.name)
	for i, ssrc := range old.GetSsrcs()[:min(len(old.GetSsrcs()), len(route.Ssrcs))] {
		c.w.Require(route.Ssrcs[i] >= ssrc, "P5", "slot %d of %s goes back from SSRC %d to %d", i, c.name, ssrc, route.Ssrcs[i])
		if route.Ssrcs[i] > ssrc {
			c.w.Seen["rolls"]++
		}
	}
	t.route, t.announced = route, max(t.announced, route.TransportSequence)
	if route.Confirm {
		c.conn.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Confirm{Confirm: &signalpb.Confirm{Ssrcs: route.Ssrcs}}})
	}
	t.tap.AddRoute(route.Ssrcs)
	for _, ssrc := range route.Ssrcs {
		t.told[ssrc] = true
	}
	if old == nil && route.Nominates && c.w.Controlled > 0 && c.w.chance(c.w.Controlled) {
		t.controlled = &controlledICE{t: t}
	}
	if !moved {
		return
	}
	t.checking, t.answered = netip.MustParseAddrPort(route.Addresses[0]), false
	if t.controlled != nil {
		t.controlled.moved()
	} else {
		t.check()
		if !seamless {
			t.target = t.checking
		}
	}
}

// followPosted takes a route that came in the media.
func (t *simTransport) followPosted(payload []byte) {
	var m signalpb.ServerMessage
	t.c.w.Require(proto.Unmarshal(payload, &m) == nil && m.GetRoute() != nil, "P6", "%s is posted something other than a route", t.c.name)
	t.posted = append(t.posted, m.GetRoute())
	if t.c.attachment != 0 || t.route == nil {
		return
	}
	t.c.w.Seen[postedRoutes]++
	route := m.GetRoute()
	t.follow(route, len(route.Succession) == 0)
	switch {
	case !route.Confirm:
	case t.controlled != nil:
		t.controlled.confirmation = &ice.Confirmation{Digest: ice.Digest(route.Ssrcs), Sequence: t.announced}
		t.controlled.restart()
	default:
		t.check(ice.Confirm{SSRCs: route.Ssrcs, Sequence: t.announced})
	}
}

const postedRoutes = "routes that came in the media"

func (t *simTransport) send(to netip.AddrPort, datagram []byte) {
	if w := t.c.w; w.sockets[to].of != t.cutOffFrom && !t.silent {
		w.datagram(func() {
			t.passed.Uplink += t.billable(w.sockets[to].of, datagram)
			w.sockets[to].arrive(udp.Datagram{Data: datagram, From: t.address})
		})
	}
}

// billable returns how many bytes of a datagram to or from a worker belong in a summary.
func (t *simTransport) billable(sw *Worker, datagram []byte) uint64 {
	r := t.c.room
	serves := sw == r.Owner() || r.Claim.Cause == logpb.Claim_CAUSE_DRAINED
	if srtp := datagram[0]>>6 == 2; !srtp || !serves || sw.dead || sw.paused {
		return 0
	}
	return uint64(len(datagram))
}

func (t *simTransport) check(attributes ...stun.Setter) {
	t.checked = t.c.w.Now
	start := []stun.Setter{stun.BindingRequest, stun.NewTransactionIDSetter([stun.TransactionIDSize]byte{}), stun.NewUsername(t.route.IceUfrag + ":sim")}
	t.send(t.checking, orPanic(stun.Build(append(append(start, attributes...), stun.NewShortTermIntegrity(t.route.IcePassword))...)).Raw)
}

func (t *simTransport) tick() {
	now := t.c.w.Now
	switch {
	case t.route == nil:
		return
	case t.controlled != nil:
		t.controlled.tick()
		if t.answered && !t.keyed {
			t.shakeHands()
		}
	case !t.answered || now-t.checked > 2*time.Second:
		t.check()
	case !t.keyed:
		t.shakeHands()
	}
	if !t.keyed {
		return
	}
	for _, track := range t.c.tracks {
		if track.id != 0 {
			t.capture(track)
		}
	}
	if now-t.reported > 500*ms {
		t.reported = now
		t.sendRTCP(&rtcp.ReceiverReport{Reports: t.blocks()})
	}
}

func (t *simTransport) shakeHands() { t.send(t.checking, append([]byte{handshakeByte}, t.keys[:]...)) }

func (t *simTransport) sendRTCP(packet rtcp.Packet) {
	t.send(t.target, orPanic(t.seal.EncryptRTCP(nil, orPanic(packet.Marshal()), nil)))
}

func (t *simTransport) capture(track *simTrack) {
	now := t.c.w.Now
	track.frame++
	mark := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, track.id), track.frame)
	if !track.video {
		t.sendRTP(track, rtp.Header{PayloadType: opusType, Timestamp: uint32(now / ms * 48)}, mark)
		return
	}
	interframe := byte(1)
	if track.wanted {
		track.wanted, track.keyframe, interframe = false, now, 0
		t.c.w.Seen["keyframes"]++
	}
	for _, start := range []byte{0x10, 0} {
		descriptor := []byte{0x80 | start, 0x80, 0x80 | byte(track.frame>>8), byte(track.frame), interframe}
		if t.c.w.screens {
			descriptor = append(descriptor, make([]byte, 1100)...)
		}
		t.sendRTP(track, rtp.Header{PayloadType: vp8Type, Marker: start == 0, Timestamp: uint32(now / ms * 90)}, slices.Concat(descriptor, mark))
	}
}

func (t *simTransport) sendRTP(track *simTrack, header rtp.Header, payload []byte) {
	track.sequence++
	t.sequence++
	header.Version, header.SSRC, header.SequenceNumber = 2, track.ssrc(), track.sequence
	// These fail only for ids and sizes other than the constants here.
	_ = header.SetExtension(sequenceID, binary.BigEndian.AppendUint16(nil, t.sequence))
	_ = header.SetExtension(levelID, []byte{20})
	if !track.reported {
		_ = header.SetExtension(midID, []byte(track.mid()))
	}
	plain := orPanic((&rtp.Packet{Header: header, Payload: payload}).Marshal())
	t.send(t.target, orPanic(t.seal.EncryptRTP(nil, plain, nil)))
}

// wire takes a datagram as it leaves a worker.
func (t *simTransport) wire(from *simSocket, datagram []byte) {
	t.passed.Downlink += t.billable(from.of, datagram)
	var deliver func()
	switch {
	case datagram[0] < 4:
		m := &stun.Message{Raw: datagram}
		t.c.w.Require(m.Decode() == nil, "P6", "%s is sent malformed STUN", t.c.name)
		t.auditSTUN(from.of, m)
		deliver = func() { t.receiveSTUN(from.address, m) }
	case datagram[0] == handshakeByte:
		deliver = func() {
			t.keyed = true
			t.c.trouble(0)
		}
	case datagram[1] >= 192 && datagram[1] <= 223:
		t.auditRTCP(datagram)
		deliver = func() { t.feedback(t.open.OpenRTCP(nil, datagram)) }
	default:
		p := t.auditRTP(from.of, datagram)
		deliver = func() { t.play(p) }
	}
	t.c.w.datagram(func() {
		if t == t.c.transport && !t.deaf && from.of != t.cutOffFrom {
			deliver()
		}
	})
}

func (t *simTransport) receiveSTUN(from netip.AddrPort, m *stun.Message) {
	if t.ignoresSTUN {
		return
	}
	if t.controlled != nil {
		t.controlled.receive(from, m)
	} else if !t.answered && stun.NewShortTermIntegrity(t.route.IcePassword).Check(m) == nil {
		t.answered, t.target = true, from
		t.c.w.reach(clientMoved, t.c.room.name)
	}
}

func (t *simTransport) feedback(compound []byte) {
	for packet := range feedback.Packets(compound) {
		for _, track := range t.c.tracks {
			for block := range packet.Blocks() {
				track.reported = track.reported || block.SSRC == track.ssrc()
			}
			if packet.Kind() == feedback.KeyframeRequest && packet.Media() == track.ssrc() && t.c.w.Now-track.keyframe > 300*ms {
				track.wanted = true
			}
		}
	}
}
