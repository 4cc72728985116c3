package gateway_test

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/gateway"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// The gateway is not told that it is behind, as when its watch is starved too.
func TestRoutesAndLastWordsPassAJam(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		r.startGateway(func(cfg *gateway.Config) { cfg.Listener = gateway.Jammed{Listener: cfg.Listener, Delay: time.Second} })
		const limit = 500 * time.Millisecond
		var c *caller
		within(t, limit, "a join", func() { c, _ = r.enter("r", 5) })
		r.store.move([]string{"r"}, r.workers[1])
		s := r.workers[1].next()
		within(t, limit, "a handoff", func() {
			s.accept(5)
			c.attached()
		})
		within(t, limit, "a resume", func() {
			c = c.resume(r.url)
			s = r.workers[1].next()
			s.accept(5)
			c.attached()
		})
		within(t, limit, "the end of the session", func() {
			s.tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: &signalpb.Error{Code: signalpb.Error_CODE_RESUME}}})
			c.closed(signalpb.Error_CODE_RESUME)
		})
	})
}
