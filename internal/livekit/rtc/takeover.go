package rtc

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// askInterval is how often the last gateway is asked for the call. The owner is asked for the session every recallInterval.
	askInterval, recallInterval = 200 * time.Millisecond, time.Second
	// The last gateway has slowWait to answer. If it has had no session with this owner it has absentWait, since it may only be following a handoff.
	slowWait, absentWait = 2 * time.Second, 300 * time.Millisecond
	// takeoverTimeout is under the 15 s for which clients wait for the answer to a resume.
	takeoverTimeout = 10 * time.Second
	// syncWait is how long a client has to say what it wants, and what it has had.
	syncWait = time.Second
)

// takeover makes a call of what its client's token, its last gateway and the room's owner have.
type takeover struct {
	server *Server
	hello  *hello
	// state is the token's, until the last gateway has answered.
	state    *livekitpb.Call
	asker    uint64
	handover *livekitpb.Handover
	// sessions has one for each connection.
	sessions []*takenSession
	// The present owner was first seen at began. The last gateway was last asked at asked, and the owner at recalled.
	began, asked, recalled time.Time
	call                   *call
}

// takenSession is the session of one connection, before there is a call.
type takenSession struct {
	session *delegate.Delegate
	// heard has all that the session has brought, and has is what the room has of the session.
	heard []*signalpb.ServerMessage
	has   *signalpb.Recalled
}

func (s *Server) newTakeover(h *hello) (*takeover, error) {
	t := &takeover{server: s, hello: h, state: s.summaryIn(h), asker: rand.Uint64() | 1}
	if t.state == nil {
		return nil, errors.New("the token has no call that can move")
	}
	own := t.state.Connections[0].Resume
	if h.GetParticipantSid() != (model.Meeting{Name: own.GetRoom(), MeetingID: own.GetLife()}).ParticipantSID(own.GetParticipant()) {
		return nil, errors.New("the token is that of another stay")
	}
	return t, nil
}

func (t *takeover) attach(ctx context.Context, open delegate.Opener) error {
	// The owner must hear of the SSRCs that the client knows, in case the log has missed them.
	ssrcs := make([]uint32, speaker.TalkerSlots+room.MaxTiles+room.MaxAudioSlots)
	for _, p := range t.state.Placements {
		ssrcs[speaker.TalkerSlots+p.Slot] = p.Ssrc
	}
	t.state.Connections[len(t.state.Connections)-1].Resume.Ssrcs = ssrcs
	for _, conn := range t.state.Connections {
		d, err := delegate.Resume(ctx, open, proto.CloneOf(conn.Resume))
		if err != nil {
			return err
		}
		t.sessions = append(t.sessions, &takenSession{session: d})
	}
	return nil
}

// step builds the call once the last gateway has answered, or has had its time and the owner has answered in its place.
func (t *takeover) step(now time.Time) error {
	main := t.sessions[0]
	ready, epoch := true, main.session.Epoch()
	for _, taken := range t.sessions {
		if err := t.poll(taken); err != nil {
			return err
		}
		ready = ready && taken.has != nil && taken.session.Position() >= taken.has.GetRoster().GetPosition()
	}
	if t.began.IsZero() || main.session.Epoch() != epoch { // The last gateway must find the new owner too.
		t.began, t.asked, t.recalled = now, time.Time{}, time.Time{}
	}
	if ready && (t.handover != nil || now.Sub(t.began) >= patience(main.has)) {
		return t.build(now)
	}
	if t.handover == nil && now.Sub(t.asked) >= askInterval {
		t.asked = now
		main.session.SendHandover(session.Encode(&livekitpb.Handover{Asker: t.asker}))
	}
	if !ready && now.Sub(t.recalled) >= recallInterval {
		t.recalled = now
		for _, taken := range t.sessions {
			taken.session.Recall()
		}
	}
	return nil
}

// patience returns how long the last gateway has to answer, by what the owner has said.
func patience(has *signalpb.Recalled) time.Duration {
	switch {
	case has.GetSessions() != 1:
		return slowWait
	case has.GetFedThrough() == 0:
		return absentWait
	}
	return 0 // This owner has seen its session end.
}

func (t *takeover) poll(taken *takenSession) error {
	for {
		m, err := taken.session.Poll()
		answer := new(livekitpb.Handover)
		switch {
		case m == nil:
			return err
		case m.GetRecalled() != nil:
			if t.handover == nil {
				taken.has = m.GetRecalled()
			}
		case m.GetHandover() == nil:
			taken.heard = append(taken.heard, m)
		case proto.Unmarshal(m.GetHandover(), answer) == nil && answer.Asker == t.asker && len(answer.Sessions) == len(t.sessions):
			t.handover = answer
			for i, has := range answer.Sessions {
				t.sessions[i].has = has
			}
		}
	}
}

