package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// leaves reports whether the request is the participant's own Leave.
func (r *Request) leaves() bool {
	return r.Change.GetLeave() != nil && r.Change.GetLeave().Participant == 0
}

// rejoin starts over as a new participant with the same tracks. Unless trusted,
// it needs the application's word that the participant is still welcome.
func (c *Client) rejoin(why *Error, trusted bool, now time.Duration) {
	joined := c.session.Participant != 0
	leaving := slices.ContainsFunc(c.requests.undecided, (*Request).leaves)
	switch {
	case joined && leaving:
		c.end(ErrLeft)
		return
	case joined && !trusted && c.cfg.RefreshToken == nil:
		why.Message += ", and joining again takes a fresh token"
		c.end(why)
		return
	}
	c.startOver(c.session.lastSession(), why, now)
	if joined && c.cfg.RefreshToken != nil {
		c.awaitToken(why)
	}
}

// startOver prepares another join, which continues a previous session unless that is nil.
func (c *Client) startOver(previous *signalpb.PreviousStay, why *Error, now time.Duration) {
	c.signal.abandon(func(*connection) bool { return true })
	store, joined := c.session.store, c.session.Participant != 0
	c.session = newSession()
	c.session.previous, c.session.store = previous, store
	c.alarm.set(&c.signal.join.tellAt, now+beatInterval)
	c.useTransport(c.newTransport(c.transport.overTCP))
	if !joined {
		return
	}
	c.stats.Rejoins++
	c.rejoining = true
	c.settleAll(fmt.Errorf("%w: %s", ErrUndecided, why.Error()))
	c.requests = requests{}
	for _, t := range c.tracks {
		t.announce(now)
	}
}

// lastSession returns the last that the client was told of, or nil.
func (s *session) lastSession() *signalpb.PreviousStay {
	switch {
	case s.Participant != 0:
		return &signalpb.PreviousStay{Life: s.Life, Participant: s.Participant}
	case s.previous == nil && s.waitedIn != 0:
		return &signalpb.PreviousStay{Life: s.waitedIn}
	}
	return s.previous
}

func (c *Client) awaitToken(why *Error) {
	c.signal.abandon(func(*connection) bool { return true })
	c.session.awaitsToken = true
	go c.refreshToken(why)
}

func (c *Client) refreshToken(why *Error) {
	token, err := c.cfg.RefreshToken(c.ctx)
	c.step(func(now time.Duration) {
		if err != nil {
			c.end(errors.Join(why, err))
			return
		}
		c.cfg.Token, c.session.awaitsToken, c.joinsSent, c.tokenAt = token, false, 0, now
		c.dial(false, now)
	})
}

// announceJoin queues OnJoined. Requests are taken again from the moment it
// starts, since until then the application has only the ids of the last session.
func (c *Client) announceJoin(a *signalpb.Attached) {
	rejoins := c.stats.Rejoins
	c.queue(func() {
		c.mu.Lock()
		c.rejoining = c.stats.Rejoins != rejoins
		c.mu.Unlock()
		if c.cfg.OnJoined != nil {
			c.cfg.OnJoined(a.Participant, a.Roster)
		}
		if rejoins == 0 {
			close(c.joined)
		}
	})
}
