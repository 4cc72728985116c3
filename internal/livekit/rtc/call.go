package rtc

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/datachannel"
	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/room/roster"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	tick = time.Second
	// resumeTicks is how long a call waits for a client that has lost its WebSocket. Ticks do not count a pause of the gateway.
	resumeTicks = 20
	// Clients are asked to ping this often, and to give a gateway up after this long. Both are in seconds.
	pingInterval, pingTimeout = 2, 5
	// signalDiscount is how many bytes of signalling count as one, since SDP is long and does not reach the room.
	signalDiscount = 16
	// lastPacketsWait is how far a leave may overtake data packets, which come by way of the worker. Most clients close their channels sooner.
	lastPacketsWait = 250 * time.Millisecond
	// settleTime is a little longer than the Rust SDK takes over a resume.
	settleTime = 3300 * time.Millisecond
	// turnLength is how many of the room's messages are taken before the client gets a turn.
	turnLength = 256
)

// about names the oldest release of LiveKit's server that has all that is supported, since clients switch features by that.
// From protocol 18 on, they would expect data channels that are open without a word.
func about() *livekitpb.Server {
	return &livekitpb.Server{Version: "1.9.2", Protocol: 17, Note: "lantern"}
}

// call serves one client. Its goroutine hands each message to the part whose job that is, and then lets the parts catch up.
type call struct {
	*stay
	cancel func()
	// up is the peer connection on which the client sends. It receives on down, which may be the same.
	up, down      *connection
	news          *news
	profile       *profile
	publications  *publications
	subscriptions *subscriptions
	negotiator    *negotiator
	messages      *messages
	deliveries    *deliveries
	eviction      eviction
	handover      handover
	// absent counts the ticks without a sign of the client, and mute those for which it has said nothing on its socket.
	absent, mute int
	// astray counts the ticks for which it should have resumed, and settled is when it can do so again.
	astray  int
	settled time.Time
	// listening says that packets are still awaited from a client that has left.
	listening bool
}

// newCall starts from what the room has of the stay.
func newCall(server *Server, h *hello, main, receiver *delegate.Delegate, has *signalpb.Recalled) *call {
	first := main.First()
	s := &stay{
		mail: actor.NewMailbox[func()](), server: server, hello: h, session: main,
		meeting: model.Meeting{Name: first.GetRoom(), Life: has.GetRoster().GetLife()}, roster: roster.New(has.GetRoster()),
	}
	s.self = cmp.Or(s.roster.Participant(first.GetParticipant()), has.GetSelf())
	c := &call{stay: s, messages: &messages{stay: s, outbox: &outbox{stay: s}}}
	s.ctx, c.cancel = context.WithCancel(context.Background())
	c.up = s.newConnection(main, c.messages, false)
	c.down = c.up
	if receiver != main {
		c.down = s.newConnection(receiver, c.messages, true)
	}
	c.messages.from = c.connections()
	c.profile = &profile{stay: s, changes: s.newQueue(main)}
	c.publications = &publications{stay: s, changes: c.up.changes}
	c.publications.inheritAudience()
	c.subscriptions = newSubscriptions(s, receiver)
	c.news = newNews(s, c.publications, has.GetRoster().GetPosition())
	c.deliveries = &deliveries{stay: s, to: c.down, news: c.news, floor: has.GetRoster().GetPosition()}
	c.news.deliveries, c.news.summary, s.save = c.deliveries, c.sealedSummary, c.news.renewToken
	c.negotiator = &negotiator{stay: s, up: c.up, down: c.down, publications: c.publications, subscriptions: c.subscriptions}
	return c
}

func (c *call) connections() []*connection {
	if c.up == c.down {
		return []*connection{c.up}
	}
	return []*connection{c.up, c.down}
}

