package gateway

import (
	"io"
	"net/http"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/gateway/socket"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	goodbyeRetry = 250 * time.Millisecond
	// goodbyeTimeout is as long as an owner keeps anybody's place. As there, store outages do not count.
	goodbyeTimeout = 5 * time.Minute
	// maxGoodbyes bounds the sessions that a gateway keeps for clients who have gone. Any more wait out their time in the room.
	maxGoodbyes = 20_000
)

// takeBeacon takes a Resume or a withdrawal, and a Goodbye, from a page that is going away, and may have lost its WebSocket already.
// It treats them as a connection that has sent both and closed.
func (g *gateway) takeBeacon(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(io.LimitReader(r.Body, socket.MaxMessage))
	first, rest := decodeDelimited(body)
	second, _ := decodeDelimited(rest)
	namesSession := first.GetResume() != nil || first.GetWithdrawal() != nil
	if err != nil || !namesSession || second.GetGoodbye() == nil {
		http.Error(w, "the body must be a Resume or a withdrawal, and a Goodbye, each behind its size", http.StatusBadRequest)
		return
	}
	c := &client{g: g}
	name, hello, problem := c.hello(first)
	if problem == nil && !hello.Withdrawn && hello.Ticket == nil {
		problem = session.Failure(signalpb.Error_CODE_INVALID, "the Resume needs the ticket of its last Attached")
	}
	if problem == nil {
		problem = c.enter(name, hello, session.Nobody())
	}
	if problem != nil {
		http.Error(w, problem.GetMessage(), http.StatusUnprocessableEntity)
		return
	}
	c.leaveRoom(c.room.Load(), second.GetGoodbye())
	w.WriteHeader(http.StatusAccepted)
}

// decodeDelimited returns the message that stands behind its size, or nil, and what follows it.
func decodeDelimited(body []byte) (m *signalpb.ClientMessage, rest []byte) {
	encoded, size := protowire.ConsumeBytes(body)
	if size < 0 {
		return nil, nil
	}
	m, _ = decode(encoded)
	return m, body[size:]
}

// leaveRoom ends a closed connection's part in its room. If the client said goodbye and is still in the room, the
// gateway first asks for its leave. A page that is closed during a handoff or an outage cannot wait to do that itself.
// A beacon's goodbye is noted under the same lock, so that two beacons never take each other for the one that asks.
func (c *client) leaveRoom(r *localRoom, beacon *signalpb.Goodbye) {
	release := func(time.Time, *session.Room) {
		c.session.End(nil)
		c.g.rooms.release(r)
	}
	r.post(func(now time.Time, sessions *session.Room) {
		if beacon != nil {
			c.session.NoteGoodbye(now, beacon)
		}
		if !c.delegated { // Its end has crossed no network.
			c.g.rations.noteExit(now, c.session.Urged())
		}
		switch {
		case !c.session.Orphan(now):
			release(now, sessions)
		case c.g.goodbyes.Add(1) > c.g.maxGoodbyes:
			c.g.goodbyes.Add(-1)
			release(now, sessions)
		default:
			go func() {
				defer c.g.goodbyes.Add(-1)
				defer r.do(release)
				c.askToLeave(r)
			}()
		}
	})
}

// askToLeave returns when the participant has left.
func (c *client) askToLeave(r *localRoom) {
	for left, over := goodbyeTimeout, false; left > 0; {
		r.do(func(now time.Time, _ *session.Room) {
			over = c.session.AskToLeave(now)
			if r.Store().Outage == nil {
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
