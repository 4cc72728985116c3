//go:build !race

package worker

import "testing"

func TestASuccessorThatNobodyCanReachSaysSo(t *testing.T) {
	alone(t, func(w *world, r *simRoom) {
		var successor *simWorker
		r.at(claimCommitted, func() {
			successor = r.owner()
			successor.firewalled = true
		})
		first := r.owner()
		first.drain()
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
