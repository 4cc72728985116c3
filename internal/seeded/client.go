package seeded

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Client is a participant's signalling. It checks what it is told against
// the committed log, which a real one cannot see.
type Client struct {
	// slot is the one that it watches in.
	slot uint32

	process
	w    *World
	room *Room
	name string
	// watches is whose microphone and camera must keep arriving.
	watches *Client
	tracks  []*simTrack

	gateway    *Gateway
	conn       *simConn
	attachment uint32
	joinSent   bool
	// asked is when it first sent its join.
	asked    time.Duration
	secret   []byte
	ticket   []byte
	id       uint32
	position uint64
	// mark is the epoch gate.
	mark uint64

	counter   uint64
	undecided []*simRequest
	watching  uint32
	transport *simTransport

	// troubled is until when the client itself is a reason for a gap.
	troubled time.Duration
	// played is when each of the watched tracks last brought a packet.
	played [2]time.Duration
	// absence is how long the next lost connection stays lost.
	absence time.Duration
	// left says that its feed has ended with its own departure.
	left bool
}

type simRequest struct {
	counter uint64
	change  *signalpb.Change
	sends   int
	// asked is when it was made, and sent when it was last sent.
	asked, sent time.Duration
}

func (w *World) addClient(r *Room, publishes bool) *Client {
	c := &Client{w: w, room: r, name: fmt.Sprint(r.name, "/", len(r.Clients)+1), troubled: w.Now}
	if publishes {
		c.tracks = []*simTrack{{client: c}, {client: c, video: true}}
	}
	r.Clients, w.clients = append(r.Clients, c), append(w.clients, c)
	c.newSecret()
	c.transport = newTransport(c, 0)
	c.dial()
	w.every(100*ms, nil, c.wish)
	w.every(frameTime, nil, func() { c.transport.tick() })
	return c
}

func (c *Client) trouble(length time.Duration) { c.troubled = max(c.troubled, c.w.Now+length) }

func (c *Client) newSecret() {
	c.secret, c.joinSent = binary.BigEndian.AppendUint64(make([]byte, room.SecretSize-8), c.w.random.Uint64()), false
}

func (c *Client) dial() {
	g := pick(c.w, c.w.Gateways...)
	near, far := c.w.link(&c.process, &g.process, 6*ms)
	c.gateway, c.conn, c.attachment = g, near, 0
	g.accept(far, c.room.name, c.name)
	listen(near, c.receive)
	near.closed = func() {
		c.attachment = 0
		c.w.after(c.absence+c.w.upTo(20*ms), nil, c.dial)
		c.absence = 0
	}
	if !c.joinSent {
		c.asked = c.w.Now
	}
	if c.id == 0 {
		near.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Join{Join: &signalpb.Join{
			AgeMs: new(uint32(0)), Secret: c.secret, Transport: c.transport.description, Retry: c.joinSent,
		}}})
		c.joinSent = true
		return
	}
	near.Send(&signalpb.ClientMessage{Position: c.position, Kind: &signalpb.ClientMessage_Resume{Resume: &signalpb.Resume{
		Participant: c.id, Secret: c.secret, Position: c.position, Ticket: c.ticket,
		Ssrcs: c.transport.route.GetSsrcs(), TransportSequence: c.transport.announced,
	}}})
}

func (c *Client) receive(m *signalpb.ServerMessage) {
	w := c.w
	if m.Epoch != 0 && m.Epoch < c.mark {
		w.Seen["stale messages"]++
		if feed := m.GetFeed(); feed != nil && len(feed.Events) == 0 {
			c.feed(feed)
		} else if feed != nil || m.GetAttached() != nil || m.GetClosed() != nil {
			c.conn.Close()
		}
		return
	}
	c.mark = max(c.mark, m.Epoch)
	switch kind := m.Kind.(type) {
	case *signalpb.ServerMessage_Attached:
		c.attached(kind.Attached)
	case *signalpb.ServerMessage_Route:
		c.transport.follow(kind.Route, false)
		c.confirmStandby(kind.Route)
	case *signalpb.ServerMessage_Feed:
		c.feed(kind.Feed)
	case *signalpb.ServerMessage_Refusal:
		i := slices.IndexFunc(c.undecided, func(r *simRequest) bool { return r.counter == kind.Refusal.Counter })
		if i >= 0 && (kind.Refusal.Final || c.undecided[i].sends == 1) {
			c.refused(c.undecided[i])
		}
	case *signalpb.ServerMessage_Closed:
		code := kind.Closed.Code
		w.Require(code != signalpb.Error_CODE_GONE || c.left, "P1", "%s is no longer in its room", c.name)
		if c.left {
			return
		}
		// The store finds no worker only at its start, or while links to it are cut.
		refused := code == signalpb.Error_CODE_UNAVAILABLE || code == signalpb.Error_CODE_FULL && c.id == 0 && w.Now < w.unsettled+100*ms
		// A log that follows such a refusal turns away every join from before it.
		refused = refused || code == signalpb.Error_CODE_REJOIN && c.id == 0 && c.room.refusedAt != 0 && c.asked < c.room.refusedAt+lateness
		w.Require(refused || code == signalpb.Error_CODE_RESUME, "P2", "%s cannot resume: %s", c.name, kind.Closed.Message)
		if refused {
			w.Seen["joins refused"]++
			c.room.refuse(joinKey(joining.HashSecret(c.secret)))
			c.newSecret()
			c.absence = 500 * ms
		}
		c.conn.Close()
	}
}

