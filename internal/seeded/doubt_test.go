//go:build !race

package seeded

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// withoutAppends keeps a worker's entries from the store.
type withoutAppends struct{ owner.Store }

func (s withoutAppends) Send(shard int, m *clusterpb.ToStore) {
	if m.GetAppend() == nil {
		s.Store.Send(shard, m)
	}
}

// handsOver drains the owner, and reports whether it handed the room over.
func handsOver(d *desk) bool {
	epoch := d.claim().Epoch
	d.move((*Worker).Drain)
	return uint64(epochs.Before(d.claim())) == epoch
}

// Its word for the first may have committed in a lineage that was lost, and a successor may have run on that.
func TestAnOwnerHandsOverWithoutItsWordForOneLineageButNotForTwo(t *testing.T) {
	for _, c := range []struct {
		lineages         int
		hearsLast, hands bool
	}{{1, true, true}, {1, false, true}, {2, true, false}, {2, false, false}} {
		d := newDesk()
		d.join(d.admission("ada"))
		d.owner().Store = withoutAppends{d.owner().Store}
		for i := range c.lineages {
			if i == c.lineages-1 && !c.hearsLast {
				d.owner().shards.onLeader = func(int) {}
			}
			d.w.Store.lineage++
			d.w.Store.Depose(time.Second)
			d.w.Run(2 * time.Second)
		}
		expect(t, fmt.Sprintf("with %+v it hands over", c), handsOver(d), c.hands)
	}
}
