package gateway

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/gateway/socket"
	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	helloTimeout = 10 * time.Second
	idleTimeout  = 15 * time.Second

	// positionEvery and idleTimeout together stay within the lag that an owner allows every client.
	positionEvery = 3 * time.Second

	maxForwardedFor = 256

	stoppingMessage = "the gateway is stopping"
	cutOffMessage   = "the gateway cannot reach the store: use another"
)

// client joins a WebSocket to its session. It is the socket's [socket.Handler], and the session's [session.Client].
type client struct {
	*socket.Socket
	g    *gateway
	conn net.Conn
	// delegated says that its messages come from the gateway itself.
	delegated bool
	// forwardedFor is what the client or its proxies claim, and is only for the log.
	forwardedFor string
	// accepted is from before the client could send anything, however late that then arrives.
	accepted time.Time
	// positionDue is when the session next hears how far the client has read.
	positionDue time.Time
	// silence counts the sweeps since the last message.
	silence atomic.Int32
	// sender is set by the first message. Until the client is attached, it is read at the rate of unattached.
	sender     *sender
	unattached *rate.Limiter
	// joinSecret is set if the first message is a join.
	joinSecret senderKey

	// joiner is set if the first message is a join.
	joiner atomic.Pointer[joiner]
	// store is the one that the first message names as keeping the call, or 0.
	store storeid.ID
	// The first message sets room. Its lock guards session.
	room        atomic.Pointer[localRoom]
	session     *session.Session
	participant atomic.Uint32
}

func (g *gateway) accept(w http.ResponseWriter, r *http.Request) {
	if g.health.isolated.Load() {
		w.Header().Set("Retry-After", "1")
		http.Error(w, cutOffMessage, http.StatusServiceUnavailable)
		return
	}
	accepted := time.Now()
	s, err := socket.Accept(w, r, &g.sockets)
	if err != nil {
		g.connections.forget(connOf(r))
		return
	}
	forwardedFor := fmt.Sprintf("%.*s", maxForwardedFor, strings.Join(r.Header.Values("X-Forwarded-For"), ", "))
	c := &client{Socket: s, g: g, conn: connOf(r), forwardedFor: forwardedFor, accepted: accepted}
	c.unattached = rate.NewLimiter(unattachedRate, unattachedBurst)
	g.clients.add(c)
	s.Start(c)
	if g.stopping.Load() {
		c.evict(stoppingMessage)
	}
}

func (c *client) Receive(message []byte) (pause time.Duration) {
	c.silence.Store(0)
	m, problem := decode(message)
	r := c.room.Load()
	switch {
	case problem != nil:
		c.end(problem)
	case r == nil:
		name, hello, problem := c.hello(m)
		if problem == nil {
			pause = c.g.clients.senders.admit(c, name, hello)
			if pause == 0 {
				c.Join(name)
				problem = c.enter(name, hello, c)
			}
		}
		if problem != nil {
			c.End(session.TurnAway(m.GetJoin(), problem))
		}
	// Clients judge a gateway by its pongs, so those do not wait for the room's lock.
	case m.GetPing() != nil:
		pause = c.sender.delay(time.Now(), len(message))
		if pause == 0 {
			c.answer(r, m.GetPing())
		}
	case m.GetGoodbye() != nil:
		r.post(func(now time.Time, _ *session.Room) { c.session.NoteGoodbye(now, m.GetGoodbye()) })
		pause = c.sender.delay(time.Now(), len(message))
	default:
		pause = c.admit(r, m, message)
	}
	if r != nil {
		c.notePosition(r, m.GetPosition())
	}
	return pause
}

// answer sends the pong, and then passes on the report that the ping may carry, unless the owner's link is full.
func (c *client) answer(r *localRoom, ping *signalpb.Ping) {
	pong := &signalpb.Ping{Nonce: ping.GetNonce(), RedialSpreadMs: r.RedialSpreadMs()}
	c.Queue(session.Encode(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Pong{Pong: pong}}))
	c.Flush()
	if ping.GetChecks() == nil || r.turns.full() {
		return
	}
	report := &signalpb.ClientMessage_Report{Report: &signalpb.Report{Checks: ping.GetChecks()}}
	r.postMessage(proto.Size(ping), func(time.Time, *session.Room) {
		if !c.session.Congested() {
			c.session.Receive(&signalpb.ClientMessage{Kind: report})
		}
	})
}

