package client

import (
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// The client's payload types and header extension ids.
const (
	opusType    = 111
	redType     = 63
	vp8Type     = 96
	vp8RTXType  = 97
	vp9Type     = 98
	vp9RTXType  = 99
	av1Type     = 100
	av1RTXType  = 101
	h264Type    = 102
	h264RTXType = 103
	// Video goes in RED where parity covers it.
	videoRedType, parityType = 116, 118

	audioLevelExtension  = 1
	sequenceExtension    = 3
	midExtension         = 4
	ridExtension         = 10
	repairedRIDExtension = 11
)

// maxEarly bounds the packets kept because they overtook the end of the handshake.
const maxEarly = 512

// transport is one media connection: one handshake's keys, on a route that
// changes with the room's owner.
type transport struct {
	c           *Client
	id          uint64 // as in Route.transport
	description *signalpb.Transport
	socket      Socket
	closed      bool
	overTCP     bool // media goes to the TCP port of a relay
	made        time.Duration
	redialled   time.Duration

	refusals  int
	requestAt time.Duration

	certificate *tls.Certificate // until the handshake takes it
	handshake   *handshake
	overtaken   overtaken
	early       [][]byte
	cipher      *cipher // nil until the handshake has finished

	// orphaned says that a worker has crashed, and no successor has answered yet.
	orphaned bool
	// ahead says that the route was put to use behind its first check, before any answer.
	ahead  bool
	notice notice
	// confirmedStandby is the last that the owner has been told of.
	confirmedStandby uint64
	// announced is the highest transport-wide sequence number in any of its routes.
	announced uint32

	// failed are the addresses of a worker that was replaced after a crash, and may still send to this socket.
	failed []netip.AddrPort

	ice          ice
	standbys     standbys
	fallback     fallback
	receiver     receiver
	nextSSRC     uint32
	acknowledged acknowledged
	uplink       uplink
}

// newTransport returns one that has no socket yet. If that is closed, the client has ended.
func (c *Client) newTransport(overTCP bool) *transport {
	// SSRCs count up from here, so that no two streams under these keys share one.
	t := &transport{c: c, overTCP: overTCP, made: clock(), nextSSRC: 1<<30 + rand.Uint32N(1<<31)}
	t.ice.t, t.standbys.t, t.receiver.t, t.receiver.ssrc = t, t, t, t.newSSRC()
	certificate, fingerprint, err := newCertificate()
	if err != nil {
		t.fail(err)
		return t
	}
	t.certificate = certificate
	t.description = &signalpb.Transport{
		Fingerprint: fingerprint, Relayed: overTCP, VideoSlots: uint32(c.cfg.VideoSlots), AudioSlots: uint32(c.cfg.AudioSlots), View: c.cfg.View,
		OpusPayloadType: opusType, RedPayloadType: redType, Vp8PayloadType: vp8Type, Vp8RtxPayloadType: vp8RTXType,
		VideoRedPayloadType: videoRedType, ParityPayloadType: parityType,
		MidExtension: midExtension, RidExtension: ridExtension, RepairedRidExtension: repairedRIDExtension,
		AudioLevelExtension: audioLevelExtension, TransportSequenceExtension: sequenceExtension, ResumesMedia: true,
		Encryption: c.encryption.kind(), FollowsMoves: true, RoutesInMedia: true, ReportsFreezes: !c.cfg.SkipRoster,
	}
	if c.cfg.VP9 {
		t.description.Vp9PayloadType, t.description.Vp9RtxPayloadType = vp9Type, vp9RTXType
	}
	if c.cfg.AV1 {
		t.description.Av1PayloadType, t.description.Av1RtxPayloadType = av1Type, av1RTXType
	}
	if c.cfg.H264 {
		t.description.H264PayloadType, t.description.H264RtxPayloadType = h264Type, h264RTXType
	}
	return t
}

func (t *transport) fail(err error) {
	t.closed = true
	t.c.end(fmt.Errorf("client: open a media connection: %w", err))
}

func (t *transport) listen() (Socket, error) {
	if t.overTCP {
		return listenTCP(t.receive)
	}
	return t.c.cfg.Listen(t.receive)
}

func (t *transport) newSSRC() uint32 {
	t.nextSSRC++
	return t.nextSSRC
}

func (t *transport) close() {
	if t.closed {
		return
	}
	t.closed = true
	_ = t.socket.Close()
	if t.handshake != nil {
		t.handshake.cancel()
	}
}

// Rebind moves media to a new socket, as after a change of network. The call
// goes on under the same keys.
func (c *Client) Rebind() error {
	c.mu.Lock()
	defer c.unlock()
	t := c.transport
	if t == nil || c.err != nil {
		return c.err
	}
	if err := t.rebind(); err != nil {
		return err
	}
	t.uplink.changeNetwork(clock())
	if t.ice.ufrag != "" {
		t.ice.doubt(clock())
		t.ice.check(clock())
	}
	return nil
}

func (t *transport) rebind() error {
	socket, err := t.listen()
	if err != nil {
		return err
	}
	_ = t.socket.Close()
	t.socket, t.failed = socket, nil
	t.standbys.restart(clock())
	if t.cipher != nil {
		t.traceKeys()
	}
	return nil
}

// follow acts on a route, which may be nil.
func (t *transport) follow(epoch uint64, route *signalpb.Route, seamless bool, now time.Duration) {
	c := t.c
	if route == nil {
		return
	}
	c.session.route = route
	if route.Transport != t.id {
		return // for one that this is replacing
	}
	if sequence := route.TransportSequence; sequence != 0 && (t.announced == 0 || int32(sequence-t.announced) > 0) {
		t.announced = sequence
	}
	relayed := isRelayed(route)
	switch {
	case route.IceUfrag == t.ice.ufrag && (!relayed || epoch == t.ice.epoch) || epoch < t.ice.epoch: // A nomination may have overtaken the route.
	case t.overtaken.holds(t, epoch, route, seamless, now):
		return
	case t.ice.ufrag != "" && (!route.Keyed || t.cipher == nil):
		c.reconnect(now)
		return
	case route.IceUfrag == t.ice.ufrag:
		t.session(epoch, seamless, now)
	case epoch == t.standbys.nominated:
		t.ice.setCredentials(route)
	default:
		t.restart(epoch, route, seamless, now)
	}
	if epoch >= t.ice.epoch {
		t.ice.epoch = epoch
		if !relayed {
			t.standbys.follow(route, now)
		}
	}
	if route.Probed {
		t.fallback.probed(&t.ice, now)
		t.ice.probe.probed(&t.ice, now)
	}
	t.receiver.expect(route.Ssrcs, route.AddedSlots...)
	t.ice.unconfirmed = nil
	// An owner that names an SSRC which the client has left must hear of the newest, or that slot stays silent.
	if newest := t.receiver.newestSSRCs()[:len(route.Ssrcs)]; route.Confirm || !slices.Equal(newest, route.Ssrcs) {
		c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Confirm{Confirm: &signalpb.Confirm{Ssrcs: newest}}})
	}
}

