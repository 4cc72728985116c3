//go:build !race

package seeded

import (
	"encoding/hex"
	"net/netip"
	"strconv"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/worker/handoff"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// No client of the simulation carries a proof by itself.
func TestAnOwnerThatIsCutOffFromTheStoreHearsOfItsSuccessor(t *testing.T) {
	for name, c := range map[string]struct{ mute, within time.Duration }{
		"at once":                       {0, 1500 * ms},
		"when its links have come back": {3 * second, 6 * second},
	} {
		t.Run(name, func(t *testing.T) {
			schedule(t, ShortBlocks, func(w *World, r *Room) {
				zombie := r.Owner()
				leave(8*second, r.Clients[:2]...)
				zombie.Isolate(8 * second)
				for end := w.Now + c.mute; w.Now < end; w.Run(ms / 4) {
					for _, link := range zombie.conns {
						link.Close()
					}
				}
				w.Require(c.mute == 0 || len(zombie.Owners(r.name)) == 1, "expectation", "the zombie was told over a broken link")
				w.Run(c.within - c.mute)
				w.Require(r.Owner() != zombie && len(zombie.Owners(r.name)) == 0, "expectation", "the zombie still runs the room")
			}, "CAUSE_FAILED")
		})
	}
}

func TestGatewaysThatAreCutOffWithAnOwnerLearnOfItsSuccessorFromIt(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		for _, g := range w.Gateways {
			g.Isolate(8 * second)
		}
		zombie := r.Owner()
		zombie.Isolate(8 * second)
		w.Run(4 * second)
		w.Require(len(zombie.Owners(r.name)) == 0, "expectation", "the zombie still runs the room")
		for _, c := range r.Clients {
			w.Require(w.Now-c.played[0] < 200*ms, "P7", "%s has heard nothing for %v", c.name, w.Now-c.played[0])
		}
	}, "CAUSE_FAILED")
}

func TestGatewaysThatAreCutOffLearnOfASuccessorFromTheOwnerThatTheStoreRevoked(t *testing.T) {
	for name, away := range map[string]time.Duration{"at once": 0, "when their clients return": 2500 * ms} {
		t.Run(name, func(t *testing.T) {
			schedule(t, index.DefaultSettings(), func(w *World, r *Room) {
				for _, g := range w.Gateways {
					g.Isolate(16 * second)
				}
				w.Run(4 * second)
				stalled := r.Owner()
				stalled.hideFromWorkers(func() bool { return true })
				if away > 0 {
					leave(away, r.Clients...)
				}
				stalled.Pause(1200 * ms)
				w.Run(7 * second)
				w.Require(r.Owner() != stalled, "expectation", "the room has not moved")
				r.mustHearFor(second / 2)
			}, "CAUSE_FAILED")
		})
	}
}

func TestAnOwnerGoesOnUntilAGatewayReachesItsSuccessor(t *testing.T) {
	for name, gatewaysCutOff := range map[string]bool{"gateways have the store": false, "they are cut off too": true} {
		t.Run(name, func(t *testing.T) {
			schedule(t, index.DefaultSettings(), func(w *World, r *Room) {
				zombie := r.Owner()
				w.Rooms[1].trouble(w.Now + 16*second)
				for _, g := range w.Gateways {
					g.only = zombie
					if gatewaysCutOff {
						g.Isolate(16 * second)
					}
				}
				zombie.Isolate(16 * second)
				r.mustHearFor(10 * second)
				for _, g := range w.Gateways {
					g.only = nil
				}
				w.Run(handoff.MaxEvictionWait + second)
				w.Require(len(zombie.Owners(r.name)) == 0, "expectation", "the zombie still runs the room")
				r.mustHearFor(second / 2)
			}, "CAUSE_FAILED")
		})
	}
}

func TestAnOwnerHearsFromALaterOneIfItsSuccessorDies(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		zombie := r.Owner()
		leave(8*second, r.Clients[:2]...)
		r.at(successorRuns, func() { r.Owner().Kill() })
		zombie.Isolate(8 * second)
		w.Run(4 * second)
		w.Require(len(zombie.Owners(r.name)) == 0, "expectation", "the zombie still runs the room")
	}, "CAUSE_FAILED")
}

func TestAGatewayTellsAnOwnerThatNoWorkerCanReach(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		zombie := r.Owner()
		zombie.hideFromWorkers(func() bool { return true })
		for _, sw := range w.Workers {
			sw.Handoffs.ViaGateway = sw.askGateway
		}
		leave(8*second, r.Clients[:2]...)
		zombie.Isolate(8 * second)
		w.Run(2500 * ms)
		w.Require(r.Owner() != zombie && len(zombie.Owners(r.name)) == 0, "expectation", "the zombie still runs the room")
	}, "CAUSE_FAILED")
}

