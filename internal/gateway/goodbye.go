package gateway

import (
	"time"

	"github.com/lanternwork/lantern/internal/gateway/session"
)

const (
	goodbyeRetry = 250 * time.Millisecond
	// goodbyePatience is as long as an owner keeps anybody's place. As there, store outages do not count.
	goodbyePatience = 5 * time.Minute
)

// leaveRoom ends a closed connection's part in its room. If the client said goodbye and is still in the room, the
// gateway first asks for its leave. A page that is closed during a handoff or an outage cannot wait to do that itself.
func (c *client) leaveRoom(r *localRoom) {
	goodbye, orphaned := c.goodbye.Load(), false
	if goodbye != nil {
		r.do(func(time.Time, *session.Room) { orphaned = c.session.Orphan() })
	}
	release := func() {
		c.end(nil)
		c.g.rooms.release(r)
	}
	if !orphaned {
		release()
		return
	}
	go func() {
		defer release()
		c.askToLeave(r, goodbye.GetCounter())
	}()
}

// askToLeave returns when the participant has left. Each try has a new counter, since a refusal holds for its own.
func (c *client) askToLeave(r *localRoom, counter uint64) {
	for left, over := goodbyePatience, false; left > 0; {
		counter++
		r.do(func(time.Time, *session.Room) {
			if over = c.session.AskToLeave(counter); r.Store().Outage == nil {
				left -= goodbyeRetry
			}
		})
		if over {
			return
		}
		select {
		case <-c.g.ctx.Done():
			return
		case <-time.After(goodbyeRetry):
		}
	}
}
