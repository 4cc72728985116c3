//go:build !race

package seeded

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// idleLockedRoom leaves a saved room with a log and no meeting, and returns its worker.
func (d *desk) idleLockedRoom() *Worker {
	d.makeLocked()
	d.command(&clusterpb.Command{Change: changeOf(`end {}`)})
	d.w.Run(2 * time.Second)
	return d.owner()
}

func TestAWorkerThatIsStoppedInAnOutageHandsItsIdleRoomsBackFirst(t *testing.T) {
	atDesk(t, func(d *desk) {
		s, worker := d.w.Store, d.idleLockedRoom()
		s.Depose(20 * time.Second)
		s.restore = func() { s.batches, s.lineage = nil, s.lineage+1 }
		d.w.Run(time.Second)
		worker.Drain()
		d.w.Run(30 * time.Second)
		_, saved := s.table.Saved(d.room)
		expect(t, "the room is saved", saved, true)
		expect(t, "the worker has exited", worker.dead, true)
	})
}

func TestAWorkerThatIsStoppedTogetherWithTheStoreExits(t *testing.T) {
	atDesk(t, func(d *desk) {
		worker := d.idleLockedRoom()
		d.w.Store.Depose(20 * time.Second)
		worker.Drain()
		d.w.Run(13 * time.Second)
		expect(t, "the worker has exited", worker.dead, true)
		d.w.Run(10 * time.Second)
	})
}
