package rtc

import (
	"errors"

	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// This file hands what the room sends to the parts of a call.

func (c *call) hear(conn *connection) {
	for range turnLength {
		m, err := conn.session.Poll()
		switch refused, ok := errors.AsType[*delegate.RefusedError](err); {
		case ok && refused.TransferToken != nil:
			c.news.sendToken(c.hello.moved(refused.TransferToken, c.now))
			c.end(rejoin(livekitpb.DisconnectReason_MIGRATION, "the participant has been moved"))
		case ok && conn == c.up && !passing(refused.Why):
			c.end(stop(livekitpb.DisconnectReason_STATE_MISMATCH, err.Error()))
		case c.server.sendsOn(c.hello, err) && c.movable():
			c.end(moved(err.Error()))
		case err != nil:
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
	if m.GetAttached() != nil && c.up.session.Epoch() == c.down.session.Epoch() && c.moved() && !c.redirected() {
		c.askForResume()
	}
	if conn == c.up {
		c.fromRoom(m)
	}
}

func (c *call) takeEvent(event *signalpb.Event) {
	if event.GetMessage() != nil {
		c.takeMessage(event)
		return
	}
	c.profile.note(event)
	c.publications.note(event)
	c.news.apply(event)
	c.subscriptions.changed = true
}

func (c *call) takeMessage(event *signalpb.Event) {
	if event.GetActor() == c.self.GetId() {
		c.messages.noteCommitted(event)
	} else if order := model.OrderIn(event, c.self.GetId()); order != nil {
		c.subscriptions.order(order)
	} else {
		c.deliveries.add(event, c.roster.Participant(event.GetActor()))
	}
}

func (c *call) fromRoom(m *signalpb.ServerMessage) {
	switch kind := m.GetKind().(type) {
	case *signalpb.ServerMessage_Feed:
		for _, event := range kind.Feed.GetEvents() {
			c.takeEvent(event)
		}
		c.position = max(c.position, kind.Feed.GetLast())
	case *signalpb.ServerMessage_Attached: // The last owner may not have logged it.
		c.reportDevice()
	case *signalpb.ServerMessage_Flush:
		c.messages.askedToFlush(kind.Flush)
		if c.hello.onRust() { // A move does not wait as long as its resume takes.
			c.endResume()
		}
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
	case *signalpb.ServerMessage_Playable:
		c.publications.notePlayable(kind.Playable)
	case *signalpb.ServerMessage_Demand:
		c.publications.demand(kind.Demand)
	}
}
