package client

import (
	"github.com/lanternwork/lantern/internal/room/roster"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// shownRoster is the room as far as the application has been told of it. The session's own
// roster is ahead of that while a feed's callbacks wait for their turn.
type shownRoster struct {
	roster.Roster
	meetingID, position uint64
}

// Roster returns the room as of the last event that OnEvent has been given, in order of id. Its
// participants and tracks are shared, and must not be modified.
func (c *Client) Roster() *signalpb.Roster {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.shown.At(c.shown.meetingID, c.shown.position)
}

// show queues a change to the shown roster, in order with the callbacks.
func (c *Client) show(change func(*shownRoster)) {
	c.queue(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		change(&c.shown)
	})
}

func (c *Client) showJoin(from *signalpb.Roster) {
	c.show(func(shown *shownRoster) {
		*shown = (shownRoster{meetingID: from.GetLife(), position: from.GetPosition()})
		if !c.cfg.SkipRoster {
			shown.Roster = roster.New(from)
		}
	})
}

// showEvent comes ahead of an event's callbacks. Whoever waits for the request that it answers, if any, finds it in the roster.
func (c *Client) showEvent(e *signalpb.Event) {
	answered := c.answeredBy(e)
	c.show(func(shown *shownRoster) {
		shown.position = e.Position
		if !c.cfg.SkipRoster {
			shown.Apply(e)
		}
		if answered != nil {
			close(answered.done)
		}
	})
}
