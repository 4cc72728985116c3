package rtc

import (
	"time"

	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// This file hands what the client sends on its WebSocket to the parts of a call.

// welcome takes a nil socket if the client did not wait for its join.
func (c *call) welcome(sock *socket) {
	if sock == nil {
		c.end(stop(livekitpb.DisconnectReason_CLIENT_INITIATED, "the client did not wait for its join"))
		return
	}
	c.socket = sock
	codecs := model.Codecs()
	if c.takesVP9() {
		codecs = model.Codecs(vp9)
	}
	c.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Joined{Joined: &livekitpb.Joined{
		Room: c.news.room(), Self: c.news.describeSelf(), Others: c.news.describeOthers(), IceServers: c.up.iceServers(),
		Server: model.Server(), ServerVersion: model.Server().GetVersion(), PingIntervalS: pingInterval, PingTimeoutS: pingTimeout,
		PublishCodecs: codecs, SubscriberPrimary: c.hello.twoConnections, FastPublish: true,
	}}})
	c.news.renewToken()
	c.reportDevice()
	for _, add := range c.hello.GetTracks() {
		c.publications.announce(add)
	}
	if offer := c.hello.GetOffer(); offer.GetSdp() != "" {
		// server-sdk-go reads messages before it has applied its own offer, and fails if the answer is there by then.
		c.negotiator.takeOffer(offer)
		if c.hello.GetClient().GetSdk() != goSDK {
			c.negotiator.sendAnswer()
		}
	}
	c.hello.trim()
}

func (c *call) resume(sock *socket, h *hello) {
	c.socket.close()
	c.socket = sock
	if client := c.hello.GetClient(); client != nil {
		client.Network = h.GetClient().GetNetwork()
	}
	c.mute, c.astray, c.resumeAsked = 0, 0, time.Time{}
	c.messages.awaitRepeats()
	if c.hello.settles() {
		c.settled = c.now.Add(settleTime)
	}
	if !c.eviction.began.IsZero() {
		c.planEviction()
	}
	// A client that is told 0 drops all that it has held back. With 1 it loses at most its very first packet.
	resumed := &livekitpb.Resumed{IceServers: c.up.iceServers(), Server: model.Server(), LastSequence: max(c.messages.order.last, 1)}
	c.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Resumed{Resumed: resumed}})
	c.renewKeys()
	c.awaitRestart(h)
	c.publications.repeat()
	c.news.repeat(c.server.toldBy(h))
	c.negotiator.repeat()
	c.subscriptions.barred = nil
	c.reportDevice()
	if sync := h.GetSync(); sync != nil {
		c.sync(sync)
	}
	h.trim()
	for _, conn := range c.connections() {
		conn.silence = 0
		conn.session.ExpectRestart()
	}
}

// awaitRestart holds packets back until a resume has shown that it will last. If livekit-client has an offer open, it
// cannot restart ICE and joins again instead. Her token then says exactly which packets her next session must be given.
// If the resume of the Rust SDK fails, that joins again with the token that it has shown, whose position must then still be true.
func (c *call) awaitRestart(h *hello) {
	sock, wait := c.socket, restartWait
	c.deliveries.resuming = c.hello.onJS() && c.negotiator.last != nil
	if c.hello.onRust() && h.claims.Session.Secret != nil {
		c.deliveries.resuming, wait = true, settleTime
	}
	c.after(wait, func() {
		if c.socket == sock {
			c.endResume()
		}
	})
}

func (c *call) endResume() {
	if c.deliveries.resuming && !c.left {
		c.deliveries.resuming, c.unsaved = false, true
	}
}

// reportDevice gives the session's summary what the client has said of itself.
func (c *call) reportDevice() {
	report := &signalpb.Report{Device: c.hello.device(), Path: c.hello.GetClient().GetNetwork()}
	c.session.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Report{Report: report}})
}

func (c *call) sync(m *livekitpb.Sync) {
	c.subscriptions.sync(m)
	c.deliveries.sync(m)
}