// Nobody has signalling, so no gateway comes to the third owner.
func TestAnOwnerIsStoppedForWhatADeadSuccessorDecided(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *World, r *Room) {
		zombie, hidden := r.Owner(), true
		zombie.hideFromWorkers(func() bool { return hidden })
		leave(12*second, r.Clients[:2]...)
		zombie.Isolate(12 * second)
		w.Run(4 * second) // The third client has moved, and makes changes.
		leave(8*second, r.Clients[2])
		w.Run(100 * ms)
		r.Owner().Kill()
		hidden = false
		w.Run(2 * second)
		w.Require(len(zombie.Owners(r.name)) == 0, "expectation", "the zombie still runs the room")
	}, "CAUSE_FAILED")
}

func TestAnOwnerThatNoServerCanReachStopsAtAPagesCheck(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		zombie, page := r.Owner(), r.Clients[2].transport
		old := page.route
		leave(8*second, r.Clients[:2]...)
		w.heals, zombie.far = w.Now+8*second, true
		zombie.Isolate(8 * second)
		w.Run(5 * second)
		runsAfter := func(proof []byte) bool {
			username := stun.NewUsername(old.IceUfrag + hex.EncodeToString(proof) + ":page")
			check := stun.MustBuild(stun.BindingRequest, stun.TransactionID, username, stun.NewShortTermIntegrity(old.IcePassword))
			page.send(netip.MustParseAddrPort(old.Addresses[0]), check.Raw)
			w.Run(200 * ms)
			return len(zombie.Owners(r.name)) > 0
		}
		w.Require(runsAfter(make([]byte, len(page.route.Succession))), "P7", "a forged proof stops the owner")
		w.Require(!runsAfter(page.route.Succession), "expectation", "the zombie still runs the room")
	}, "CAUSE_FAILED")
}

// With no client that brings it a proof, such an owner is sent just what it would be in an outage of the store, which its media must outlast.
func TestAnOwnerThatNoServerCanReachStops(t *testing.T) {
	knownbug.Expect(t, "the zombie still runs the room")
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		zombie := r.Owner()
		leave(8*second, r.Clients[:2]...)
		w.heals, zombie.far = w.Now+8*second, true
		zombie.Isolate(8 * second)
		w.Run(6 * second)
		w.Require(len(zombie.Owners(r.name)) == 0, "expectation", "the zombie still runs the room")
	}, "CAUSE_FAILED")
}

// mustHearFor runs on, and excuses no gap in the room's sound.
func (r *Room) mustHearFor(length time.Duration) {
	w := r.w
	for end := w.Now + length; w.Now < end && w.broken == ""; w.Run(20 * ms) {
		r.trouble(w.Now) // Changes may wait.
		for _, c := range r.Clients {
			w.Require(w.Now-c.played[0] < longestGap, "P7", "%s has heard nothing for %v", c.name, w.Now-c.played[0])
		}
	}
}

// hideFromWorkers fails other workers' dials, and what they ask of gateways, while something holds, so that no successor can stop it.
func (sw *Worker) hideFromWorkers(while func() bool) {
	for _, other := range sw.w.Workers {
		other.Handoffs.ViaGateway = func(m *clusterpb.Evictions) {
			if m.Of.Id != sw.self.Id || !while() {
				other.askGateway(m)
			}
		}
		other.Handoffs.Dial = func(l *handoff.Link) {
			if l.Peer.Id == sw.self.Id && while() {
				sw.w.after(0, &other.process, l.Lost)
			} else {
				other.dial(l)
			}
		}
	}
}

func TestRoomsThatComeOneByOneShareTheirDialsOfAFailedWorker(t *testing.T) {
	w := New(1)
	sw, dials := w.Workers[0], 0
	sw.Handoffs.Dial, sw.Handoffs.ViaGateway = func(l *handoff.Link) { dials++; w.after(0, &sw.process, l.Lost) }, func(*clusterpb.Evictions) {}
	for i := range 200 {
		claim := &logpb.Claim{Epoch: 2, Cause: logpb.Claim_CAUSE_FAILED, Previous: w.Workers[1].self, PreviousEpoch: 1}
		sw.Handoffs.Evict(&clusterpb.HandoffRequest{Room: strconv.Itoa(i), Claim: claim})
		w.Run(25 * ms)
	}
	if dials == 0 || dials > 20 {
		t.Errorf("%d dials in 5 s", dials)
	}
}