// run calls begin, and then serves the call until it ends.
func (c *call) run(begin func()) {
	defer c.finish()
	begin()
	if c.socket != nil {
		go c.listen(c.socket)
	}
	ticks, alarm := time.NewTicker(tick), time.NewTimer(tick)
	defer ticks.Stop()
	for next := c.catchUp(); c.ending == nil; next = c.catchUp() {
		alarm.Stop()
		if !next.IsZero() {
			alarm.Reset(time.Until(next))
		}
		select {
		case <-c.up.session.Ready():
		case <-c.down.session.Ready():
		case <-alarm.C:
		case <-c.mail.Filled:
			for _, f := range c.mail.Take() {
				f()
			}
		case <-ticks.C:
			c.tick()
		}
	}
}

// finish also keeps a panic to the call that has caused it.
func (c *call) finish() {
	if cause := recover(); cause != nil {
		slog.Error("call failed", "protocol", "livekit", "room", c.meeting.Name, "error", actor.Panicked(cause))
		c.end(rejoin(livekitpb.DisconnectReason_STATE_MISMATCH, "the gateway has a bug"))
	}
	level := slog.LevelDebug
	if c.ending.next == livekitpb.Leave_NEXT_REJOIN || c.ending.reason == livekitpb.DisconnectReason_JOIN_FAILURE {
		level = slog.LevelInfo
	}
	if c.ending.next == livekitpb.Leave_NEXT_REJOIN && c.ending.reason != livekitpb.DisconnectReason_MIGRATION {
		rejoins.Inc()
	}
	slog.Log(c.ctx, level, "call ended", "protocol", "livekit", "room", c.meeting.Name, "identity", c.self.GetIdentity(), "why", c.ending.why)
	if !c.ending.moved {
		c.send(c.ending.message())
	}
	c.socket.close()
	c.cancel()
	calls.Dec()
	c.handover.linger(c.session)
	for _, conn := range c.connections() {
		conn.close(c.ending.moved || c.eviction.told && conn == c.up) // An evicted stay collects messages until her next one replaces it.
	}
	if c.socket != nil {
		<-c.socket.flushed
	}
}

// catchUp takes what the room has sent, and brings the client and the room into line with all that has changed. It returns when it is next due, or zero.
func (c *call) catchUp() (next time.Time) {
	for _, conn := range c.connections() {
		c.hear(conn)
	}
	if c.ending != nil && c.ending.moved {
		return next
	}
	now := time.Now()
	next = c.messages.read(now)
	if c.left && (!c.listening || !slices.ContainsFunc(c.connections(), (*connection).open)) && c.messages.finish() {
		c.end(stop(livekitpb.DisconnectReason_CLIENT_INITIATED, "the client has left"))
	}
	c.awaitSuccessor()
	c.deliveries.settle()
	if c.ending == nil {
		c.unsaved = c.unsaved || c.up.channels.Outgrown() || c.down.channels.Outgrown()
		c.news.flush()
		c.negotiator.catchUp()
		// A keyframe that overtook the end of the handshake would be lost.
		if c.down.keyed && c.down.unnumbered == 0 {
			c.subscriptions.catchUp()
		}
	}
	next = datachannel.Earliest(next, c.deliveries.flush(now))
	for _, conn := range c.connections() {
		next = datachannel.Earliest(next, conn.channels.Flush(now, c.messages.outbox.empty()))
	}
	return next
}

func (c *call) tick() {
	c.absent++
	for _, conn := range c.connections() {
		// A page that is blocked, as by a dialog, cannot resume, though its browser carries the call on.
		if answered := conn.tick(); answered && !c.left || c.socket != nil {
			c.absent = 0
		}
	}
	if committing := c.left && !c.messages.outbox.storeFull; c.absent > resumeTicks && !committing {
		c.end(stop(livekitpb.DisconnectReason_CONNECTION_TIMEOUT, "the client has not resumed"))
	}
	if c.socket == nil {
		return
	}
	// A client ignores the request while it is busy with an earlier one.
	c.astray++
	if !c.moved() && c.eviction.asked.IsZero() {
		c.astray = 0
	} else if c.astray > 1 {
		c.askForResume()
	}
	// A proxy's idle timeout can then tell a frozen gateway from a client that sends no pings, as server-sdk-go and a blocked page do.
	c.mute++
	if c.mute > pingInterval || c.hello.GetClient().GetSdk() == goSDK {
		c.sendOldPong()
	}
	if c.mute <= pingTimeout || c.hello.GetClient().GetSdk() == goSDK {
		c.negotiator.tick()
	}
	c.checkPath()
	c.news.tick()
	c.messages.tick()
	c.publications.tick()
}

