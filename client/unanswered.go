package client

import (
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// unanswered tells the application of a join that gets no word. A gateway that
// is short of CPU or network takes new connections last, and so cannot say it.
type unanswered struct {
	tellAt time.Duration
	told   bool
}

func (u *unanswered) tick(c *Client, now time.Duration) {
	if !c.alarm.due(&u.tellAt, now) {
		return
	}
	c.alarm.set(&u.tellAt, now+beatInterval)
	if conn := c.signal.conn; conn != nil && conn.guest && !conn.silent {
		u.waits(c, now)
		return
	}
	if u.told || c.signal.waiting != nil {
		return
	}
	message := "no gateway has answered the join"
	if err := c.signal.lastErr; err != nil {
		message = "the join is still being tried: " + err.Error()
	}
	u.told = true
	notify(c, c.cfg.OnWaiting, &signalpb.Waiting{Message: message})
}

// waits is called when a guest is known to be in the waiting room. Her gateways may yet all fail.
func (u *unanswered) waits(c *Client, now time.Duration) {
	u.end(c)
	c.alarm.set(&u.tellAt, now+beatInterval)
}

// end is called when the room's owner has answered.
func (u *unanswered) end(c *Client) {
	if u.told {
		notify(c, c.cfg.OnWaiting, nil)
	}
	*u = unanswered{}
}
