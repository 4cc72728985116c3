package rtc

import (
	"cmp"
	"context"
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
	tick, tickGrid = time.Second, 20 * time.Millisecond
	// resumeTicks is how long a call waits for a client that has lost its WebSocket. Ticks do not count a pause of the gateway.
	resumeTicks = 20
	// redirectTicks is how long a client has to end its first handshake at a new owner.
	redirectTicks = 4
	// Clients are asked to ping this often, and to give a gateway up after this long. Both are in seconds.
	pingInterval, pingTimeout = 2, 5
	// signalDiscount is how many bytes of signalling count as one, since SDP is long and does not reach the room.
	signalDiscount = 16
	// lastPacketsWait is how far a leave may overtake data packets, which come by way of the worker. Most clients close their channels sooner.
	lastPacketsWait = 250 * time.Millisecond
	// settleTime is a little longer than the Rust SDK takes over a resume.
	settleTime = 3300 * time.Millisecond
	// restartWait is how long after a resume an ICE restart is awaited. That is longer than livekit-client takes to give up one that has failed.
	restartWait = 3 * time.Second
	// turnLength is how many of the room's messages are taken before the client gets a turn.
	turnLength = 256
)

// call serves one client. It is a state machine, which reads no clock and starts no goroutine.
// Each step hands what has come to the parts whose job that is, and then lets the parts catch up.
type call struct {
	*participantSession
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
	// tokenReadsFrom is the position at which a successor would resume her feed, by her last token.
	tokenReadsFrom uint64
	// absent counts the ticks without a sign of the client, and mute those for which it has said nothing on its socket.
	absent, mute int
	// astray counts the ticks for which it should have resumed, and settled is when it can do so again.
	astray  int
	settled time.Time
	// resumeAsked is when it was last asked to resume on its present socket, or zero.
	resumeAsked time.Time
	// renewalAsked says that the client has been asked to resume for new keys.
	renewalAsked bool
	// listening says that packets are still awaited from a client that has left.
	listening bool
}

// newCall starts from what the room has of the session.
func newCall(now time.Time, server *Server, h *hello, main, receiver *delegate.Delegate, has *signalpb.Recalled) *call {
	first := main.First()
	s := &participantSession{
		now: now, mail: actor.NewMailbox[func()](), wake: func() {}, server: server, hello: h, session: main,
		meeting: model.Meeting{Name: first.GetRoom(), MeetingID: has.GetRoster().GetLife()}, roster: roster.New(has.GetRoster()),
		position: has.GetRoster().GetPosition(),
	}
	for i, p := range s.roster.Participants {
		s.roster.Participants[i] = server.people.share(s.meeting, p)
	}
	for i, t := range s.roster.Tracks {
		s.roster.Tracks[i] = server.people.shareTrack(s.meeting, t)
	}
	if has.GetRoster() != nil {
		has.Roster.Participants, has.Roster.Tracks = nil, nil // The session keeps its first message.
	}
	s.self = cmp.Or(s.roster.Participant(first.GetParticipant()), has.GetSelf())
	c := &call{participantSession: s, messages: newMessages(s)}
	s.ctx, c.cancel = context.WithCancel(context.Background())
	c.up = s.newConnection(main, c.messages, false)
	c.down = c.up
	if receiver != main {
		c.down = s.newConnection(receiver, c.messages, true)
	}
	c.messages.from, c.messages.connecting = c.up, func() bool { return !c.movable() && !c.left }
	c.profile = &profile{participantSession: s, changes: s.newQueue(main)}
	c.publications = &publications{participantSession: s, changes: c.up.changes}
	c.publications.inheritAudience()
	c.subscriptions = newSubscriptions(s, receiver)
	c.deliveries = &deliveries{participantSession: s, to: c.down, floor: s.position, handingOver: map[uint32]time.Time{}}
	c.messages.owes = c.deliveries.owes
	c.news = newNews(s, c.publications, c.subscriptions, c.deliveries)
	c.deliveries.news, c.down.deliveries, c.subscriptions.unlist = c.news, c.deliveries, c.news.unlist
	c.news.summary, s.save = c.sealedSummary, c.news.renewToken
	c.negotiator = &negotiator{participantSession: s, up: c.up, down: c.down, publications: c.publications, subscriptions: c.subscriptions}
	return c
}

func (c *call) connections() []*connection {
	if c.up == c.down {
		return []*connection{c.up}
	}
	return []*connection{c.up, c.down}
}

// step takes inputs at a time, with what the sessions have brought. It returns when the next is due, which may be at once, or zero.
func (c *call) step(now time.Time, inputs ...func()) (next time.Time) {
	c.now = now
	for _, f := range inputs {
		f()
	}
	c.ring()
	next = c.catchUp()
	if len(c.alarms) > 0 {
		next = datachannel.Earliest(next, c.alarms[0].at)
	}
	return next
}

// catchUp takes what the room has sent, and brings the client and the room into line with all that has changed. It returns when it is next due, or zero.
func (c *call) catchUp() (next time.Time) {
	for _, conn := range c.connections() {
		c.hear(conn)
	}
	if c.ending != nil && c.ending.moved {
		return next
	}
	now := c.now
	next = c.messages.read(now)
	if c.left && (!c.listening || !slices.ContainsFunc(c.connections(), (*connection).open)) && c.messages.finish() {
		c.end(stop(livekitpb.DisconnectReason_CLIENT_INITIATED, "the client has left"))
	}
	c.awaitSuccessor()
	c.deliveries.settle()
	if c.ending == nil {
		c.unsaved = c.unsaved || c.up.channels.Outgrown() || c.down.channels.Outgrown() || c.deliveries.canPromiseAnew()
		c.followRenewal()
		c.news.flush()
		c.negotiator.catchUp()
		// A keyframe that overtook the end of the handshake would be lost.
		if c.down.keyed && c.down.renewal != keysDropped && c.down.unnumbered == 0 {
			c.subscriptions.catchUp()
		}
	}
	next = datachannel.Earliest(next, c.deliveries.flush())
	next = datachannel.Earliest(next, c.news.nextRelease())
	for _, conn := range c.connections() {
		next = datachannel.Earliest(next, conn.channels.Flush(now))
	}
	return next
}

func (c *call) keepTicking() {
	// Many calls tick at one time, which spares the gateway a wake-up for each.
	c.after(c.now.Add(tick).Round(tickGrid).Sub(c.now), func() {
		c.tick()
		c.keepTicking()
	})
}

func (c *call) tick() {
	c.absent++
	c.checkBot()
	c.session.KeepFeedAfter(c.tokenReadsFrom)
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
	// Most clients ignore the request while they are busy with an earlier one, so it is repeated.
	c.astray++
	if !c.moved() && !c.renewalAsked && c.eviction.asked.IsZero() {
		c.astray = 0
	} else if c.astray > redirectTicks || c.astray > 1 && !c.redirected() {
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