// welcome takes a nil socket if the client did not wait for its join.
func (c *call) welcome(sock *socket) {
	if sock == nil {
		c.end(stop(livekitpb.DisconnectReason_CLIENT_INITIATED, "the client did not wait for its join"))
		return
	}
	c.socket = sock
	c.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Joined{Joined: &livekitpb.Joined{
		Room: c.news.room(), Self: c.news.describeSelf(), Others: c.news.describeOthers(), IceServers: c.up.iceServers(),
		Server: about(), ServerVersion: about().GetVersion(), PingIntervalS: pingInterval, PingTimeoutS: pingTimeout,
		PublishCodecs: model.Codecs(), SubscriberPrimary: c.hello.twoConnections, FastPublish: true,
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
}

func (c *call) resume(sock *socket, h *hello) {
	c.socket.close()
	c.socket = sock
	if client := c.hello.GetClient(); client != nil {
		client.Network = h.GetClient().GetNetwork()
	}
	c.messages.repeats, c.mute = time.Now().Add(repeatWait), 0
	if c.hello.settles() {
		c.settled = time.Now().Add(settleTime)
	}
	if !c.eviction.began.IsZero() {
		c.planEviction()
	}
	// A client that is told 0 drops all that it has held back. With 1 it loses at most its very first packet.
	resumed := &livekitpb.Resumed{IceServers: c.up.iceServers(), Server: about(), LastSequence: max(c.messages.order.last, 1)}
	c.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Resumed{Resumed: resumed}})
	c.publications.repeat()
	c.news.repeat()
	c.negotiator.repeat()
	c.subscriptions.barred = nil
	c.reportDevice()
	if sync := h.GetSync(); sync != nil {
		c.sync(sync)
	}
	for _, conn := range c.connections() {
		conn.silence = 0
		conn.session.ExpectRestart()
	}
}

// reportDevice gives the stay's summary what the client has said of itself.
func (c *call) reportDevice() {
	report := &signalpb.Report{Device: c.hello.device(), Path: c.hello.GetClient().GetNetwork()}
	c.session.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Report{Report: report}})
}

func (c *call) sync(m *livekitpb.Sync) {
	c.subscriptions.sync(m)
	c.deliveries.sync(m)
}

// listen passes a socket's messages to the call, which must have been given that socket first.
func (c *call) listen(sock *socket) {
	for {
		m, size, err := sock.read()
		if err != nil {
			break
		}
		c.session.Pace(c.ctx, size/signalDiscount)
		c.do(func() {
			if c.socket == sock {
				c.fromClient(m)
				c.negotiator.sendAnswer()
			}
		})
	}
	sock.close()
	c.post(func() {
		if c.socket == sock {
			c.socket = nil
		}
	})
}

// fromClient ignores what it does not know, such as candidates, for which an ICE-lite server has no use.
func (c *call) fromClient(m *livekitpb.FromClient) {
	c.mute = 0
	c.messages.heard()
	switch kind := m.GetKind().(type) {
	case *livekitpb.FromClient_Offer:
		c.negotiator.takeOffer(kind.Offer)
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
		c.eviction.told = !c.eviction.asked.IsZero() // She may be leaving to join again.
		c.readLastPackets(lastPacketsWait)
	case *livekitpb.FromClient_OldPing:
		c.sendOldPong()
	case *livekitpb.FromClient_Ping:
		c.up.noteRoundTrip(kind.Ping.GetRoundTripMs())
		c.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Pong{Pong: &livekitpb.Pong{PingTimeMs: kind.Ping.GetTimeMs(), TimeMs: time.Now().UnixMilli()}}})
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
	c.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_OldPong{OldPong: time.Now().UnixMilli()}})
}

