//go:build !race

package seeded

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/worker/handoff"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// drainScreens drains a worker with two rooms of three screens, over links of some bytes a second. It
// returns the longest that anybody in the rooms went without sound.
func drainScreens(rate int, tooThin bool) (w *World, gap time.Duration) {
	w = New(1, slices.Repeat([]*logpb.Settings{index.DefaultSettings()}, 5)...)
	w.screens = true
	w.Run(12 * second)
	old := w.Workers[0]
	before := len(old.conns)
	old.Drain()
	if tooThin {
		old.injure("has a link that is too thin", 7*second)
	}
	for end := w.Now + 7*second; w.Now < end && w.broken == ""; w.Run(ms) {
		for _, c := range old.conns[before:] {
			c.rate = rate
		}
		for _, c := range w.clients {
			gap = max(gap, w.Now-c.played[0])
		}
	}
	return w, gap
}

func TestScreensThatTakeASecondToCopyInterruptNobody(t *testing.T) {
	t.Parallel()
	w, gap := drainScreens(4<<20, false)
	if gap >= 200*ms || w.Seen["CAUSE_DRAINED"] < 2 || slices.ContainsFunc(w.Rooms, func(r *Room) bool { return r.Owner() == w.Workers[0] }) {
		t.Errorf("a gap of %v, in %d drains", gap, w.Seen["CAUSE_DRAINED"])
	}
	w.Finish()
	w.Verdict(t, "checks of P6")
}

func TestARoomThatItsLinkCannotCopyMovesAsInACrash(t *testing.T) {
	t.Parallel()
	w, _ := drainScreens(200<<10, true)
	w.Run(10 * second)
	expect(t, "rooms left on the worker", w.Workers[0].Rooms(), 0)
	_, inFlight := w.Workers[0].Handoffs.Usage()
	expect(t, "bytes left in its window", inFlight, 0)
	w.Finish()
	w.Verdict(t, "checks of P6")
}

func TestTheFirstRelayOutlastsAPauseAfterASecondDrain(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *World, r *Room) {
		leave(20*second, r.Clients[0])
		first := r.Owner()
		for range 2 {
			r.Owner().Drain()
			w.Run(second)
		}
		w.Run(handoff.RelaySilence + second)
		// Her uplink is silent, as a listener's is while nobody talks.
		first.firewalled = true
		w.Run(second)
		first.firewalled = false
		w.Run(second)
		w.Require(w.Now-r.Clients[0].played[0] < 200*ms, "P6", "she hears nothing after the pause")
	}, "CAUSE_DRAINED")
}

func TestSomebodyWhoHasLeftKeepsNoRelayGoing(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *World, r *Room) {
		old := r.Owner()
		old.Drain()
		w.Until(func() bool { return old.Owners(r.name)[0].Phase() == owner.Relaying })
		relay := old.Owners(r.name)[0].Status().ToSuccessor
		for range 30 {
			relay.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Relay{Relay: &clusterpb.Relay{Datagrams: []*clusterpb.Datagram{{Participant: 99, Data: []byte{0x80}}}}}})
			w.Run(100 * ms)
		}
		w.Require(len(old.Owners(r.name)) == 0, "expectation", "the old owner still relays")
	}, "CAUSE_DRAINED")
}

func TestAReplacedOwnerOutlastsAPauseInAnOutage(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *World, r *Room) {
		old := r.Owner()
		o := old.Owners(r.name)[0]
		w.Store.Depose(8 * second)
		w.Run(second)
		o.Enter(owner.Replaced) // Only the old owner heard of a drain's claim.
		for _, c := range w.clients {
			c.trouble(8 * second)
		}
		old.firewalled = true
		w.Run(4 * second)
		old.firewalled = false
		w.Run(second)
		w.Require(w.Now-r.Clients[0].played[0] < 200*ms, "P7", "nobody is heard after the pause")
		old.Kill()
	})
}

// The second claim names the successor that failed, and not the first owner.
func TestAnOwnerWhoseDrainFailedStopsThoughClientsStay(t *testing.T) {
	for name, besides := range map[string]func(old *Worker){
		"with no other fault":       func(*Worker) {},
		"as it loses the store":     func(old *Worker) { old.w.after(20*ms, nil, func() { old.Isolate(8 * second) }) },
		"though no worker can dial": func(old *Worker) { old.hideFromWorkers(func() bool { return true }) },
	} {
		t.Run(name, func(t *testing.T) {
			schedule(t, index.DefaultSettings(), func(w *World, r *Room) {
				old := r.Owner()
				leave(8*second, r.Clients[:2]...)
				old.Drain()
				r.at(claimCommitted, func() {
					r.Owner().Kill()
					besides(old)
				})
				w.Run(2 * second)
				w.Require(len(old.Owners(r.name)) == 0, "expectation", "the old owner still forwards")
			}, "CAUSE_DRAINED", "CAUSE_FAILED")
		})
	}
}

// The successor never hears of its claim, and the guard against mass silence keeps it from being failed.
func TestAnOwnerGoesOnWhileItsSuccessorHasLostTheStore(t *testing.T) {
	for name, dead := range map[string]int{"the first": 0, "the second": 1} {
		t.Run(name, func(t *testing.T) {
			schedule(t, index.DefaultSettings(), func(w *World, r *Room) {
				old := r.Owner()
				var claimed func()
				claimed = func() {
					dead--
					if dead >= 0 {
						r.Owner().Kill()
						r.at(claimCommitted, claimed)
						return
					}
					r.isolateAllBut(old, 12*second)
				}
				r.at(claimCommitted, claimed)
				old.Drain()
				r.mustHearFor(10 * second)
				w.Require(r.running() == nil, "schedule", "the successor runs the room")
			}, "CAUSE_DRAINED")
		})
	}
}

// The gateways have the store, so for them this is no outage.
func TestSlotsChangeSSRCWhileADrainsSuccessorHasLostTheStore(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		old := r.Owner()
		r.at(claimCommitted, func() { r.isolateAllBut(old, 62*second) })
		old.Drain()
		r.mustHearFor(60 * second)
		w.Require(r.running() == nil, "schedule", "the successor runs the room")
		w.Run(4 * second)
		w.Require(r.running() != nil, "P6", "nobody runs the room once the cut has healed")
	}, "rolls", "CAUSE_DRAINED")
}

// isolateAllBut cuts the other workers off from the store, and those that start meanwhile too.
func (r *Room) isolateAllBut(spared *Worker, length time.Duration) {
	for _, other := range r.w.Workers {
		if other != spared {
			other.Isolate(length)
		}
	}
	if length > 10*ms {
		r.w.after(ms, nil, func() { r.isolateAllBut(spared, length-ms) })
	}
}

// A successor tells replays by when a stream's timestamps were due, so a wrong time in the log would cost the publisher its transport.
func TestAStreamThatBeginsJustBeforeADrainIsLoggedWithItsTime(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *World, r *Room) {
		for range 4 {
			r.at(keysCommitted, func() { w.after(100*ms, nil, func() { r.Owner().Stopping.Store(true) }) })
			r.Clients[0].reconnect()
			w.Run(second)
			w.addWorker()
			w.Run(3 * second)
		}
		for _, record := range r.records {
			entry := &logpb.Entry{}
			mustUnmarshal(record.Entry, entry)
			for _, progress := range entry.GetCheckpoint().GetProgress() {
				undated := slices.ContainsFunc(progress.Inbound, func(in *logpb.Inbound) bool { return in.TimeUs == 0 })
				w.Require(!undated, "P6", "a stream of participant %d is logged without a time", progress.Participant)
			}
		}
	}, "CAUSE_DRAINED")
}
