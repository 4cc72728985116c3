//go:build !race

package worker

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// drainScreens drains a worker with two rooms of three screens, over links of some bytes a second. It
// returns the longest that anybody in the rooms went without sound.
func drainScreens(rate int, tooThin bool) (w *world, gap time.Duration) {
	w = newWorld(1, slices.Repeat([]*logpb.Settings{index.DefaultSettings()}, 5)...)
	w.screens = true
	w.run(12 * second)
	old := w.workers[0]
	before := len(old.conns)
	if old.drain(); tooThin {
		old.injure("has a link that is too thin", 7*second)
	}
	for end := w.now + 7*second; w.now < end && w.broken == ""; w.run(ms) {
		for _, c := range old.conns[before:] {
			c.rate = rate
		}
		for _, c := range w.clients {
			gap = max(gap, w.now-c.played[0])
		}
	}
	return w, gap
}

func TestScreensThatTakeASecondToCopyInterruptNobody(t *testing.T) {
	t.Parallel()
	w, gap := drainScreens(4<<20, false)
	if gap >= 200*ms || w.seen["CAUSE_DRAINED"] < 2 || slices.ContainsFunc(w.rooms, func(r *simRoom) bool { return r.owner() == w.workers[0] }) {
		t.Errorf("a gap of %v, in %d drains", gap, w.seen["CAUSE_DRAINED"])
	}
	w.finish()
	w.verdict(t, "checks of P6")
}

func TestARoomThatItsLinkCannotCopyMovesAsInACrash(t *testing.T) {
	t.Parallel()
	w, _ := drainScreens(200<<10, true)
	w.run(10 * second)
	expect(t, "rooms left on the worker", w.workers[0].rooms(), 0)
	expect(t, "bytes left in its window", w.workers[0].precopies.inFlight, 0)
	w.finish()
	w.verdict(t, "checks of P6")
}

func TestTheFirstRelayOutlastsAPauseAfterASecondDrain(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *world, r *simRoom) {
		leave(20*second, r.clients[0])
		first := r.owner()
		for range 2 {
			r.owner().drain()
			w.run(second)
		}
		w.run(relaySilence + second)
		// Her uplink is silent, as a listener's is while nobody talks.
		first.firewalled = true
		w.run(second)
		first.firewalled = false
		w.run(second)
		w.require(w.now-r.clients[0].played[0] < 200*ms, "P6", "she hears nothing after the pause")
	}, "CAUSE_DRAINED")
}

func TestSomebodyWhoHasLeftKeepsNoRelayGoing(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *world, r *simRoom) {
		old := r.owner()
		old.drain()
		w.run(300 * ms)
		relay := old.owners[r.name][0].successor.stream
		for range 30 {
			relay.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Relay{Relay: &clusterpb.Relay{Datagrams: []*clusterpb.Datagram{{Participant: 99, Data: []byte{0x80}}}}}})
			w.run(100 * ms)
		}
		w.require(len(old.owners[r.name]) == 0, "expectation", "the old owner still relays")
	}, "CAUSE_DRAINED")
}

func TestAReplacedOwnerOutlastsAPauseInAnOutage(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *world, r *simRoom) {
		old := r.owner()
		o := old.owners[r.name][0]
		w.store.depose(8 * second)
		w.run(second)
		o.post(func() { o.enter(replaced) }) // Only the old owner heard of a drain's claim.
		for _, c := range w.clients {
			c.trouble(8 * second)
		}
		old.firewalled = true
		w.run(4 * second)
		old.firewalled = false
		w.run(second)
		w.require(w.now-r.clients[0].played[0] < 200*ms, "P7", "nobody is heard after the pause")
		old.kill()
	})
}

// The second claim names the successor that failed, and not the first owner.
func TestAnOwnerWhoseDrainFailedStopsThoughClientsStay(t *testing.T) {
	for name, besides := range map[string]func(old *simWorker){
		"with no other fault":       func(*simWorker) {},
		"as it loses the store":     func(old *simWorker) { old.w.after(20*ms, nil, func() { old.isolate(8 * second) }) },
		"though no worker can dial": func(old *simWorker) { old.hideFromWorkers(func() bool { return true }) },
	} {
		t.Run(name, func(t *testing.T) {
			schedule(t, index.DefaultSettings(), func(w *world, r *simRoom) {
				old := r.owner()
				leave(8*second, r.clients[:2]...)
				old.drain()
				r.at(claimCommitted, func() {
					r.owner().kill()
					besides(old)
				})
				w.run(2 * second)
				w.require(len(old.owners[r.name]) == 0, "expectation", "the old owner still forwards")
			}, "CAUSE_DRAINED", "CAUSE_FAILED")
		})
	}
}

// The successor never hears of its claim, and the guard against mass silence keeps it from being failed.
func TestAnOwnerGoesOnWhileItsSuccessorHasLostTheStore(t *testing.T) {
	for name, dead := range map[string]int{"the first": 0, "the second": 1} {
		t.Run(name, func(t *testing.T) {
			schedule(t, index.DefaultSettings(), func(w *world, r *simRoom) {
				old := r.owner()
				var claimed func()
				claimed = func() {
					if dead--; dead >= 0 {
						r.owner().kill()
						r.at(claimCommitted, claimed)
						return
					}
					r.isolateAllBut(old, 12*second)
				}
				r.at(claimCommitted, claimed)
				old.drain()
				r.mustHearFor(10 * second)
				w.require(r.running() == nil, "schedule", "the successor runs the room")
			}, "CAUSE_DRAINED")
		})
	}
}

// The gateways have the store, so for them this is no outage.
func TestSlotsRollWhileADrainsSuccessorHasLostTheStore(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		old := r.owner()
		r.at(claimCommitted, func() { r.isolateAllBut(old, 62*second) })
		old.drain()
		r.mustHearFor(60 * second)
		w.require(r.running() == nil, "schedule", "the successor runs the room")
		w.run(4 * second)
		w.require(r.running() != nil, "P6", "nobody runs the room once the cut has healed")
	}, "rolls", "CAUSE_DRAINED")
}

// isolateAllBut cuts the other workers off from the store, and those that start meanwhile too.
func (r *simRoom) isolateAllBut(spared *simWorker, length time.Duration) {
	for _, other := range r.w.workers {
		if other != spared {
			other.isolate(length)
		}
	}
	if length > 10*ms {
		r.w.after(ms, nil, func() { r.isolateAllBut(spared, length-ms) })
	}
}
