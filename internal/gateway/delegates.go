package gateway

import (
	"net/http"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/tcp"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// delegated is the session of a client with no WebSocket.
type delegated struct {
	client    *client
	recipient session.Client
}

// opener opens sessions on behalf of an HTTP request, under the same checks and limits as a connection's.
func (g *gateway) opener(r *http.Request) delegate.Opener {
	return func(first *signalpb.ClientMessage, recipient session.Client) (delegate.Session, *signalpb.Error) {
		c := &client{g: g, conn: connOf(r), accepted: time.Now(), delegated: true}
		if join := first.GetJoin(); join != nil {
			join.DelayMs = uint32(sinceRequest(r).Milliseconds())
		}
		name, hello, problem := c.hello(first)
		if problem == nil && !g.clients.senders.allow(c, name, hello) {
			problem = session.Failure(signalpb.Error_CODE_LIMIT, "this participant has begun too many sessions")
		}
		if problem == nil {
			problem = c.enter(name, hello, recipient)
		}
		if problem != nil {
			g.connections.doubt(c.conn)
		}
		return delegated{c, recipient}, problem
	}
}

// sinceRequest includes the time for which a request lay unread, as in a paused gateway. Its client may have joined elsewhere since.
func sinceRequest(r *http.Request) time.Duration {
	if socket, ok := paced(connOf(r)).Stream.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			return tcp.SinceData(raw)
		}
	}
	return 0
}

// Send refuses app messages while the room is congested. Each call may have 192 KiB of them under way, and a large room's would close the link.
func (d delegated) Send(m *signalpb.ClientMessage) {
	c, r, request := d.client, d.client.room.Load(), m.GetRequest()
	switch refusable := request.GetChange().GetMessage() != nil && !request.GetRetry(); {
	case m.GetLossy() != nil:
		c.admitLossy(r, m)
	case refusable && r.congested():
		refuseCongested(d.recipient, request)
	default:
		r.postMessage(proto.Size(m), func(time.Time, *session.Room) { c.session.Receive(m) })
	}
}

func (d delegated) SendDTLS(epoch uint64, m *clusterpb.Dtls) {
	if r := d.client.room.Load(); m.GetDatagram() == nil || !r.turns.full() {
		r.postMessage(len(m.GetDatagram()), func(time.Time, *session.Room) { d.client.session.SendDTLS(epoch, m) })
	}
}

func (d delegated) HasRead(position uint64) {
	d.client.room.Load().post(func(time.Time, *session.Room) { d.client.session.HasRead(position) })
}

func (d delegated) Charge(size int) time.Duration {
	sender, now := d.client.sender, time.Now()
	if size >= costBytes && sender.files.AllowN(now, size) {
		size = 0
	}
	return sender.delay(now, size)
}

func (d delegated) Close(goodbye *signalpb.Goodbye) {
	c := d.client
	c.leaveRoom(c.room.Load(), goodbye)
	c.g.connections.doubt(c.conn)
}

// hold keeps a request's connection from being shed, once its handler has taken it over for a client that has proved itself.
func (g *gateway) hold(r *http.Request) (closed func()) {
	conn := connOf(r)
	g.connections.prove(conn)
	return func() { g.connections.forget(conn) }
}

func (g *gateway) version(room string) uint32 { return g.store.Version(g.store.For(room)) }
