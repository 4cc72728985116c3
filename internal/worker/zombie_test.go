//go:build !race

package worker

import (
	"strconv"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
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

func TestAnOwnerGoesOnUntilAGatewayReachesItsSuccessor(t *testing.T) {
	for name, gatewaysCutOff := range map[string]bool{"gateways have the store": false, "they are cut off too": true} {
		t.Run(name, func(t *testing.T) {
			schedule(t, index.DefaultSettings(), func(w *world, r *simRoom) {
				zombie := r.owner()
				w.rooms[1].trouble(w.now + 16*second)
				for _, g := range w.gateways {
					if g.only = zombie; gatewaysCutOff {
						g.isolate(16 * second)
					}
				}
				zombie.isolate(16 * second)
				r.mustHearFor(10 * second)
				for _, g := range w.gateways {
					g.only = nil
				}
				w.run(maxEvictionWait + second)
				w.require(len(zombie.owners[r.name]) == 0, "expectation", "the zombie still runs the room")
				r.mustHearFor(second / 2)
			}, "CAUSE_FAILED")
		})
	}
}

func TestAnOwnerHearsFromALaterOneIfItsSuccessorDies(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		zombie := r.owner()
		leave(8*second, r.clients[:2]...)
		r.at(successorRuns, func() { r.owner().kill() })
		zombie.isolate(8 * second)
		w.run(4 * second)
		w.require(len(zombie.owners[r.name]) == 0, "expectation", "the zombie still runs the room")
	}, "CAUSE_FAILED")
}

func TestAGatewayTellsAnOwnerThatNoWorkerCanReach(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		zombie := r.owner()
		zombie.hideFromWorkers(func() bool { return true })
		for _, sw := range w.workers {
			sw.viaGateway = sw.askGateway
		}
		leave(8*second, r.clients[:2]...)
		zombie.isolate(8 * second)
		w.run(2500 * ms)
		w.require(r.owner() != zombie && len(zombie.owners[r.name]) == 0, "expectation", "the zombie still runs the room")
	}, "CAUSE_FAILED")
}

// Nobody has signalling, so no gateway comes to the third owner.
func TestAnOwnerIsStoppedForWhatADeadSuccessorDecided(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *world, r *simRoom) {
		zombie, hidden := r.owner(), true
		zombie.hideFromWorkers(func() bool { return hidden })
		leave(12*second, r.clients[:2]...)
		zombie.isolate(12 * second)
		w.run(4 * second) // The third client has moved, and makes changes.
		leave(8*second, r.clients[2])
		w.run(100 * ms)
		r.owner().kill()
		hidden = false
		w.run(2 * second)
		w.require(len(zombie.owners[r.name]) == 0, "expectation", "the zombie still runs the room")
	}, "CAUSE_FAILED")
}

// Such an owner is sent just what it would be in an outage of the store, which its media must outlast.
func TestAnOwnerThatNoServerCanReachStops(t *testing.T) {
	knownbug.Expect(t, "the zombie still runs the room")
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		zombie := r.owner()
		leave(8*second, r.clients[:2]...)
		w.heals, zombie.far = w.now+8*second, true
		zombie.isolate(8 * second)
		w.run(6 * second)
		w.require(len(zombie.owners[r.name]) == 0, "expectation", "the zombie still runs the room")
	}, "CAUSE_FAILED")
}

// mustHearFor runs on, and excuses no gap in the room's sound.
func (r *simRoom) mustHearFor(length time.Duration) {
	w := r.w
	for end := w.now + length; w.now < end && w.broken == ""; w.run(20 * ms) {
		r.trouble(w.now) // Changes may wait.
		for _, c := range r.clients {
			w.require(w.now-c.played[0] < longestGap, "P7", "%s has heard nothing for %v", c.name, w.now-c.played[0])
		}
	}
}

// hideFromWorkers fails other workers' dials, and what they ask of gateways, while something holds, so that no successor can stop it.
func (sw *simWorker) hideFromWorkers(while func() bool) {
	for _, other := range sw.w.workers {
		other.viaGateway = func(m *clusterpb.Evictions) {
			if m.Of.Id != sw.self.Id || !while() {
				other.askGateway(m)
			}
		}
		other.dialWorker = func(l *handoffLink) {
			if l.peer.Id == sw.self.Id && while() {
				sw.w.after(0, &other.process, l.lost)
			} else {
				other.dial(l)
			}
		}
	}
}

func TestRoomsThatComeOneByOneShareTheirDialsOfAFailedWorker(t *testing.T) {
	w := newWorld(1)
	sw, dials := w.workers[0], 0
	sw.dialWorker, sw.viaGateway = func(l *handoffLink) { dials++; w.after(0, &sw.process, l.lost) }, func(*clusterpb.Evictions) {}
	for i := range 200 {
		claim := &logpb.Claim{Epoch: 2, Cause: logpb.Claim_CAUSE_FAILED, Previous: w.workers[1].self, PreviousEpoch: 1}
		sw.evictions.add(&clusterpb.HandoffRequest{Room: strconv.Itoa(i), Claim: claim})
		w.run(25 * ms)
	}
	if dials == 0 || dials > 20 {
		t.Errorf("%d dials in 5 s", dials)
	}
}