func (c *Client) attached(a *signalpb.Attached) {
	if c.id == 0 {
		c.id, c.position = a.Participant, a.Roster.Position
		c.room.checkRoster(a.Roster)
	}
	c.attachment, c.ticket = a.Attachment, a.Ticket
	for _, r := range c.undecided {
		c.send(r)
	}
	c.transport.follow(a.Route, a.Seamless)
	c.confirmStandby(a.Route)
}

func (c *Client) feed(feed *signalpb.Feed) {
	w, events := c.w, feed.Events
	w.Require(feed.First == c.position+1, "P2", "%s is at %d, and its feed goes on at %d", c.name, c.position, feed.First)
	w.Require(feed.Last <= uint64(len(c.room.events)), "P1", "%s is told of position %d, which has not committed", c.name, feed.Last)
	for c.position < feed.Last && w.broken == "" {
		want := c.room.events[c.position]
		c.position++
		if !c.sees(want) {
			continue
		}
		if len(events) == 0 || !proto.Equal(events[0], want) {
			w.Require(false, "P2", "%s should see %v, and is sent %v", c.name, want, events)
			return
		}
		c.left = want.GetLeft().GetParticipant() == c.id
		events = events[1:]
		if want.Actor == c.id {
			c.decide(want)
		}
	}
	w.Require(len(events) == 0, "P2", "%s is sent %v, which is not for it", c.name, events)
}

func (c *Client) sees(e *signalpb.Event) bool {
	a := room.AudienceOf(e)
	return e != nil && (a.Everybody || a.Actor == c.id || a.Other == c.id)
}

func (c *Client) decide(e *signalpb.Event) {
	for len(c.undecided) > 0 && c.undecided[0].counter < e.Counter {
		c.refused(c.undecided[0])
	}
	if len(c.undecided) > 0 && c.undecided[0].counter == e.Counter {
		c.w.Seen["changes acknowledged"]++
		c.undecided = c.undecided[1:]
	}
	for _, t := range c.tracks {
		if published := e.GetPublished(); published.GetMid() == t.mid() {
			t.id = published.Id
			c.trouble(0)
		}
	}
	if track := e.GetSubscribed().GetTrack(); track != 0 && track != c.watching {
		c.watching = track
		c.trouble(0)
	}
}

func (c *Client) refused(r *simRequest) {
	c.w.Seen["changes refused"]++
	c.room.refuse(requestKey(c.id, r.counter))
	c.undecided = slice.Without(c.undecided, r)
}

func (c *Client) submit(change *signalpb.Change) {
	c.counter++
	r := &simRequest{counter: c.counter, change: change, asked: c.w.Now}
	c.undecided = append(c.undecided, r)
	c.send(r)
}

func (c *Client) send(r *simRequest) {
	if c.attachment > 0 {
		r.sends, r.sent = r.sends+1, c.w.Now
		c.conn.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Request{Request: &signalpb.Request{
			Counter: r.counter, Attachment: c.attachment, Retry: r.sends > 1, Change: r.change,
		}}})
	}
}

// reconnect replaces the transport.
func (c *Client) reconnect() {
	c.w.Seen["new transports"]++
	c.transport = newTransport(c, c.counter+1)
	c.trouble(0)
	c.submit(&signalpb.Change{Kind: &signalpb.Change_Reconnect{Reconnect: c.transport.description}})
}

func (c *Client) asking(is func(*signalpb.Change) bool) bool {
	return slices.ContainsFunc(c.undecided, func(r *simRequest) bool { return is(r.change) })
}

// wish asks again for whatever the call still lacks, and makes small talk.
func (c *Client) wish() {
	if c.attachment == 0 {
		return
	}
	if t := c.transport; t.route == nil && !c.asking(func(m *signalpb.Change) bool { return m.GetReconnect() != nil }) && c.room.refusals[requestKey(c.id, t.counter)] {
		c.reconnect()
	}
	for _, t := range c.tracks {
		if t.id == 0 && !c.asking(func(m *signalpb.Change) bool { return m.GetPublish().GetMid() == t.mid() }) {
			c.submit(&signalpb.Change{Kind: &signalpb.Change_Publish{Publish: t.description()}})
		}
	}
	subscribe := &signalpb.Change{Kind: &signalpb.Change_Subscribe{Subscribe: &signalpb.Subscription{Slot: c.slot, Track: c.watches.tracks[1].id}}}
	switch {
	case c.watching != c.watches.tracks[1].id && !c.asking(func(m *signalpb.Change) bool { return m.GetSubscribe() != nil }):
		c.submit(subscribe)
	case c.w.chatty && c.w.chance(0.3):
		c.submit(pick(c.w, subscribe,
			&signalpb.Change{Kind: &signalpb.Change_Message{Message: &signalpb.AppMessage{Topic: fmt.Sprint(c.counter), To: pick(c.w, 0, c.watches.id)}}},
			&signalpb.Change{Kind: &signalpb.Change_Attributes{Attributes: &signalpb.Attributes{Values: map[string]string{"n": fmt.Sprint(c.counter)}}}},
			&signalpb.Change{Kind: &signalpb.Change_End{End: &signalpb.End{}}}, // It lacks the grant.
		))
	}
}

func (c *Client) confirmStandby(route *signalpb.Route) {
	if route.Standby != 0 {
		c.conn.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Confirm{Confirm: &signalpb.Confirm{Standby: route.Standby}}})
	}
}
