package rtc

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/dtls/v3/pkg/protocol"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/datachannel"
	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// Data channels that have been silent for probeTicks are probed, and after deadTicks the client must join again.
	probeTicks, deadTicks = 4, 10
	// verdictWait is time enough to hear why a connection has broken: that the client has left, or the room has ended.
	verdictWait = 250 * time.Millisecond
	// pathWait is how much later than signalling a working connection answers, at most.
	pathWait = 700 * time.Millisecond
	// roundTripStepMs is the smallest change of a round trip that is reported.
	roundTripStepMs = 50
)

// connection is the server's end of one peer connection: a participant's transport, and the DTLS and data channels on it.
type connection struct {
	*participantSession
	// session is that of the transport's participant.
	session       *delegate.Delegate
	opensChannels bool
	messages      *messages
	// deliveries is nil if the room's messages go on another connection.
	deliveries *deliveries

	// changes has those of the transport and its tracks. unnumbered of them bring payload types, and the last has described.
	changes    *queue
	described  *signalpb.Transport
	unnumbered int

	// endpoint is what the client has been told since it last started ICE.
	endpoint sdp.Endpoint
	// redirected has the addresses that it was given besides, while it was connecting.
	redirected []netip.AddrPort
	// dtls has the certificate for the next handshake. fingerprint is that of the gateway which shakes hands, or has done so.
	dtls        *handshake.Server
	fingerprint []byte
	handshake   handshake.Session
	// records is set once an owner has been given the SRTP keys, and keyed once they have committed. The client is then sent lastFlight.
	records    *datachannel.Records
	keyed      bool
	lastFlight [][]byte
	renewal    renewal
	channels   *datachannel.Association
	// silence counts the ticks for which the channels' answers have stood still.
	answers, silence int
	// closed says that the client has ended its channels.
	closed, lost bool
	// checking is the socket on which the path is being checked, if any.
	checking *socket
	// roundTripMs is what the present owner has been told.
	roundTripMs int64
}

func (s *participantSession) newConnection(session *delegate.Delegate, ms *messages, opensChannels bool) *connection {
	c := &connection{participantSession: s, session: session, opensChannels: opensChannels, messages: ms, changes: s.newQueue(session)}
	c.dtls, c.fingerprint = s.server.dtls, s.server.dtls.Fingerprint
	c.channels = datachannel.New(c.channelConfig())
	return c
}

func (c *connection) channelConfig() datachannel.Config {
	cfg := datachannel.Config{
		Lossy: lossyLabel, MaxMessage: maxPacket, ReceiveLossy: c.messages.takeLossy, Random: rand.Uint32,
		Write: func(packet []byte) {
			if c.records != nil {
				acknowledged, sent := c.deliveries.progress()
				c.session.SendData(c.records.Seal(packet), acknowledged, sent, session.Encode(c.channelState()))
			}
		},
	}
	if c.opensChannels {
		cfg.Own = []string{reliableLabel, lossyLabel}
	}
	return cfg
}

// channelState returns what a successor should know of the datagram that is being sent.
func (c *connection) channelState() *livekitpb.ChannelState {
	state := new(livekitpb.ChannelState)
	if tsn, known := c.channels.Acknowledged(); known {
		state.Acknowledged = &tsn
	}
	if c.deliveries != nil {
		state.Flight = c.deliveries.flight.describe()
	}
	return state
}

// present returns the endpoint by the newest route.
func (c *connection) present() sdp.Endpoint {
	route := c.session.Route()
	at := sdp.Endpoint{Ufrag: route.GetIceUfrag(), Password: route.GetIcePassword(), Fingerprint: c.fingerprint}
	for _, text := range route.GetAddresses() {
		if address, err := netip.ParseAddrPort(text); err == nil {
			at.UDP = append(at.UDP, address)
		}
	}
	// pion keeps whichever protocol answers first, and a TCP connection ends with its relay.
	if len(route.GetRelayAddresses()) > 0 && c.hello.GetClient().GetSdk() != goSDK {
		at.TCP = at.UDP
	}
	return at
}

