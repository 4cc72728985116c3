package rtc

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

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
	*stay
	// session is that of the transport's participant.
	session       *delegate.Delegate
	opensChannels bool
	messages      *messages

	// changes has those of the transport and its tracks. unnumbered of them bring payload types, and the last has described.
	changes    *queue
	described  *signalpb.Transport
	unnumbered int

	// endpoint is what the client has been told since it last started ICE.
	endpoint sdp.Endpoint
	dtls     handshake.Lasting
	// agreed says that an owner was given the keys, and keyed that they have committed.
	agreed, keyed bool
	channels      datachannel.Association
	// silence counts the ticks for which acknowledged has stood still. What the client sends proves only one direction.
	acknowledged, silence int
	lost, checking        bool
	// roundTripMs is what the present owner has been told.
	roundTripMs int64
}

// present returns the endpoint by the newest route.
func (c *connection) present() sdp.Endpoint {
	route := c.session.Route()
	at := sdp.Endpoint{Ufrag: route.GetIceUfrag(), Password: route.GetIcePassword(), Fingerprint: c.server.dtls.Fingerprint}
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
	if c.dtls != nil {
		return
	}
	c.dtls = c.server.dtls.StartLasting(handshake.Client{
		Fingerprint: client.GetFingerprint(), Passive: client.GetDtlsPassive(), Send: c.session.SendDTLS,
		Agreed: func(keys index.Material, _ [][]byte) {
			c.post(func() {
				c.agreed = true
				c.session.SendKeys(keys.Bytes())
			})
		},
		Failed: func(err error) { c.post(func() { c.lose(err) }) },
	})
}

func (c *connection) fromRoom(m *signalpb.ServerMessage) {
	if m.GetAttached() != nil {
		c.roundTripMs = 0
	}
	switch route := cmp.Or(m.GetRoute(), m.GetAttached().GetRoute()); {
	case m.GetDtls() != nil && c.dtls != nil:
		c.dtls.Receive(m.GetDtls())
	case route == nil || !c.agreed:
	case route.GetKeyed() && !c.keyed:
		c.keyed = true
		go c.serveChannels()
	// An owner whose log has been lost may have used the keys, so they are never sent again.
	case !route.GetKeyed() && (c.keyed || m.GetAttached() != nil):
		c.end(rejoin(livekitpb.DisconnectReason_STATE_MISMATCH, "the room's owner needs new keys"))
	}
}

func (c *connection) serveChannels() {
	cfg := datachannel.Config{MaxMessage: maxPacket, Receive: c.messages.fromClient, Opened: func() { c.post(func() {}) }}
	if c.opensChannels {
		cfg.Own = []datachannel.Channel{{Label: reliableLabel}, {Label: lossyLabel, Lossy: true}}
	}
	c.post(func() { c.reading++ })
	err := c.channels.Serve(c.listening, c.dtls.Open(), cfg)
	c.messages.skipGaps()
	c.post(func() {
		c.reading--
		if !c.left {
			c.lose(err)
		}
	})
}

// lose has the client join again, unless a better reason to end comes first.
func (c *connection) lose(err error) {
	if !c.lost {
		c.lost = true
		c.after(verdictWait, func() {
			c.end(rejoin(livekitpb.DisconnectReason_STATE_MISMATCH, "the connection has failed: "+err.Error()))
		})
	}
}

// tick sees that no data channel is dead while its client believes that it works.
func (c *connection) tick() {
	acknowledged, _ := c.channels.Progress()
	c.silence++
	if acknowledged != c.acknowledged || !c.keyed {
		c.acknowledged, c.silence = acknowledged, 0
	}
	if c.silence >= deadTicks {
		c.end(rejoin(livekitpb.DisconnectReason_CONNECTION_TIMEOUT, "the client's data channels do not answer"))
	} else if c.silence >= probeTicks {
		c.probe()
	}
}

// probe sends a packet that holds nothing. Clients ignore it, and their SCTP acknowledges it. pion's own heartbeats are malformed.
func (c *connection) probe() bool {
	return c.channels.Send(reliableLabel, session.Encode(&livekitpb.DataPacket{Kind: livekitpb.DataPacket_LOSSY}))
}

// checkPath calls broken if the client answers over its WebSocket and not over this connection, as when its relay is frozen.
func (c *connection) checkPath(broken func()) {
	sock := c.socket
	before, _ := c.channels.Progress()
	if c.checking || sock == nil || !c.probe() {
		return
	}
	c.checking = true
	go func() {
		alive := sock.answers(c.ctx, pathWait)
		c.after(pathWait, func() {
			after, _ := c.channels.Progress()
			c.checking = false
			if alive && c.socket == sock && after == before {
				broken()
			}
		})
	}()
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

func (c *connection) close(keepStay bool) {
	if c.dtls != nil {
		c.dtls.Cancel()
	}
	if keepStay {
		c.session.Close()
	} else {
		c.session.Leave()
	}
}
