// A run is one goroutine, so the race detector would only make it slow.
//go:build !race

package seeded

import (
	"fmt"
	"testing"

	"github.com/lanternwork/lantern/internal/gateway/directory"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// openRooms has the store make rooms that nobody joins.
func (w *World) openRooms(prefix string, count int) {
	for i := range count {
		locate := &clusterpb.Locate{Room: fmt.Sprint(prefix, i), Create: true}
		w.Gateways[0].shards.Send(0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: locate}})
	}
}

func (w *World) requireDirectoriesAgree() {
	for _, g := range w.Gateways {
		for stored := range w.Store.table.Rooms() {
			want := directory.Owner{Epoch: stored.Claim.GetEpoch(), Worker: stored.Claim.GetOwner().GetId()}
			got := g.directory.Owner(stored.Name)
			w.Require(got == want, "P6", "%s has %v for %s, and the store %v", g.shards.hello.Gateway, got, stored.Name, want)
		}
	}
}

// entriesDuring counts the rooms and workers that all gateways are sent for what a script does.
func (w *World) entriesDuring(script func()) int {
	before := w.Seen[entriesSent]
	script()
	w.Run(second)
	w.requireDirectoriesAgree()
	return w.Seen[entriesSent] - before
}

func TestAChangeOfLeaderSendsGatewaysOnlyWhatTheyMissed(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		const rooms = 200
		for range 6 {
			w.addGateway()
		}
		gateways := len(w.Gateways)
		w.entriesDuring(func() { w.openRooms("idle", rooms) })
		w.Require(w.Store.table.Len() > rooms, "schedule", "the store has only %d rooms", w.Store.table.Len())

		sent := w.entriesDuring(func() {
			for range 5 {
				w.Store.Depose(150 * ms)
				w.Run(400 * ms)
			}
		})
		w.Require(sent == 0, "P6", "five idle changes of leader send %d entries", sent)

		sent = w.entriesDuring(func() {
			w.Gateways[1].Isolate(second)
			w.openRooms("missed", 10)
			w.Run(200 * ms)
			w.Store.Depose(150 * ms)
			w.Run(second)
		})
		w.Require(sent == 10*gateways, "P6", "ten new rooms across a change of leader send %d entries to %d gateways", sent, gateways)

		// The worker's rooms are news, and so are its going and its replacement.
		owner, news := r.Owner(), 2
		for stored := range w.Store.table.Rooms() {
			if stored.Claim.GetOwner().GetId() == owner.self.Id {
				news++
			}
		}
		sent = w.entriesDuring(func() {
			w.Store.Depose(150 * ms)
			owner.Kill()
			w.Run(second)
		})
		w.Require(sent <= news*gateways, "P6", "a worker that dies with the leader sends %d entries, for %d changes and %d gateways", sent, news, gateways)

		// A new gateway's copy is cut short by a change of leader, and starts again.
		w.entriesDuring(func() {
			w.addGateway()
			w.Until(func() bool { return w.Gateways[gateways].directory.Era() != 0 })
			w.Store.Depose(150 * ms)
		})
	}, "CAUSE_FAILED")
}
