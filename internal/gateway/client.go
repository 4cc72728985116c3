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

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/gateway/socket"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	helloTimeout = 10 * time.Second
	idleTimeout  = 15 * time.Second

	// A message costs one unit, and one more for each full costBytes.
	messageRate  = 200
	messageBurst = 1000
	costBytes    = 1 << 10

	// retryAfter is the hint that goes with a refusal that may pass.
	retryAfter = time.Second

	maxForwardedFor = 256

	stoppingMessage = "the gateway is stopping"
	cutOffMessage   = "the gateway cannot reach the store: use another"
)

// client is one WebSocket.
type client struct {
	g      *gateway
	socket *socket.Socket
	conn   net.Conn
	remote string
	// forwardedFor is what the client or its proxies claim, and is only for the log.
	forwardedFor string
	connected    time.Time
	// clientSession is set by the first message.
	clientSession atomic.Pointer[clientSession]
}

func (g *gateway) accept(w http.ResponseWriter, r *http.Request) {
	if g.health.isolated.Load() {
		http.Error(w, cutOffMessage, http.StatusServiceUnavailable)
		return
	}
	s, err := socket.Accept(w, r)
	if err != nil {
		return
	}
	forwardedFor := fmt.Sprintf("%.*s", maxForwardedFor, strings.Join(r.Header.Values("X-Forwarded-For"), ", "))
	// Returning frees all that net/http holds for the request.
	go (&client{g: g, socket: s, conn: connOf(r), remote: r.RemoteAddr, forwardedFor: forwardedFor, connected: time.Now()}).serve()
}

func (c *client) serve() {
	g := c.g
	g.mu.Lock()
	g.clients[c] = struct{}{}
	g.mu.Unlock()
	clientsGauge.Inc()
	if g.stopping.Load() {
		c.evict(stoppingMessage)
	}

	c.end(c.read())
	if s := c.clientSession.Load(); s != nil {
		s.leave()
	}
	if c.socket.Wait() {
		laggards.Inc()
		slog.Warn("cut off a client that was not reading", c.describe()...)
	}

	clientsGauge.Dec()
	g.connections.forget(c.conn)
	g.mu.Lock()
	delete(g.clients, c)
	g.mu.Unlock()
}

// read handles messages until the connection fails or earns the error returned.
func (c *client) read() *signalpb.Error {
	silence := time.AfterFunc(helloTimeout, c.timeOut)
	defer silence.Stop()
	limiter := rate.NewLimiter(messageRate, messageBurst)
	for {
		m, size, err := c.socket.Receive()
		switch {
		case errors.Is(err, socket.ErrJunk):
			return failure(signalpb.Error_CODE_INVALID, "%v", err)
		case errors.Is(err, socket.ErrTooLarge):
			return failure(signalpb.Error_CODE_LIMIT, "%v", err)
		case err != nil:
			return nil
		}
		silence.Reset(idleTimeout)
		s, cost := c.clientSession.Load(), 1+size/costBytes
		var problem *signalpb.Error
		switch {
		case s == nil:
			problem = c.hello(m)
		case limiter.AllowN(time.Now(), cost):
			problem = s.handle(m)
		case m.GetRequest() != nil && !m.GetRequest().GetRetry():
			reason := failure(signalpb.Error_CODE_LIMIT, "over %d requests a second", messageRate)
			s.refuse(&signalpb.Refusal{Counter: m.GetRequest().GetCounter(), Error: reason})
		default:
			// A retry may have been passed on before, so it can only be slowed down.
			_ = limiter.WaitN(c.g.ctx, cost)
			problem = s.handle(m)
		}
		if problem != nil {
			return problem
		}
	}
}

// timeOut ends a silent connection. One that has yet to say who it is gets no
// reason, since a client gives up on most of those, and its page may only have been blocked.
func (c *client) timeOut() {
	c.evict(fmt.Sprintf("the connection was silent for %v", idleTimeout))
}

// evict sends the client to another gateway.
func (c *client) evict(why string) {
	if s := c.clientSession.Load(); s != nil {
		s.room.mu.Lock()
		defer s.room.mu.Unlock()
		s.evict(why)
		return
	}
	c.end(nil)
}

// end closes the connection, with a closed message from the gateway if there is a reason.
func (c *client) end(reason *signalpb.Error) {
	if reason == nil {
		c.socket.End(nil)
		return
	}
	c.endWith(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: reason}})
}

func (c *client) endWith(m *signalpb.ServerMessage) {
	if c.socket.End(encode(m)) {
		code := admin.Word(m.GetClosed().GetCode())
		closures.WithLabelValues(code).Inc()
		slog.Debug("closed a connection", append(c.describe(), "code", code, "why", m.GetClosed().GetMessage())...)
	}
}

func (c *client) describe() []any {
	attributes := []any{"remote", c.remote, "forwarded_for", c.forwardedFor}
	if s := c.clientSession.Load(); s != nil {
		return append(attributes, "room", s.room.name, "participant", s.participant.Load())
	}
	return attributes
}

func failure(code signalpb.Error_Code, format string, args ...any) *signalpb.Error {
	e := &signalpb.Error{Code: code, Message: strings.ToValidUTF8(fmt.Sprintf(format, args...), "?")}
	if code == signalpb.Error_CODE_UNAVAILABLE || code == signalpb.Error_CODE_FULL || code == signalpb.Error_CODE_LIMIT {
		e.RetryAfterMs = uint32(retryAfter.Milliseconds())
	}
	return e
}

// encode cannot fail: the only cause is text that is not UTF-8, and all text
// here has been through a decoder that rules that out.
func encode(m proto.Message) []byte {
	encoded, err := proto.Marshal(m)
	if err != nil {
		slog.Error("cannot encode a message", "error", err)
	}
	return encoded
}
