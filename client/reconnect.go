package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

var errReconnecting = fmt.Errorf("%w: the media connection is being replaced", ErrUnreachable)

// useTransport puts a transport in the place of the last, or ends the client.
func (c *Client) useTransport(t *transport) {
	if c.transport != nil {
		c.transport.close()
	}
	if c.media.up {
		notify(c, c.cfg.OnMediaState, errReconnecting) // WaitMedia waits for the new one.
	}
	c.transport, c.next, c.media.up = t, nil, false
	for _, track := range c.tracks {
		track.live = false
	}
	if t.closed {
		return
	}
	var err error
	if t.socket, err = t.listen(); err != nil {
		t.fail(err)
	}
}

// reconnect gives up a transport that has no keys in common with the room's owner.
func (c *Client) reconnect(now time.Duration) {
	c.askForTransport(c.transport.overTCP, now)
	c.useNextTransport()
}

// askForTransport asks for another transport, unless that has been done. The present one stays
// in use, since the answer takes a commit, which an outage can put off for any length of time.
func (c *Client) askForTransport(overTCP bool, now time.Duration) {
	if c.next == nil {
		c.next = c.newTransport(overTCP)
		c.next.request(now)
	}
}

func (c *Client) useNextTransport() {
	c.stats.Reconnects++
	c.useTransport(c.next)
}

// tickNextTransport repeats a request that was refused, unless the present transport has come back.
func (c *Client) tickNextTransport(now time.Duration) {
	switch next := c.next; {
	case next == nil || !c.alarm.due(&next.requestAt, now):
	case c.transport.ice.lastHeard >= next.made:
		c.next = nil
	default:
		next.request(now)
	}
}

// followRoute acts on a route, which may be nil.
func (c *Client) followRoute(epoch uint64, route *signalpb.Route, seamless bool, now time.Duration) {
	if c.next != nil && route.GetTransport() == c.next.id {
		c.useNextTransport()
	}
	if c.err == nil {
		c.transport.follow(epoch, route, seamless, now)
		c.transport.confirmStandby(route)
	}
}

func (t *transport) request(now time.Duration) {
	change := &signalpb.Change{Kind: &signalpb.Change_Reconnect{Reconnect: t.description}}
	t.id = t.c.submit(change, func(o Outcome) {
		refusal, refused := errors.AsType[*Error](o.Err)
		switch {
		case !refused || t.closed || refusal.Code == signalpb.Error_CODE_GONE:
		case refusal.Temporary() || refusal.Code == signalpb.Error_CODE_LIMIT:
			t.refusals++
			t.c.alarm.set(&t.requestAt, clock()+Backoff(t.refusals, refusal))
		default:
			t.c.end(fmt.Errorf("client: replace the media connection: %w", refusal))
		}
	}, now).Counter
}
