//go:build !race

package worker

import (
	"testing"
	"time"
)

// No client of the simulation carries a proof, as no browser does.
func TestAnOwnerThatIsCutOffFromTheStoreHearsOfItsSuccessor(t *testing.T) {
	for name, c := range map[string]struct{ mute, within time.Duration }{
		"at once":                       {0, 1500 * ms},
		"when its links have come back": {3 * second, 6 * second},
	} {
		t.Run(name, func(t *testing.T) {
			schedule(t, shortBlocks, func(w *world, r *simRoom) {
				zombie := r.owner()
				leave(8*second, r.clients[:2]...)
				zombie.isolate(8 * second)
				for end := w.now + c.mute; w.now < end; w.run(ms / 4) {
					for _, link := range zombie.conns {
						link.Close()
					}
				}
				w.require(c.mute == 0 || len(zombie.owners[r.name]) == 1, "expectation", "the zombie was told over a broken link")
				w.run(c.within - c.mute)
				w.require(r.owner() != zombie && len(zombie.owners[r.name]) == 0, "expectation", "the zombie still runs the room")
			}, "CAUSE_FAILED")
		})
	}
}

func TestGatewaysThatAreCutOffWithAnOwnerLearnOfItsSuccessorFromIt(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		for _, g := range w.gateways {
			g.isolate(8 * second)
		}
		zombie := r.owner()
		zombie.isolate(8 * second)
		w.run(4 * second)
		w.require(len(zombie.owners[r.name]) == 0, "expectation", "the zombie still runs the room")
		for _, c := range r.clients {
			w.require(w.now-c.played[0] < 200*ms, "P7", "%s has heard nothing for %v", c.name, w.now-c.played[0])
		}
	}, "CAUSE_FAILED")
}

// hideFromWorkers fails other workers' dials while it is cut off from the store, so that no successor can stop it.
func (sw *simWorker) hideFromWorkers() {
	for _, other := range sw.w.workers {
		other.dialWorker = func(l *handoffLink) {
			if l.peer.Id == sw.self.Id && sw.shards.isolated {
				sw.w.after(0, &other.process, l.lost)
			} else {
				other.dial(l)
			}
		}
	}
}
