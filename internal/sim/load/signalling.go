package load

import (
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// line is a person's signalling. The client may have two connections for a moment.
type line struct {
	// heard brought the newest message, and attached the newest Attached.
	heard, attached atomic.Pointer[connection]
	// in is set once the person has a media connection.
	in atomic.Bool
	// sessions has a TLS session cache for each host that was dialled, as a browser would.
	sessions sync.Map
}

// connection tells the record which gateway serves a person, and when none does.
type connection struct {
	client.Conn
	p       *person
	gateway string
}

// dial is the client's Dial.
func (p *person) dial(ctx context.Context, url string) (client.Conn, error) {
	r, g := p.room, p.room.g
	p.record.Dials(g.now())
	roundTrips := 2 // For TCP and the upgrade.
	var sessions tls.ClientSessionCache
	if g.front.tls != nil {
		cache, _ := p.line.sessions.LoadOrStore(url, tls.NewLRUClientSessionCache(1))
		sessions, roundTrips = cache.(tls.ClientSessionCache), 3
	}
	delay := r.group.Network.Delay
	absent := func() time.Duration { now := g.now(); return r.back(now, false) - now }
	if wait := absent() + time.Duration(2*roundTrips)*delay; wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	gateway, path := g.front.route(url)
	dialer := g.front.httpClient(ctx, sessions, &g.segments[r.plan.Group])
	defer dialer.CloseIdleConnections()
	conn, err := client.DialWebSocket(ctx, gateway+path, dialer)
	if err != nil {
		return nil, err
	}
	if !p.reads() {
		conn = stall(conn, p.line.in.Load)
	}
	if delay > 0 || len(r.absences) > 0 {
		conn = delayed(conn, func() time.Duration { return absent() + delay })
	}
	return &connection{conn, p, gateway}, nil
}

func (c *connection) Read() ([]byte, error) {
	message, err := c.Conn.Read()
	if err == nil {
		c.p.line.heard.Store(c)
	}
	return message, err
}

func (c *connection) Close() error {
	if c.p.line.attached.CompareAndSwap(c, nil) {
		c.p.record.Detached(c.p.room.g.now())
	}
	return c.Conn.Close()
}

// admitted is the client's Trace.Admitted.
func (p *person) admitted(m *signalpb.ServerMessage) {
	now := p.room.g.now()
	if conn := p.line.heard.Load(); m.GetAttached() != nil && p.line.attached.Swap(conn) != conn {
		p.record.Uses(conn.gateway, now)
	}
	p.record.Admitted(m, now)
}
