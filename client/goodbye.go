package client

import (
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// goodbyePatience bounds the wait for a Goodbye to be written. The program may exit right after Close.
const goodbyePatience = 200 * time.Millisecond

// sayGoodbye hands a Leave that has not been acknowledged over to the gateway.
func (c *Client) sayGoodbye() {
	c.mu.Lock()
	conn, written := c.signal.conn, make(chan struct{})
	if c.err != nil || !c.leaving || conn == nil || c.session.Participant == 0 {
		c.unlock()
		return
	}
	c.leaving, conn.written = false, written
	c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Goodbye{Goodbye: &signalpb.Goodbye{Counter: c.requests.counter}}})
	writing := conn.writing
	if c.unlock(); writing {
		select {
		case <-written:
		case <-time.After(goodbyePatience):
		}
	}
}
