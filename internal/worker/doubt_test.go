//go:build !race

package worker

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// withoutAppends keeps a worker's entries from the store.
type withoutAppends struct{ store }

func (s withoutAppends) Send(shard int, m *clusterpb.ToStore) {
	if m.GetAppend() == nil {
		s.store.Send(shard, m)
	}
}

// handsOver drains the owner, and reports whether it handed the room over.
func handsOver(d *desk) bool {
	epoch := d.claim().Epoch
	d.move((*simWorker).drain)
	return uint64(room.Before(d.claim())) == epoch
}

// Its word for the first may have committed in a history that was lost, and a successor may have run on that.
func TestAnOwnerHandsOverWithoutItsWordForOneHistoryButNotForTwo(t *testing.T) {
	for _, c := range []struct {
		histories        int
		hearsLast, hands bool
	}{{1, true, true}, {1, false, true}, {2, true, false}, {2, false, false}} {
		d := newDesk()
		d.join(d.pass("ada"))
		d.owner().store = withoutAppends{d.owner().store}
		for i := range c.histories {
			if i == c.histories-1 && !c.hearsLast {
				d.owner().shards.onLeader = func(int) {}
			}
			d.w.store.history++
			d.w.store.depose(time.Second)
			d.w.run(2 * time.Second)
		}
		expect(t, fmt.Sprintf("with %+v it hands over", c), handsOver(d), c.hands)
	}
}
