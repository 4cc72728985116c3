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
	orphaned := false
	r.do(func(time.Time, *session.Room) { orphaned = c.session.Orphan() })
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
		c.askToLeave(r)
	}()
}

// askToLeave returns when the participant has left.
func (c *client) askToLeave(r *localRoom) {
	for left, over := goodbyePatience, false; left > 0; {
		r.do(func(time.Time, *session.Room) {
			if over = c.session.AskToLeave(); r.Store().Outage == nil {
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
