package client

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// leavePatience is how long a guest waits to hear that she has left. Hanging up has the same effect, a little later.
const leavePatience = time.Second

// guestsLeave returns the place among the undecided requests of a guest's Leave, or -1.
func (c *Client) guestsLeave() int {
	if !c.session.inWaitingRoom || c.session.Participant != 0 {
		return -1
	}
	return slices.IndexFunc(c.requests.undecided, (*Request).leaves)
}

// leaveWaitingRoom sends a guest's Leave, if she has asked to. It is the one request that needs no Attached.
func (c *Client) leaveWaitingRoom(now time.Duration) {
	if i := c.guestsLeave(); i >= 0 {
		r := c.requests.undecided[i]
		c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Request{Request: &signalpb.Request{Counter: r.Counter, Change: r.Change}}})
		c.alarm.setBy(&c.session.leaveBy, now+leavePatience)
	}
}

// endIfGuestLeaves completes a guest's Leave, and reports whether there was one.
func (c *Client) endIfGuestLeaves() bool {
	i := c.guestsLeave()
	if i >= 0 {
		c.takeRequest(i).settle(nil, nil)
		c.end(ErrLeft)
	}
	return i >= 0
}
