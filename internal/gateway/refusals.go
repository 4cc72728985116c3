package gateway

import (
	"log/slog"

	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Clients repeat a join that was refused for a passing reason, so those refusals come in floods.
// A gateway logs this many of them a second, after a burst, and only counts the rest.
const (
	passingRefusalsRate  = 100
	passingRefusalsBurst = 1000
)

// joiner is who a join's token names.
type joiner struct{ room, identity string }

// logRefusedJoin records why somebody with a valid token was not let in. Every refusal passes
// through her gateway, whether that, the store or the room's owner decided it.
func (c *client) logRefusedJoin(why *signalpb.Error) {
	who := c.joiner.Load()
	if who == nil || c.participant.Load() != 0 || why.GetRetryAfterMs() != 0 && !c.g.passingRefusals.Allow() {
		return
	}
	slog.Info("join refused", "room", who.room, "identity", who.identity, "code", enum.Word(why.GetCode()), "why", why.GetMessage())
}
