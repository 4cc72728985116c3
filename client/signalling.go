package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// silence is how long an expected thing may be missing before the client asks why.
	silence = 300 * time.Millisecond
	// dialTimeout is short because a paused gateway accepts connections too.
	dialTimeout = time.Second
	// ownStall is how late a timer must be to show that this process was not running.
	ownStall = 50 * time.Millisecond
	// A client that has left a silent gateway gives the next one longer, for this
	// long. If the fault is a congested network, each new connection adds to it.
	waryFor = 30 * time.Second
)

var errGatewaySilent = errors.New("the gateway did not answer a ping")

// signalling is the client's hold on the gateways.
type signalling struct {
	urls    []string
	conn    *connection // nil between connections
	rtt     time.Duration
	lastErr error
}

// connection is one conversation with one gateway.
type connection struct {
	Conn
	gateway string
	// patience is how often to double timeouts. It grows while no gateway works, so that a
	// slow network is not taken for a row of dead gateways for ever.
	patience   int
	began      time.Duration
	attachment uint32
	open       bool // requests may be sent
	err        error

	outbox  [][]byte
	writing bool

	pingSent, heard                 time.Duration
	pingAt, pongBy, probeAt, openAt time.Duration
}

// stayConnected is the client's one goroutine. It goes round the gateways, and
// waits only when one told it to or all have failed in a row.
func (c *Client) stayConnected() {
	gateways := len(c.signal.urls)
	failures, refusals, silences := 0, 0, 0
	for next := 0; c.ctx.Err() == nil; next++ {
		began := clock()
		attached, err := c.converse(next%gateways, max(min(failures/gateways, 3), min(silences, 2)))
		if attached && clock()-began > time.Second {
			failures, refusals = 0, 0
		}
		if clock()-began > waryFor {
			silences = 0
		}
		if errors.Is(err, errGatewaySilent) {
			silences++
		}
		var wait time.Duration
		if refusal, ok := errors.AsType[*Error](err); ok && refusal.Temporary() {
			refusals++
			wait = Backoff(refusals, err)
		} else if failures++; failures > gateways {
			wait = Backoff(failures-gateways, err)
		}
		select {
		case <-time.After(wait):
		case <-c.ctx.Done():
		}
	}
}

// converse runs one connection to its end.
func (c *Client) converse(gateway, patience int) (attached bool, err error) {
	began := clock()
	ctx, cancel := context.WithTimeout(c.ctx, dialTimeout<<patience)
	raw, err := c.cfg.Dial(ctx, c.signal.urls[gateway])
	cancel()
	if err != nil {
		c.step(func(time.Duration) { c.signal.lastErr = err })
		return false, err
	}
	defer func() { _ = raw.Close() }()

	conn, greeted := &connection{Conn: raw, gateway: c.cfg.Gateways[gateway], patience: patience, began: began}, false
	c.step(func(now time.Duration) {
		if c.signal.rtt == 0 {
			c.signal.rtt = (now - began) / 2 // TCP, then the upgrade
		}
		c.greet(conn, now)
		greeted = true
	})
	for greeted && err == nil {
		err = c.read(conn)
	}
	c.step(func(now time.Duration) {
		// What the gate holds came over this connection, and a resume must not repeat it.
		c.releaseGate(now)
		c.hangUp(fmt.Errorf("%s: %w", conn.gateway, err))
		attached, err = conn.attachment > 0, conn.err
		c.signal.lastErr = err
		if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code == signalpb.Error_CODE_RESUME {
			c.session.joinUnanswered = true
		}
	})
	return attached, err
}

func (c *Client) read(conn *connection) error {
	data, err := conn.Read()
	if err != nil {
		return err
	}
	m := new(signalpb.ServerMessage)
	if err := proto.Unmarshal(data, m); err != nil {
		return err
	}
	c.step(func(now time.Duration) {
		if c.signal.conn == conn {
			c.receiveMessage(conn, m, now)
		}
	})
	return nil
}

