// A run is one goroutine, so the race detector would only make it slow.
//go:build !race

package worker

import (
	"fmt"
	"testing"

	"github.com/lanternwork/lantern/internal/gateway/directory"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// openRooms has the store make rooms that nobody joins.
func (w *world) openRooms(prefix string, count int) {
	for i := range count {
		locate := &clusterpb.Locate{Room: fmt.Sprint(prefix, i), Create: true}
		w.gateways[0].shards.Send(0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: locate}})
	}
}

func (w *world) requireDirectoriesAgree() {
	for _, g := range w.gateways {
		for stored := range w.store.table.Rooms() {
			want := directory.Owner{Epoch: stored.Claim.GetEpoch(), Worker: stored.Claim.GetOwner().GetId()}
			got := g.directory.Owner(stored.Name)
			w.require(got == want, "P6", "%s has %v for %s, and the store %v", g.shards.hello.Gateway, got, stored.Name, want)
		}
	}
}

// entriesDuring counts the rooms and workers that all gateways are sent for what a script does.
func (w *world) entriesDuring(script func()) int {
	before := w.seen[entriesSent]
	script()
	w.run(second)
	w.requireDirectoriesAgree()
	return w.seen[entriesSent] - before
}

func TestAChangeOfLeaderSendsGatewaysOnlyWhatTheyMissed(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		const rooms = 200
		for range 6 {
			w.addGateway()
		}
		gateways := len(w.gateways)
		w.entriesDuring(func() { w.openRooms("idle", rooms) })
		w.require(w.store.table.Len() > rooms, "schedule", "the store has only %d rooms", w.store.table.Len())

		sent := w.entriesDuring(func() {
			for range 5 {
				w.store.depose(150 * ms)
				w.run(400 * ms)
			}
		})
		w.require(sent == 0, "P6", "five idle changes of leader send %d entries", sent)

		sent = w.entriesDuring(func() {
			w.gateways[1].isolate(second)
			w.openRooms("missed", 10)
			w.run(200 * ms)
			w.store.depose(150 * ms)
			w.run(second)
		})
		w.require(sent == 10*gateways, "P6", "ten new rooms across a change of leader send %d entries to %d gateways", sent, gateways)

		// The worker's rooms are news, and so are its going and its replacement.
		owner, news := r.owner(), 2
		for stored := range w.store.table.Rooms() {
			if stored.Claim.GetOwner().GetId() == owner.self.Id {
				news++
			}
		}
		sent = w.entriesDuring(func() {
			w.store.depose(150 * ms)
			owner.kill()
			w.run(second)
		})
		w.require(sent <= news*gateways, "P6", "a worker that dies with the leader sends %d entries, for %d changes and %d gateways", sent, news, gateways)

		// A new gateway's copy is cut short by a change of leader, and starts again.
		w.entriesDuring(func() {
			w.addGateway()
			w.until(func() bool { return w.gateways[gateways].directory.Era() != 0 })
			w.store.depose(150 * ms)
		})
	}, "CAUSE_FAILED")
}