func (c *call) moved() bool { return c.up.moved() || c.down.moved() }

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
	if wait := time.Until(c.settled); wait > 0 {
		settled := c.settled
		c.after(wait, func() {
			if c.settled.Equal(settled) {
				c.settled = time.Time{}
				c.askForResume()
			}
		})
		return
	}
	leave := &livekitpb.Leave{Reason: livekitpb.DisconnectReason_MIGRATION, Next: livekitpb.Leave_NEXT_RESUME}
	c.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Leave{Leave: leave}})
}

func (c *call) hear(conn *connection) {
	for range turnLength {
		m, err := conn.session.Poll()
		if refused, ok := errors.AsType[*delegate.RefusedError](err); ok && refused.Pass != nil {
			c.news.sendToken(c.hello.moved(refused.Pass, time.Now()))
			c.end(rejoin(livekitpb.DisconnectReason_MIGRATION, "the participant has been moved"))
		} else if ok && conn == c.up && !passing(refused.Why) {
			c.end(stop(livekitpb.DisconnectReason_STATE_MISMATCH, err.Error()))
		} else if err != nil {
			conn.lose(err)
		}
		if conn.session.Outranked(m) {
			c.end(moved("another gateway has taken the call over"))
		}
		if m == nil || c.ending != nil {
			return
		}
		c.take(conn, m)
	}
	c.post(func() {})
}

func (c *call) take(conn *connection, m *signalpb.ServerMessage) {
	if m.GetAttached() != nil || m.GetRoute() != nil {
		c.subscriptions.changed = true
	}
	conn.fromRoom(m)
	if conn == c.down {
		c.news.notePauses(m)
		for _, event := range m.GetFeed().GetEvents() {
			c.subscriptions.note(event.GetSubscribed())
		}
	}
	if m.GetAttached() != nil && c.up.session.Epoch() == c.down.session.Epoch() && c.moved() {
		c.askForResume()
	}
	if conn == c.up {
		c.fromRoom(m)
	}
}

func (c *call) takeMessage(event *signalpb.Event) {
	if event.GetActor() == c.self.GetId() {
		c.messages.noteCommitted(event.GetMessage())
	} else if order := model.OrderIn(event, c.self.GetId()); order != nil {
		c.subscriptions.order(order)
	} else {
		c.news.flush() // The client must know the sender.
		c.deliveries.add(event, c.deliveries.sender(event.GetActor()), false)
	}
}

func (c *call) fromRoom(m *signalpb.ServerMessage) {
	switch kind := m.GetKind().(type) {
	case *signalpb.ServerMessage_Feed:
		for _, event := range kind.Feed.GetEvents() {
			if event.GetMessage() != nil {
				c.takeMessage(event)
				continue
			}
			c.publications.note(event)
			c.news.apply(event)
			c.subscriptions.changed = true
		}
	case *signalpb.ServerMessage_Attached: // The last owner may not have logged it.
		c.reportDevice()
	case *signalpb.ServerMessage_Flush:
		c.messages.askedToFlush(kind.Flush)
	case *signalpb.ServerMessage_Handover:
		c.handOver(kind.Handover)
	case *signalpb.ServerMessage_Lossy:
		c.deliveries.addLossy(kind.Lossy)
	case *signalpb.ServerMessage_Talkers:
		c.news.setTalkers(kind.Talkers)
		c.subscriptions.hear(kind.Talkers.GetTracks())
	case *signalpb.ServerMessage_Qualities:
		c.news.setQualities(kind.Qualities)
		c.checkPath()
	case *signalpb.ServerMessage_TryElsewhere:
		// These clients cannot try another gateway while they keep this one.
		if c.server.Isolated() && c.movable() {
			c.end(moved("the gateway cannot reach the store"))
		} else if c.server.Isolated() {
			c.end(rejoin(livekitpb.DisconnectReason_SERVER_SHUTDOWN, "the gateway cannot reach the store"))
		}
	case *signalpb.ServerMessage_Demand:
		c.publications.demand(kind.Demand)
	}
}