func (c *client) notePosition(r *localRoom, position uint64) {
	now := time.Now()
	if position == 0 || !now.After(c.positionDue) {
		return
	}
	c.positionDue = now.Add(positionEvery)
	r.post(func(time.Time, *session.Room) { c.session.HasRead(position) })
}

func (c *client) Reject(err error) {
	code := signalpb.Error_CODE_INVALID
	if errors.Is(err, socket.ErrTooLarge) {
		code = signalpb.Error_CODE_LIMIT
	}
	c.end(session.Failure(code, "%v", err))
}

func (c *client) Closed(lagged bool) {
	if r := c.room.Load(); r != nil {
		c.leaveRoom(r, nil)
	}
	if lagged {
		laggards.Inc()
		slog.Warn("cut off a client that was not reading", c.describe()...)
	}
	c.g.connections.forget(c.conn)
	c.g.clients.remove(c)
}

// sweep ends a connection that has been silent for too long.
func (c *client) sweep(grace time.Duration) {
	c.Sweep(grace)
	limit := idleTimeout
	if c.room.Load() == nil {
		limit = helloTimeout
	}
	if time.Duration(c.silence.Add(1))*socket.SweepEvery > limit+grace {
		c.evict(fmt.Sprintf("the connection was silent for %v", idleTimeout))
	}
}

// evict sends the client to another gateway. One that has yet to say who it is gets no
// reason, since a client gives up on most of those, and its page may only have been blocked.
func (c *client) evict(why string) {
	if r := c.room.Load(); r != nil {
		r.post(func(now time.Time, _ *session.Room) { c.session.Evict(now, why) })
	} else {
		c.End(nil)
	}
}

// end closes the connection, with a reason unless that is nil.
func (c *client) end(reason *signalpb.Error) {
	if r := c.room.Load(); r != nil {
		r.post(func(time.Time, *session.Room) { c.session.End(reason) })
	} else {
		c.End(session.Goodbye(reason))
	}
}

func (c *client) End(last *signalpb.ServerMessage) {
	// One ticket serves any number of resumes that fail, and each lingers for the closing handshake.
	if c.participant.Load() == 0 {
		c.g.connections.doubt(c.conn)
	}
	if last == nil {
		c.Socket.End(nil)
	} else if c.Socket.End(session.Encode(last)) {
		if last.GetClosed() == nil { // It was passed on to another gateway.
			advice.Inc()
			return
		}
		code := enum.Word(last.GetClosed().GetCode())
		closures.WithLabelValues(code).Inc()
		c.noteRefusedJoin(last.GetClosed())
		slog.Debug("closed a connection", append(c.describe(), "code", code, "why", last.GetClosed().GetMessage())...)
	}
}

func (c *client) Refuse(refusal *signalpb.Refusal) {
	refusals.WithLabelValues(enum.Word(refusal.GetError().GetCode())).Inc()
	c.Queue(session.Encode(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Refusal{Refusal: refusal}}))
	c.Flush()
}

func (c *client) Offer(encoded []byte) {
	if c.g.health.behind.Load() {
		lossyBehind.Inc()
	} else if !c.Socket.Offer(encoded) {
		lossySlowClient.Inc()
	}
}

func (c *client) Attached(participant uint32, handoff time.Duration) {
	if c.participant.Swap(participant) == 0 {
		c.g.connections.prove(c.conn)
		c.g.clients.senders.attached(c)
	}
	if handoff > 0 {
		reattachSeconds.Observe(handoff.Seconds())
	}
}

func (c *client) describe() []any {
	attributes := []any{"remote", c.conn.RemoteAddr(), "forwarded_for", c.forwardedFor}
	if r := c.room.Load(); r != nil {
		return append(attributes, "room", r.name, "participant", c.participant.Load())
	}
	return attributes
}