func (t *takeover) build(now time.Time) error {
	main, last, summary := t.sessions[0], t.sessions[len(t.sessions)-1], t.state
	if t.handover != nil {
		t.state = t.handover.Call
		t.state.Updates = t.handover.Updates // The last release has them only there.
	}
	t.hello.twoConnections, t.hello.Settings = main != last, &livekitpb.Hello_Settings{AutoSubscribe: t.state.AutoSubscribe}
	c := newCall(now, t.server, t.hello, main.session, last.session, main.has)
	t.call = c
	for i, conn := range c.connections() {
		if err := conn.restore(t.state.Connections[i], t.sessions[i].has); err != nil {
			c.cancel()
			return err
		}
	}
	c.tokenReadsFrom, c.news.known = summary.Connections[0].Resume.Position, 0
	c.negotiator.restore(t.state)
	c.profile.restore(t.state)
	c.publications.restore(t.state)
	c.subscriptions.restore(t.state, last.has.GetSubscriptions())
	c.messages.fencing, c.messages.order.last, c.messages.outbox.decided = true, t.state.Committed, t.state.Committed
	c.messages.order.restart = t.state.Restart
	t.restoreDeliveries(summary.Delivered)
	return nil
}

// restoreDeliveries takes the position that the client's token has. The owner knows a later one, unless it has lost that, or either is of the last release.
func (t *takeover) restoreDeliveries(from uint64) {
	ds := t.call.deliveries
	ds.floor, ds.had = from, max(t.state.Delivered, t.receiver().GetAcknowledgedThrough())
	if t.handover != nil {
		ds.handed, ds.handedAcked = new(ds.to.channels.Receipt()), t.receiver().GetAcknowledgedThrough()
	}
}

// receiver returns what the room has of the connection on which the client receives.
func (t *takeover) receiver() *signalpb.Recalled { return t.sessions[len(t.sessions)-1].has }

// resumeDeliveries follows the past events, whose packets are then held. It decides which of those the client may have had.
func (t *takeover) resumeDeliveries(past []*signalpb.Event) {
	ds, has := t.call.deliveries, t.receiver()
	fed, promised := fedThrough(t.sessions[0].has, past), uint64(0)
	if ownerKnows := has.GetSentThrough() != 0; !ownerKnows {
		promised = min(fed, placeableThrough(past, ds.self.GetId()))
	}
	ds.settle()
	if !ds.inherit(channelStateOf(has).Flight, 0) {
		ds.inherit(t.state.Flight, promised)
	}
	switch {
	case t.handover != nil:
		ds.skipThrough(t.state.SentThrough)
	case t.hello.GetClient().GetSdk() == goSDK: // It neither says what it has had, nor drops a copy. So it gets what has never been sent.
		ds.skipThrough(cmp.Or(has.GetSentThrough(), t.state.SentThrough, fed))
	default:
		ds.inheriting, ds.waits = true, ds.now.Add(syncWait)
		if time.Duration(has.GetSentAgeMs())*time.Millisecond >= numberMemory {
			ds.forgotten = has.GetSentThrough()
		}
	}
}

// fedThrough returns a position after which no earlier gateway has been sent an event.
// An owner that has had no other session of hers has sent none since the room came to it.
func fedThrough(has *signalpb.Recalled, past []*signalpb.Event) uint64 {
	if has.GetFedThrough() == 0 && has.GetSessions() == 1 {
		for _, event := range slices.Backward(past) {
			if event.GetMoved() != nil {
				return event.Position
			}
		}
	}
	return cmp.Or(has.GetFedThrough(), has.GetRoster().GetPosition())
}

// begin is the call's first input.
func (t *takeover) begin(sock *socket) {
	c := t.call
	if t.handover != nil {
		handedOver.Inc()
	} else {
		rebuilt.Inc()
	}
	t.replay()
	if c.down != c.up {
		c.down.fence(func() {})
	}
	c.up.fence(func() {
		c.messages.fenced()
		c.publications.reconcile()
		c.profile.fenced()
	})
	c.after(syncWait, func() { c.subscriptions.placed, c.subscriptions.changed = nil, true })
	c.resume(sock, t.hello)
}

// replay takes what the sessions have brought so far. The roster already shows the earlier events.
func (t *takeover) replay() {
	c := t.call
	var past []*signalpb.Event
	for i, taken := range t.sessions {
		for _, m := range taken.heard {
			feed := m.GetFeed()
			for len(feed.GetEvents()) > 0 && feed.Events[0].Position <= taken.has.GetRoster().GetPosition() {
				if i == 0 {
					past = append(past, feed.Events[0])
				}
				feed.Events = feed.Events[1:]
			}
		}
	}
	// This comes before any datagram, which would otherwise say that the client lacks nothing.
	c.recapSince(t.server.toldBy(t.hello), c.self.GetId(), past)
	t.resumeDeliveries(past)
	c.messages.ledger.carried = t.state.Carried
	c.up.channels.Keep(c.now, t.state.Carried)
	for _, event := range past {
		ofThisAssociation := event.Position > t.state.Restart.GetPosition() //mutant:marks-since-restart
		if event.GetActor() == c.self.GetId() && ofThisAssociation {
			c.messages.noteCommitted(event)
		}
		if t.state.Position != 0 && event.Position > t.state.Position {
			c.profile.note(event)
			c.publications.noteMute(event)
		}
	}
	for i, conn := range c.connections() {
		conn.fromRoom(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Attached{Attached: conn.session.First()}})
		for _, m := range t.sessions[i].heard {
			c.take(conn, m)
		}
	}
}
