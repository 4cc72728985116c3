package gateway_test

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/gateway"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const jam = time.Second

func jammed(cfg *gateway.Config) { cfg.Listener = gateway.Jammed{Listener: cfg.Listener, Delay: jam} }

// The gateway is not told that it is behind, as when its watch is starved too.
func TestRoutesAndLastWordsPassAJam(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		r.startGateway(jammed)
		const limit = jam / 2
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
		time.Sleep(2 * jam) // No turn that was asked for earlier may carry the last word.
		within(t, limit, "the end of the session", func() {
			s.tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: &signalpb.Error{Code: signalpb.Error_CODE_RESUME}}})
			c.closed(signalpb.Error_CODE_RESUME)
		})
	})
}

// The successor's media reaches the client first, and its gate then drops whatever is older.
func TestAFeedThatWaitedThroughADrainComesUnderTheNewEpoch(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		r.startGateway(jammed)
		c, old := r.enter("r", 5)
		time.Sleep(2 * jam)
		old.deliver(11, "a")
		old.tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Talkers{Talkers: &signalpb.Talkers{}}})
		time.Sleep(jam / 10)
		r.store.move([]string{"r"}, r.workers[1])
		r.workers[1].next().tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Attached{
			Attached: &signalpb.Attached{Participant: 5, Seamless: true},
		}})
		if m := c.until(func(m *signalpb.ServerMessage) bool { return m.GetFeed() != nil }); m.GetEpoch() != firstEpoch+1 || len(c.events) != 1 {
			t.Errorf("the client got %v", m)
		}
		if m, err := c.receive(); m.GetAttached() == nil {
			t.Errorf("after that came %v and %v", m, err)
		}
	})
}
