package client

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Move sends some people to a room that the token's move_to names. It needs the moderate grant.
// The event that answers it says how many were moved.
func (q requester) Move(to string, identities ...string) *Request {
	return q.Submit(&signalpb.Change{Kind: &signalpb.Change_Move{Move: &signalpb.Move{To: to, Identities: slices.Clone(identities)}}})
}

// MoveEverybody is Move for all who are not hidden, the caller included.
func (q requester) MoveEverybody(to string) *Request {
	return q.Submit(&signalpb.Change{Kind: &signalpb.Change_Move{Move: &signalpb.Move{To: to, Everybody: true}}})
}

// move is the last one that the client was told of. Every later join shows its transfer token.
type move struct {
	transferToken []byte
	at            time.Duration
	// turnedBack says that the other room has refused the client, which then joins the one that it came from.
	turnedBack bool
}

// followMove takes a server's last word, and reports whether that has sent the client to another room.
func (c *Client) followMove(transferToken []byte, why *Error, now time.Duration) bool {
	arriving := c.move.transferToken != nil && !c.move.turnedBack && c.session.Participant == 0 && c.session.previous == nil
	refused := joining.TurnsBack(why.Code) && (why.Code != signalpb.Error_CODE_FULL || now-c.move.at > beatInterval)
	switch {
	case transferToken == nil && (!arriving || !refused):
		return false
	case c.leaving:
		c.end(ErrLeft)
		return true
	case transferToken == nil:
		c.move.turnedBack = true
		notify(c, c.cfg.OnMoveRefused, error(why))
	default:
		c.move = move{transferToken: transferToken, at: now}
	}
	c.gate = gate{} // Each room counts its own epochs.
	c.wanted = now
	c.startOver(nil, why, now)
	c.dial(false, now)
	return true
}