// restart turns to a new owner that has not nominated this client.
func (t *transport) restart(epoch uint64, route *signalpb.Route, seamless bool, now time.Duration) {
	expected := t.standbys.took(route)
	t.leave(epoch, route.Succession, seamless, now)
	if t.orphaned && !seamless && !expected {
		// The old owner may still be running, so stop listening where it sends. With
		// no socket to be had the call goes on here, and the gate drops what it sends.
		_ = t.rebind()
		t.failed = nil
		t.notice.release(t, now)
	}
	t.ahead = t.ice.restart(epoch, route, seamless, expected, now)
	if t.ahead {
		t.begin()
	}
}

// leave takes the first news that the room has another owner.
func (t *transport) leave(epoch uint64, proof []byte, seamless bool, now time.Duration) {
	t.receiver.gap.begin(t.c, epoch, seamless, t.ice.quietSince(now), now)
	t.failed = nil
	if t.cipher != nil && !seamless {
		t.orphaned, t.failed = true, t.ice.candidates
		if t.ice.detoured() {
			t.failed = append(slices.Clip(t.failed), t.ice.selected)
		}
		t.notice.plan(&t.ice, proof)
	}
}

// nominated takes the word of the standby at some addresses that it now owns the room. Only after a crash is there a proof.
func (t *transport) nominated(epoch uint64, proof []byte, from netip.AddrPort, addresses []netip.AddrPort, now time.Duration) {
	c := t.c
	if epoch > t.ice.epoch {
		t.leave(epoch, proof, proof == nil, now)
		t.ice.turnTo(epoch, addresses, now)
		t.ahead = false
	}
	if proof != nil {
		// Nothing of the old epoch is worth waiting for.
		c.holdGate(epoch, now)
		c.releaseGate(now)
	}
	if !t.ice.selected.IsValid() {
		t.ice.connect(from, now)
		t.reached(true)
	}
}