// moved reports that the client sends to a worker that no longer has the room. That does not happen behind a relay.
func (c *connection) moved() bool {
	return c.endpoint.UDP != nil && !slices.Equal(c.endpoint.UDP, c.present().UDP)
}

// redirectHandshake gives the new owner's addresses to a client that is still connecting, since it would take no request to resume.
func (c *connection) redirectHandshake() {
	c.redirected = nil
	if !c.moved() || c.keyed || c.session.Route().GetKeyed() {
		return
	}
	c.redirected = c.present().UDP
	for _, attribute := range c.present().Replacements() {
		init := fmt.Sprintf(`{"candidate":%q,"sdpMid":"0","sdpMLineIndex":0}`, attribute)
		c.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Candidate{Candidate: &livekitpb.Candidate{Init: init, Subscriber: c.opensChannels}}})
	}
}

func (c *connection) iceServers() (servers []*livekitpb.IceServer) {
	for _, s := range c.session.Route().GetIceServers() {
		servers = append(servers, &livekitpb.IceServer{Urls: s.GetUrls(), Username: s.GetUsername(), Credential: s.GetCredential()})
	}
	return servers
}

// expect takes each description of the client's end. The room is asked to take its numbers, and the first starts the handshake.
func (c *connection) expect(client *signalpb.Transport) {
	if !proto.Equal(client, c.described) {
		c.described, c.unnumbered = client, c.unnumbered+1
		change := &signalpb.Change{Kind: &signalpb.Change_Extend{Extend: client}}
		c.changes.add(func() *signalpb.Change { return change }, func(_ *signalpb.Event, why *signalpb.Error) {
			c.unnumbered--
			if why != nil {
				c.end(stop(livekitpb.DisconnectReason_JOIN_FAILURE, why.GetMessage()))
			}
		})
	}
	if c.handshake != nil || c.records != nil {
		return
	}
	var lasting handshake.RecordKeys
	c.handshake = c.dtls.Start(handshake.Client{
		Fingerprint: client.GetFingerprint(), Passive: client.GetDtlsPassive(), Send: c.session.SendDTLS,
		Lasting: func(keys handshake.RecordKeys) { lasting = keys },
		Agreed:  func(keys index.Material, lastFlight [][]byte) { c.input(func() { c.agree(keys, lasting, lastFlight) }) },
		Failed:  func(err error) { c.input(func() { c.lose(err) }) },
	})
}

func (c *connection) agree(keys index.Material, lasting handshake.RecordKeys, lastFlight [][]byte) {
	records, err := datachannel.NewRecords(&livekitpb.Records{WriteKey: lasting.Write, ReadKey: lasting.Read, Next: lasting.Next})
	if err != nil {
		c.lose(err)
		return
	}
	c.handshake, c.records, c.lastFlight = nil, records, lastFlight
	c.session.SendKeys(keys.Bytes())
}

func (c *connection) fromRoom(m *signalpb.ServerMessage) {
	if m.GetAttached() != nil {
		c.roundTripMs = 0
		c.redirectHandshake()
	}
	switch route := cmp.Or(m.GetRoute(), m.GetAttached().GetRoute()); {
	case len(m.GetDtls()) > 0:
		c.receive(m.GetDtls())
	case route == nil || c.records == nil || c.renewal == keysDropped:
	case route.GetKeyed() && !c.keyed:
		c.keyed = true
		c.sendLastFlight()
	case route.GetKeyed():
	// An owner whose log has been lost may have used the keys, so they are never sent again.
	case m.GetAttached() != nil && c.renewable():
		c.dropKeys()
	case m.GetAttached() != nil || c.keyed:
		c.end(rejoin(livekitpb.DisconnectReason_STATE_MISMATCH, "the room's owner needs new keys"))
	}
}

func (c *connection) sendLastFlight() {
	for _, datagram := range c.lastFlight {
		c.session.SendDTLS(datagram)
	}
}

