package client

import (
	"math/rand/v2"
	"time"
)

// When a gateway crashes, all of its clients learn of it in the same instant. If they dialled together, they
// would jam the gateways that are left, whose own clients would then dial too. So those who can wait spread out.

func (conn *connection) setRedialSpread(ms uint32) {
	conn.redialSpread = min(time.Duration(ms)*time.Millisecond, beatInterval)
}

// pressed reports that a request or media waits for a gateway.
func (c *Client) pressed(now time.Duration) bool {
	return len(c.requests.undecided) > 0 || !c.transport.needsNoGateway(now)
}

// spreadRedial puts off the dial that follows a broken connection, unless that has a wait of its own.
func (c *Client) spreadRedial(spread, now time.Duration) {
	if d := &c.signal.dialer; spread > 0 && d.dialAt == now && !c.pressed(now) {
		d.spreading = true
		c.alarm.set(&d.dialAt, now+rand.N(spread))
	}
}

func (c *Client) endSpreadIfPressed(now time.Duration) {
	if d := &c.signal.dialer; d.spreading && c.pressed(now) {
		c.alarm.setBy(&d.dialAt, now)
	}
}
