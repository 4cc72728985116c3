//go:build !race

package seeded

import (
	"testing"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// A wrongly suspected owner goes on committing after its rooms have been sent ahead, and then does fail.
func TestAStandbyTakesOverWithWhatItsSuspectWroteSince(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		var assigns []*clusterpb.Assign
		var prepared uint64
		for _, sw := range w.Workers {
			sw.shards.hello.Prepares = true
			sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
				if log := m.GetPrepare().GetLog(); log.GetRoom() == r.name {
					prepared = log.First + uint64(len(log.Records)) - 1
				} else if m.GetAssign().GetLog().GetRoom() == r.name {
					assigns = append(assigns, m.GetAssign())
				}
				sw.FromStore(shard, m)
			}
		}
		w.Until(func() bool { return prepared != 0 })
		r.Visit()
		w.Run(1200 * ms)
		r.Owner().Pause(2 * second)
		w.Run(second)
		if len(assigns) != 1 || assigns[0].Prepared != prepared || len(assigns[0].Log.Records) < 3 {
			t.Errorf("after a standby through %d, the successor is sent %v", prepared, assigns)
		}
	}, "standbys used")
}

func TestAStandbyUsesNoKeysThatWereReplacedSince(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		prepared := false
		for _, sw := range w.Workers {
			sw.shards.hello.Prepares = true
			sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
				prepared = prepared || m.GetPrepare().GetLog().GetRoom() == r.name
				sw.FromStore(shard, m)
			}
		}
		w.Until(func() bool { return prepared })
		r.Clients[0].reconnect()
		w.Run(second)
		r.Owner().Pause(2 * second)
		w.Run(4 * second)
	}, "standbys used")
}
