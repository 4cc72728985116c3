//go:build !race

package worker

import (
	"testing"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// A wrongly suspected owner goes on committing after its rooms have been sent ahead, and then does fail.
func TestAStandbyTakesOverWithWhatItsSuspectWroteSince(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		var assigns []*clusterpb.Assign
		var prepared uint64
		for _, sw := range w.workers {
			sw.shards.hello.Prepares = true
			sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
				if log := m.GetPrepare().GetLog(); log.GetRoom() == r.name {
					prepared = log.First + uint64(len(log.Records)) - 1
				} else if m.GetAssign().GetLog().GetRoom() == r.name {
					assigns = append(assigns, m.GetAssign())
				}
				sw.fromStore(shard, m)
			}
		}
		w.until(func() bool { return prepared != 0 })
		r.visit()
		w.run(1200 * ms)
		r.owner().pause(2 * second)
		w.run(second)
		if len(assigns) != 1 || assigns[0].Prepared != prepared || len(assigns[0].Log.Records) < 3 {
			t.Errorf("after a standby through %d, the successor is sent %v", prepared, assigns)
		}
	}, "standbys used")
}

func TestAStandbyUsesNoKeysThatWereReplacedSince(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		prepared := false
		for _, sw := range w.workers {
			sw.shards.hello.Prepares = true
			sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
				prepared = prepared || m.GetPrepare().GetLog().GetRoom() == r.name
				sw.fromStore(shard, m)
			}
		}
		w.until(func() bool { return prepared })
		r.clients[0].reconnect()
		w.run(second)
		r.owner().pause(2 * second)
		w.run(4 * second)
	}, "standbys used")
}
