//go:build !race

package seeded

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/worker/owner"
)

func TestASuccessorThatNobodyCanReachSaysSo(t *testing.T) {
	alone(t, func(w *World, r *Room) {
		var successor *Worker
		r.at(claimCommitted, func() {
			successor = r.Owner()
			successor.firewalled = true
		})
		first := r.Owner()
		first.Drain()
		// The drain may wait for the worker that has just started to warm up.
		w.Until(func() bool { return successor != nil })
		r.flows(owner.ReachTimeout)
		expect(t, "it says so early", successor.lastBeat.Unreached, false)
		expect(t, "the old owner has exited", first.dead, false)
		r.trouble(w.Now + 10*second)
		w.Run(second)
		expect(t, "it says so", successor.lastBeat.Unreached, true)
		successor.Drain()
		w.Run(3 * second)
		r.flows(second)
		expect(t, "it is ready once the room has left", successor.Census.Reachable() == nil, false)
		expect(t, "the next owner says so", r.Owner().lastBeat.Unreached, false)
	})
}

func TestAStoppingWorkerWaitsOutAnOutageOnlyForCalls(t *testing.T) {
	t.Parallel()
	w := New(1, index.DefaultSettings())
	w.Run(4500 * ms)
	r := w.Rooms[0]
	w.Store.Depose(time.Hour)
	r.Owner().Drain()
	for _, c := range r.Clients {
		c.Disconnect(time.Hour)
	}
	r.flows(30 * second)
	for _, c := range r.Clients {
		c.vanish()
		c.trouble(time.Hour)
	}
	w.Run(13 * second)
	expect(t, "the worker has exited", r.Owner().dead, true)
	w.Verdict(t)
}

func TestOnlyThoseWithNeitherSignallingNorMediaCountAsAbsent(t *testing.T) {
	t.Parallel()
	w := New(1, nil)
	r := w.Rooms[0]
	w.Run(4 * second)
	r.Clients[1].vanish()
	leave(4*second, r.Clients[0])
	w.Run(3 * second)
	if r.running().Absent() != 1 {
		t.Errorf("%d count as absent", r.running().Absent())
	}
}
