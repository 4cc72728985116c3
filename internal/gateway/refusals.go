package gateway

import (
	"log/slog"

	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// joiner is who a join's token names. It is empty until that token has been verified.
type joiner struct{ room, identity string }

// noteRefusedJoin records why somebody was not let in. Every refusal passes through
// her gateway, whether that, the store or the room's owner decided it.
func (c *client) noteRefusedJoin(why *signalpb.Error) {
	who := c.joiner.Load()
	if who == nil || c.participant.Load() != 0 {
		return
	}
	if c.g.refusedJoins.Add(why.GetCode()) {
		slog.Info("join refused", "room", who.room, "identity", who.identity, "code", enum.Word(why.GetCode()), "why", why.GetMessage())
	}
}