// reached is called at each STUN answer. Unless that is to the route's first
// check, the worker may have dropped what was sent ahead.
func (t *transport) reached(firstCheck bool) {
	if t.cipher != nil {
		t.c.setMedia(nil)
	}
	lost := t.ahead && !firstCheck
	if !t.ahead || lost {
		t.begin()
	}
	if t.handshake != nil {
		t.handshake.reached(lost)
	}
	t.orphaned, t.ahead = false, false
}

// sendsAhead reports whether begin has anything to send.
func (t *transport) sendsAhead() bool {
	return t.cipher == nil && t.certificate != nil || t.orphaned && slices.ContainsFunc(t.c.tracks, func(track *Track) bool { return track.live && track.video })
}

// begin sends what a new route needs first: a handshake, or after a crash keyframes.
func (t *transport) begin() {
	if t.cipher == nil && t.certificate != nil {
		t.startHandshake()
	}
	for _, track := range t.c.tracks {
		if t.orphaned && track.live && track.video {
			track.rescued()
		}
	}
}

// keyed starts media. It returns the packets that were waiting for the keys.
func (t *transport) keyed(keys Keys) (early [][]byte) {
	t.cipher = &cipher{keys: keys}
	t.traceKeys()
	t.standbys.restart(clock())
	t.ice.check(clock()) // After a long handshake, the worker waits for a sign that the client has not given it up.
	t.c.setMedia(nil)
	for _, track := range t.c.tracks {
		track.goLive()
	}
	t.overtaken.release(t, clock())
	early, t.early = t.early, nil
	return early
}

func (t *transport) traceKeys() {
	keys := t.cipher.keys
	keys.Socket = t.socket
	notify(t.c, t.c.cfg.Trace.Keys, keys)
}

// receive is the socket's Receiver.
func (t *transport) receive(datagram []byte, from netip.AddrPort) {
	t.c.turn.Lock()
	defer t.c.turn.Unlock()
	t.receiveInTurn(datagram, netip.AddrPortFrom(from.Addr().Unmap(), from.Port()))
}

// receiveInTurn sorts datagrams as in RFC 7983. It is step without the closure,
// so that a packet is delivered with no allocation.
func (t *transport) receiveInTurn(d []byte, from netip.AddrPort) {
	c, now := t.c, clock()
	if waited := c.cfg.Trace.Waited; waited != nil {
		now -= waited()
	}
	var to *slot
	c.mu.Lock()
	ok := true
	switch {
	case t.closed:
	case len(d) < 12:
		ok = false
	case d[0] < 4:
		ok = t.receiveSTUN(d, from, now)
	case slices.Contains(t.failed, from):
		c.stats.StalePackets++
		t.notice.release(t, now)
	case d[0] >= 20 && d[0] < 64:
		ok = t.handshake != nil && from == t.ice.sendTo && t.handshake.push(d)
	case d[0]>>6 != 2:
		ok = false
	case t.cipher == nil:
		if ok = t.handshake != nil && from == t.ice.sendTo && len(t.early) < maxEarly; ok {
			t.early = append(t.early, slices.Clone(d))
		}
	case d[1] >= 192 && d[1] < 224:
		ok = t.receiveRTCP(d, now)
	default:
		to, ok = t.receiver.receive(d, now)
	}
	if !ok {
		c.stats.Rejected++
	}
	ended := c.err != nil
	c.runCallbacks()
	if to != nil && !ended {
		if recovered := &t.receiver.recovered; recovered.Recovered {
			to.deliver(recovered, now)
		}
		to.deliver(&t.receiver.packet, now)
	}
}

// receiveSTUN reports whether d was well formed.
func (t *transport) receiveSTUN(d []byte, from netip.AddrPort, now time.Duration) bool {
	m := &stun.Message{Raw: slices.Clip(d)} // pion computes the integrity in any spare capacity
	if m.Decode() != nil {
		return false
	}
	return m.Type == stun.BindingSuccess && t.ice.receive(m, from, now) || m.Type == stun.BindingRequest && t.standbys.receive(m, from, now)
}

func (t *transport) tick(now time.Duration) {
	if t.c.alarm.due(&t.requestAt, now) {
		t.request(now)
	}
	t.ice.tick(now)
	t.standbys.tick(now)
	t.notice.tick(t, now)
	t.receiver.tick(now)
	t.fallback.tick(t, now)
	t.overtaken.tick(t, now)
}
