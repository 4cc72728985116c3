package client

import (
	"fmt"
	"unicode/utf8"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// MaxLossy bounds a lossy message's topic and data together, in bytes.
const MaxLossy = 1024

// lossyBacklog is how many messages may wait for the socket before lossy ones are dropped.
const lossyBacklog = 8

// SendLossy sends what is soon out of date, such as a cursor, to one participant, or to everybody
// else if to is 0. It is not logged or ordered, has no answer, and may be dropped: between
// connections, under load, and beyond 30 a second. It needs the message grant.
func (c *Client) SendLossy(to uint32, topic string, data []byte) error {
	if size := len(topic) + len(data); size > MaxLossy {
		return &Error{Code: signalpb.Error_CODE_LIMIT, Message: fmt.Sprintf("a lossy message of %d bytes is over the limit of %d", size, MaxLossy)}
	}
	if !utf8.ValidString(topic) {
		return &Error{Code: signalpb.Error_CODE_INVALID, Message: "the topic is not UTF-8"}
	}
	c.mu.Lock()
	defer c.unlock()
	if grants := c.session.Grants; grants != nil && grants.Message != nil && !*grants.Message {
		return &Error{Code: signalpb.Error_CODE_FORBIDDEN, Message: "sending needs the message grant"}
	}
	if conn := c.signal.conn; conn != nil && conn.attachment > 0 && len(conn.outbox) < lossyBacklog {
		c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Lossy{Lossy: &signalpb.LossyMessage{To: to, Topic: topic, Data: data}}})
	}
	return c.err
}