// fromClient ignores what it does not know, such as candidates, for which an ICE-lite server has no use.
func (c *call) fromClient(m *livekitpb.FromClient) {
	c.mute = 0
	c.vouch()
	switch kind := m.GetKind().(type) {
	case *livekitpb.FromClient_Offer:
		if restarts := c.negotiator.takeOffer(kind.Offer); restarts && c.hello.onJS() {
			c.endResume()
		}
	case *livekitpb.FromClient_Answer:
		c.negotiator.takeAnswer(kind.Answer)
	case *livekitpb.FromClient_AddTrack:
		c.publications.announce(kind.AddTrack)
	case *livekitpb.FromClient_Mute:
		c.publications.mute(kind.Mute)
	case *livekitpb.FromClient_Audience:
		c.publications.restrict(kind.Audience)
	case *livekitpb.FromClient_Subscribe:
		c.subscriptions.overrule(kind.Subscribe)
	case *livekitpb.FromClient_TrackSettings:
		c.subscriptions.adjust(kind.TrackSettings)
	case *livekitpb.FromClient_Sync:
		c.sync(kind.Sync)
	case *livekitpb.FromClient_UpdateSelf:
		c.profile.update(kind.UpdateSelf)
	case *livekitpb.FromClient_Leave:
		c.eviction.told = !c.eviction.asked.IsZero() || c.deliveries.resuming // She may be leaving to join again.
		c.readLastPackets(lastPacketsWait)
	case *livekitpb.FromClient_OldPing:
		c.sendOldPong()
	case *livekitpb.FromClient_Ping:
		c.up.noteRoundTrip(kind.Ping.GetRoundTripMs())
		c.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Pong{Pong: &livekitpb.Pong{PingTimeMs: kind.Ping.GetTimeMs(), TimeMs: c.now.UnixMilli()}}})
	case *livekitpb.FromClient_Simulate:
		if s := kind.Simulate; s.GetNodeFailure() || s.GetMigration() {
			c.askForResume()
		} else if s.GetServerLeave() || s.GetFullReconnect() {
			c.end(rejoin(livekitpb.DisconnectReason_SERVER_SHUTDOWN, "the client has asked for a fault"))
		}
	case *livekitpb.FromClient_PublishDataTrack:
		repeated := &livekitpb.Outcome_PublishDataTrack{PublishDataTrack: kind.PublishDataTrack}
		c.tellOutcome(&livekitpb.Outcome{Code: livekitpb.Outcome_CODE_FORBIDDEN, Message: "unimplemented: lantern has no data tracks", Repeats: repeated})
	case *livekitpb.FromClient_StoreBlob, *livekitpb.FromClient_GetBlob:
		request := max(m.GetStoreBlob().GetRequest(), m.GetGetBlob().GetRequest())
		c.tellOutcome(&livekitpb.Outcome{Code: livekitpb.Outcome_CODE_UNSUPPORTED, Message: "unimplemented: lantern has no data blobs", Request: request})
	}
}

// readLastPackets ends the call once all that the client sends within a wait has committed.
func (c *call) readLastPackets(wait time.Duration) {
	c.left, c.listening = true, true
	c.after(wait, func() { c.listening = false })
	// It may be leaving only to join again, and would then take our own goodbye for the end.
	c.socket.close()
}

func (c *call) sendOldPong() {
	c.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_OldPong{OldPong: c.now.UnixMilli()}})
}

func (c *call) moved() bool { return c.up.moved() || c.down.moved() }

// redirected reports that the Rust SDK may yet connect at the new owner's addresses. It would take a request to resume only after that, and then join again.
func (c *call) redirected() bool {
	return c.hello.onRust() && (c.up.redirected != nil || c.down.redirected != nil)
}

// checkPath has a client that its owner no longer hears send from new ports, which may lead to another relay.
func (c *call) checkPath() {
	if c.news.qualities[c.self.GetId()] == signalpb.Quality_LEVEL_AWAY {
		for _, conn := range c.connections() {
			conn.checkPath(c.askForResume)
		}
	}
}

// askForResume has the client restart ICE, which some do for no other reason.
func (c *call) askForResume() {
	c.astray = 0
	if wait := c.settled.Sub(c.now); wait > 0 {
		settled := c.settled
		c.after(wait, func() {
			if c.settled.Equal(settled) {
				c.settled = time.Time{}
				c.askForResume()
			}
		})
		return
	}
	if c.since(c.resumeAsked) < tick { // The Rust SDK would take a second request for the failure of its resume.
		return
	}
	c.resumeAsked = c.now
	if c.hello.understandsResume() {
		leave := &livekitpb.Leave{Reason: livekitpb.DisconnectReason_MIGRATION, Next: livekitpb.Leave_NEXT_RESUME}
		c.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Leave{Leave: leave}})
	}
	if !c.hello.resumesWhenAsked() {
		c.socket.close()
	}
}
