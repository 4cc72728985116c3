package client

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// leaveTimeout is how long a guest waits to hear that she has left. Hanging up has the same effect, a little later.
const leaveTimeout = time.Second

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
		c.alarm.setBy(&c.session.leaveBy, now+leaveTimeout)
	}
}

// endIfGuestLeaves ends the client if it has a guest's Leave, and reports whether it had. That
// stays undecided unless it was acknowledged, since she may have been let in meanwhile.
func (c *Client) endIfGuestLeaves() bool {
	if c.guestsLeave() < 0 {
		return false
	}
	c.end(ErrLeft)
	return true
}

// acknowledgeGuestsLeave takes a server's last word, which may be that her join is over for good.
func (c *Client) acknowledgeGuestsLeave(why *Error) {
	if i := c.guestsLeave(); i >= 0 && (why.Code == signalpb.Error_CODE_GONE || why.Code == signalpb.Error_CODE_FORBIDDEN) {
		c.takeRequest(i).settle(nil, nil)
		c.end(ErrLeft)
	}
}