func (c *connection) receive(datagram []byte) {
	switch kind := protocol.ContentType(datagram[0]); {
	case c.handshake != nil && kind != protocol.ContentTypeApplicationData:
		c.handshake.Receive(datagram)
	case !c.keyed || c.closed:
	case kind == protocol.ContentTypeHandshake && c.lastFlight != nil:
		c.sendLastFlight()
	default:
		// Clients send their packets on the connection that they offer.
		c.channels.Withholds = !c.opensChannels
		packets, err := c.records.Open(datagram)
		for _, packet := range packets {
			if c.renewal != shaking || c.endRenewal(packet) {
				err = cmp.Or(c.channels.Receive(c.now, packet), err)
			}
		}
		for c.opensChannels && c.channels.Peek() != nil {
			c.channels.Pop()
		}
		if c.redirected != nil && c.channels.Established() { // Only the present owner passes datagrams on.
			c.endpoint.UDP, c.redirected = c.redirected, nil
		}
		c.closed = err != nil
		if len(packets) > 0 {
			c.lastFlight = nil
			c.vouch()
		}
		if c.closed && !c.left {
			c.lose(err)
		}
	}
}

// secured reports that the data channels are up, and no handshake is under way.
func (c *connection) secured() bool {
	return c.keyed && c.renewal != shaking && c.channels.Established()
}

// open reports that packets may still come from the client.
func (c *connection) open() bool { return c.keyed && !c.closed }

// lose has the client join again, unless a better reason to end comes first.
func (c *connection) lose(err error) {
	if !c.lost {
		c.lost = true
		c.after(verdictWait, func() {
			c.end(rejoin(livekitpb.DisconnectReason_STATE_MISMATCH, "the connection has failed: "+err.Error()))
		})
	}
}

// tick reports whether the client has answered since the last one. No data channel may be dead while its client believes that it works.
func (c *connection) tick() (answered bool) {
	c.silence++
	answered = c.channels.Answers() != c.answers
	awaitsKeys := !c.keyed && c.renewal != shaking
	// While no gateway reaches a worker, no probe gets to her, and she could join again nowhere.
	if answered || awaitsKeys || c.server.AllBlind() {
		c.answers, c.silence = c.channels.Answers(), 0
	}
	if c.silence >= deadTicks && c.socket != nil {
		c.end(rejoin(livekitpb.DisconnectReason_CONNECTION_TIMEOUT, "the client's data channels do not answer"))
	} else if c.silence >= probeTicks || c.hello.isBot() || c.renewal == shaking {
		c.channels.Probe()
	}
	return answered
}

// checkPath calls broken if the client answers over its WebSocket and not over this connection, as when its relay is frozen.
func (c *connection) checkPath(broken func()) {
	sock, before := c.socket, c.channels.Answers()
	if c.checking == sock || sock == nil || !c.channels.Established() {
		return
	}
	c.checking = sock
	c.channels.Probe()
	c.after(pathWait/2, c.channels.Probe) // Nothing repeats a probe that is lost.
	pinged := c.now
	judge := func() {
		alive := c.since(pinged) < pathWait
		c.after(pathWait, func() {
			if c.checking != sock {
				return
			}
			c.checking = nil
			if alive && c.socket == sock && c.channels.Answers() == before {
				broken()
			}
		})
	}
	sock.Ping(func() { c.input(judge) })
}

// noteRoundTrip takes that of the client's signalling. An owner rates a connection
// only once it knows a round trip, which it cannot measure unless it sends media.
func (c *connection) noteRoundTrip(ms int64) {
	ms = max(ms, 1)
	if c.roundTripMs == 0 || max(ms-c.roundTripMs, c.roundTripMs-ms) > roundTripStepMs {
		c.roundTripMs = ms
		report := &signalpb.Report{Checks: &signalpb.Checks{RoundTripMs: uint32(ms)}}
		c.session.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Report{Report: report}})
	}
}

func (c *connection) close(keepSession bool) {
	if c.handshake != nil {
		c.handshake.Cancel()
	}
	if keepSession {
		c.session.Close()
	} else {
		c.session.Leave()
	}
}
