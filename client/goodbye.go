package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// goodbyeTimeout bounds the wait for a Goodbye to be written. The program may exit right after Close.
const goodbyeTimeout = 200 * time.Millisecond

// abandonJoin ends a client whose application has stopped waiting for Join.
func (c *Client) abandonJoin(cause error) {
	c.mu.Lock()
	why := c.signal.obstacle()
	switch mayBeIn := c.signal.conn != nil || c.session.joinUnanswered || c.session.Participant != 0; {
	case mayBeIn && why != nil:
		why = fmt.Errorf("%w: %s", ErrUndecided, why.Error()) // An *Error would say that the join had no effect.
	case mayBeIn:
		why = ErrUndecided
	}
	finish := c.depart(fmt.Errorf("join: %w", errors.Join(cause, why)), true)
	c.unlock()
	finish()
}

// depart ends the client. With a goodbye, its gateway sees to it that the participant is not left in the room.
// The function that it returns waits for that to be written, and must be called without the lock.
func (c *Client) depart(why error, goodbye bool) (finish func()) {
	conn := c.signal.conn
	if conn == nil || !goodbye {
		c.end(why)
		return func() {}
	}
	c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Goodbye{Goodbye: &signalpb.Goodbye{Counter: c.requests.counter}}})
	written, writing := make(chan struct{}), conn.writing
	conn.written, c.signal.conn = written, nil // The connection outlasts the client.
	c.end(why)
	return func() {
		if writing {
			select {
			case <-written:
			case <-time.After(goodbyeTimeout):
			}
		}
		conn.hangUp()
	}
}
