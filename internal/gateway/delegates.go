package gateway

import (
	"net/http"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// delegated is the session of a client with no WebSocket.
type delegated struct{ client *client }

// opener opens sessions on behalf of an HTTP request, under the same checks and limits as a connection's.
func (g *gateway) opener(r *http.Request) delegate.Opener {
	return func(first *signalpb.ClientMessage, recipient session.Client) (delegate.Session, *signalpb.Error) {
		c := &client{g: g, conn: connOf(r), accepted: time.Now()}
		name, hello, problem := c.hello(first)
		if problem == nil && !g.clients.senders.allow(name, hello) {
			problem = session.Failure(signalpb.Error_CODE_LIMIT, "this participant has begun too many sessions")
		}
		if problem == nil {
			problem = c.enter(name, hello, recipient)
		}
		if problem != nil {
			g.connections.doubt(c.conn)
		}
		return delegated{c}, problem
	}
}

func (d delegated) Send(m *signalpb.ClientMessage) {
	d.client.room.Load().do(func(time.Time, *session.Room) { d.client.session.Receive(m) })
}

func (d delegated) Close(goodbye *signalpb.Goodbye) {
	c := d.client
	c.leaveRoom(c.room.Load(), goodbye)
	c.g.connections.doubt(c.conn)
}

// outdated reports that a room's shard is known not to have committed this build's version.
func (g *gateway) outdated(room string) bool {
	shard := g.store.For(room)
	return g.store.Available(shard) && !g.store.Upgraded(shard)
}
