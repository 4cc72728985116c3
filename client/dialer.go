package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// dialer decides which gateway to dial, and when.
type dialer struct {
	urls []string
	next int // index into urls

	// candidates have yet to answer. The first is the oldest, which on a slow
	// link is nearest to success. The second gives way to each newer one.
	candidates []*connection
	dialAt     time.Duration
	// spreading means that the next dial waits only to spare the gateways.
	spreading bool

	// These count from the last connection that settled.
	failures, refusals, unanswered int
	lastDial                       time.Duration // how long the last successful dial took
	probedFor                      time.Duration // how long the refusals after the first took, each from its own dial
}

// pause counts a connection's failure, and returns the wait before the next dial. Each
// gateway gets one try without a wait, unless a refusal asks for one.
func (c *Client) pause(conn *connection, err error, now time.Duration) time.Duration {
	d := &c.signal.dialer
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Temporary() {
		d.refusals++
		if d.refusals > 1 {
			d.probedFor += now - conn.began
		}
		if refusal == errPassedOn && d.refusals <= joinProbes {
			return 0
		}
		return Backoff(d.refusals, err)
	}
	d.failures++
	switch beyond := d.failures - len(d.urls); {
	case beyond <= 0:
		return 0
	case c.transport.dark(now):
		return backoffUpTo(darkBackoff, beyond, err)
	default:
		return Backoff(beyond, err)
	}
}

// probing reports whether a join would still rather try another gateway than be refused.
// The time lost on gateways that never answer does not count, since it is just then that others are full.
func (d *dialer) probing(conn *connection, now time.Duration) bool {
	return d.refusals == 0 || d.refusals < joinProbes && d.probedFor+now-conn.began < joinProbing
}

// settle forgets past failures if conn has worked for long enough.
func (d *dialer) settle(conn *connection, now time.Duration) {
	if conn.settled(now) {
		d.failures, d.refusals, d.unanswered, d.probedFor = 0, 0, 0, 0
	}
}

// take reports whether conn was a candidate, which it no longer is.
func (d *dialer) take(conn *connection) bool {
	i := slices.Index(d.candidates, conn)
	if i >= 0 {
		d.candidates = slices.Delete(d.candidates, i, i+1)
	}
	return i >= 0
}

// abandon closes the candidates that match.
func (d *dialer) abandon(match func(*connection) bool) {
	d.candidates = slices.DeleteFunc(d.candidates, func(conn *connection) bool {
		if match(conn) {
			conn.cancel()
		}
		return match(conn)
	})
}

// needsGateway reports whether any gateway that answers is better than what the client has.
func (c *Client) needsGateway() bool {
	conn := c.signal.conn
	return c.err == nil && !c.session.awaitsToken && (conn == nil || conn.silent)
}

// dial adds a candidate. A probe is one that the gateway asked for.
func (c *Client) dial(probe bool, now time.Duration) {
	d := &c.signal.dialer
	if len(d.candidates) == 2 {
		newest := d.candidates[1]
		d.abandon(func(conn *connection) bool { return conn == newest })
	}
	index := d.next
	d.next, d.spreading = (index+1)%len(d.urls), false
	ctx, cancel := context.WithTimeout(c.ctx, dialTimeout)
	conn := &connection{index: index, gateway: c.cfg.Gateways[index], began: now, probe: probe, cancel: cancel}
	d.candidates = append(d.candidates, conn)
	if !probe {
		d.unanswered++
		if old := c.signal.conn; old != nil && old.timeout > silence || old == nil && c.transport.needsNoGateway(now) {
			d.unanswered = max(d.unanswered, quickDials+1)
		}
		c.alarm.set(&d.dialAt, now+dialWaitLimit(d.unanswered, d.lastDial))
	}
	go c.converse(ctx, conn, d.urls[index])
}

// tryElsewhere makes one attempt at another gateway. The gateway paces these.
func (c *Client) tryElsewhere(now time.Duration) {
	d := &c.signal.dialer
	if n := len(d.candidates); n > 0 && now-d.candidates[n-1].began < dialWaitLimit(1, d.lastDial) {
		return
	}
	if d.next == c.signal.conn.index {
		d.next = (d.next + 1) % len(d.urls)
	}
	c.dial(true, now)
}

// converse is a connection's goroutine, from its dial to its end. A PolledConn needs it only to dial.
func (c *Client) converse(ctx context.Context, conn *connection, url string) {
	end := func(err error) {
		c.step(func(now time.Duration) { c.ended(conn, err, now) })
		conn.cancel()
	}
	raw, err := c.cfg.Dial(ctx, url)
	if err != nil {
		end(err)
		return
	}
	keep := context.AfterFunc(ctx, func() { _ = raw.Close() })
	c.step(func(now time.Duration) {
		conn.Conn, conn.keep = raw, keep
		c.dialed(conn, now)
	})
	read := func() {
		if err != nil {
			return
		}
		if err = c.read(conn, raw); err != nil {
			end(fmt.Errorf("%s: %w", conn.gateway, err))
			_ = raw.Close()
		}
	}
	if polled, ok := raw.(PolledConn); ok {
		polled.OnReadable(read)
	} else {
		read()
	}
}

// read returns nil when a PolledConn has no more messages.
func (c *Client) read(conn *connection, raw Conn) error {
	_, polled := raw.(PolledConn)
	for {
		data, err := raw.Read()
		if err != nil || polled && data == nil {
			return err
		}
		m := new(signalpb.ServerMessage)
		if err := proto.Unmarshal(data, m); err != nil {
			return err
		}
		c.step(func(now time.Duration) {
			if slices.Contains(c.signal.candidates, conn) {
				c.hearProbe(conn, m, now)
			}
			if c.signal.conn == conn {
				c.receiveMessage(conn, m, now)
			}
		})
	}
}

// dialed takes a candidate whose gateway has accepted the WebSocket.
func (c *Client) dialed(conn *connection, now time.Duration) {
	s := &c.signal
	if !slices.Contains(s.candidates, conn) {
		return
	}
	s.lastDial = now - conn.began
	if c.needsGateway() {
		conn.probe = false
		c.adopt(conn, now)
	}
	c.greet(conn, now)
}

// hearProbe switches to a probe's connection once the room's owner speaks on it.
func (c *Client) hearProbe(conn *connection, m *signalpb.ServerMessage, now time.Duration) {
	closed := m.GetClosed()
	switch {
	case m.GetWaiting() != nil:
		conn.waiting = m.GetWaiting()
	case m.GetTryElsewhere() != nil:
	case m.Epoch != 0 && m.Epoch < c.gate.mark,
		closed != nil && (closed.Code == signalpb.Error_CODE_RESUME || errorOf(closed).Temporary()):
		c.signal.abandon(func(other *connection) bool { return other == conn })
	default:
		c.adopt(conn, now)
	}
}

// ended takes the failure of a dial, or the end of a connection.
func (c *Client) ended(conn *connection, err error, now time.Duration) {
	s := &c.signal
	switch {
	case s.conn == conn:
		// What the gate holds came over this connection, and a resume must not repeat it.
		c.releaseGate(now)
		c.hangUp(err, now)
		c.spreadRedial(conn.redialSpread, now)
	case s.take(conn) && !conn.probe:
		s.lastErr = err
		// A refusal is an answer. A dial that timed out still makes the next ones rarer.
		if now-conn.began < dialTimeout {
			s.unanswered = max(s.unanswered-1, 0)
		}
		c.alarm.set(&s.dialAt, now+c.pause(conn, err, now))
	}
}