func (c *Client) greet(conn *connection, now time.Duration) {
	c.signal.conn = conn
	c.alarm.set(&conn.pingAt, now+idleInterval)
	s := &c.session
	if s.Participant == 0 {
		c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Join{Join: &signalpb.Join{
			Token: strings.TrimSpace(c.cfg.Token), Secret: s.secret[:], Transport: c.transport.description, Retry: s.joinUnanswered,
		}}})
		c.alarm.set(&conn.probeAt, now+time.Second)
		return
	}
	c.stats.Resumes++
	c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Resume{Resume: &signalpb.Resume{
		Room: s.Room, Participant: s.Participant, Secret: s.secret[:], Position: s.Position, Ticket: s.ticket,
		Ssrcs: s.route.GetSsrcs(), TransportSequence: s.route.GetTransportSequence(),
	}}})
	// A request that went ahead of Attached would have to be repeated, and could
	// then no longer be refused. But with no owner in reach, refusal is its due.
	c.alarm.set(&conn.openAt, now+silence+c.signal.rtt)
	c.alarm.set(&conn.probeAt, now+silence+c.signal.rtt)
}

// hangUp ends the current connection, if there is one. Another follows.
func (c *Client) hangUp(why error) {
	if conn := c.signal.conn; conn != nil {
		c.signal.conn, conn.err = nil, why
		go func() { _ = conn.Close() }() // closing may wait for the reader, which may be the caller
	}
}

// send never blocks. Between connections it drops m.
func (c *Client) send(m *signalpb.ClientMessage) {
	conn := c.signal.conn
	if conn == nil {
		return
	}
	data, err := proto.Marshal(m)
	if err != nil { // only a token that is not UTF-8: Submit checks changes
		c.end(fmt.Errorf("client: %w", err))
		return
	}
	conn.outbox = append(conn.outbox, data)
	if !conn.writing {
		conn.writing = true
		go c.write(conn)
	}
}

// write lives only while there is something to write.
func (c *Client) write(conn *connection) {
	for {
		c.mu.Lock()
		outbox := conn.outbox
		conn.outbox, conn.writing = nil, len(outbox) > 0
		c.mu.Unlock()
		if len(outbox) == 0 {
			return
		}
		for _, data := range outbox {
			if conn.Write(data) != nil {
				return // the reader may still get the reason; failing that, a ping goes unanswered
			}
		}
	}
}

// probeGateway makes sure that the gateway is alive.
func (c *Client) probeGateway(now time.Duration) {
	conn := c.signal.conn
	if conn == nil || conn.pongBy != 0 {
		return
	}
	conn.pingSent = now
	c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Ping{Ping: &signalpb.Ping{Nonce: uint64(now)}}})
	c.awaitPong(conn, now)
}

func (c *Client) awaitPong(conn *connection, now time.Duration) {
	if now-conn.began > waryFor {
		conn.patience = 0
	}
	c.alarm.set(&conn.pongBy, now+silence<<conn.patience+2*c.signal.rtt)
}

func (c *Client) receiveMessage(conn *connection, m *signalpb.ServerMessage, now time.Duration) {
	notify(c, c.cfg.Trace.Received, m)
	if m.GetPong() == nil {
		conn.heard = now
	}
	switch {
	case conn.pongBy == 0:
	case m.GetPong().GetNonce() == uint64(conn.pingSent):
		conn.pongBy = 0
		c.signal.rtt = smooth(c.signal.rtt, now-conn.pingSent)
		c.tick(now) // spares an idle client the wake-up for that deadline
	default:
		c.awaitPong(conn, now) // it may be queued behind a backlog
	}
	c.gateMessage(conn, m, now)
}

func (c *Client) tickSignalling(now time.Duration) {
	conn := c.signal.conn
	if conn == nil {
		return
	}
	if by := conn.pongBy; c.alarm.due(&conn.pongBy, now) {
		if now-by < ownStall {
			c.hangUp(errGatewaySilent)
			return
		}
		c.awaitPong(conn, now) // the pong may be waiting unread
	}
	if c.alarm.due(&conn.pingAt, now) {
		// News from the gateway shows as much as a pong would.
		informed := now-conn.heard < idleInterval
		next := now + idleInterval
		if informed {
			next = conn.heard + idleInterval
		}
		c.alarm.set(&conn.pingAt, next)
		if !informed && !c.transport.ice.flowing() || next-conn.pingSent > beatInterval+idleInterval/2 {
			c.probeGateway(now)
		}
	}
	if c.alarm.due(&conn.probeAt, now) && (conn.attachment == 0 || len(c.requests.undecided) > 0) {
		c.alarm.set(&conn.probeAt, now+time.Second)
		c.probeGateway(now)
	}
	if c.alarm.due(&conn.openAt, now) {
		conn.open = true
		for _, r := range c.requests.undecided {
			if r.sends == 0 {
				c.sendRequest(r, now)
			}
		}
	}
}
