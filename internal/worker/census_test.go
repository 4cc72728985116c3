//go:build !race

package worker

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
)

func TestASuccessorThatNobodyCanReachSaysSo(t *testing.T) {
	alone(t, func(w *world, r *simRoom) {
		var successor *simWorker
		r.at(claimCommitted, func() {
			successor = r.owner()
			successor.firewalled = true
		})
		first := r.owner()
		first.drain()
		// The drain may wait for the worker that has just started to warm up.
		w.until(func() bool { return successor != nil })
		r.flows(reachPatience)
		expect(t, "it says so early", successor.lastBeat.Unreached, false)
		expect(t, "the old owner has exited", first.dead, false)
		r.trouble(w.now + 10*second)
		w.run(second)
		expect(t, "it says so", successor.lastBeat.Unreached, true)
		successor.drain()
		w.run(3 * second)
		r.flows(second)
		expect(t, "it is ready once the room has left", successor.census.reachable() == nil, false)
		expect(t, "the next owner says so", r.owner().lastBeat.Unreached, false)
	})
}

func TestAStoppingWorkerWaitsOutAnOutageOnlyForCalls(t *testing.T) {
	t.Parallel()
	w := newWorld(1, index.DefaultSettings())
	w.run(4500 * ms)
	r := w.rooms[0]
	w.store.depose(time.Hour)
	r.owner().drain()
	for _, c := range r.clients {
		c.disconnect(time.Hour)
	}
	r.flows(30 * second)
	for _, c := range r.clients {
		c.vanish()
		c.trouble(time.Hour)
	}
	w.run(13 * second)
	expect(t, "the worker has exited", r.owner().dead, true)
	w.verdict(t)
}
