//go:build !race

package seeded

import (
	"testing"

	"github.com/lanternwork/lantern/internal/media/index"
)

// reportSeldom has a listener with no signalling report every 5 s or so, for 53 s. She must stay in her room.
// Each report arrives in the middle of a cycle of 440 ms, and beginCycle runs for each worker at the start of every cycle.
func reportSeldom(t *testing.T, beginCycle func(*Worker)) {
	const cycles, cyclesBetweenReports = 120, 11
	w := New(1, index.DefaultSettings())
	w.Run(4500 * ms)
	r := w.Rooms[0]
	listener, epoch := r.Clients[0], r.Claim.Epoch
	id := listener.id
	leave(away, listener)
	for _, g := range w.Gateways {
		g.Isolate(away)
	}
	for _, each := range w.Rooms {
		each.trouble(w.Now + away)
	}
	listener.transport.silent = true
	for cycle := range cycles {
		for _, worker := range w.Workers {
			beginCycle(worker)
		}
		w.Run(100 * ms)
		if cycle%cyclesBetweenReports == 0 {
			listener.transport.silent, listener.transport.reported = false, 0
		}
		w.Run(100 * ms)
		listener.transport.silent = true
		w.Run(240 * ms)
	}
	w.Verdict(t)
	switch {
	case t.Failed():
	case r.Claim.Epoch != epoch:
		t.Error("the room has moved")
	case r.running().State().Member(id) == nil:
		t.Error("she is gone, though she kept reporting")
	}
}

func TestSeldomReportsKeepAListenerInHerRoom(t *testing.T) {
	reportSeldom(t, func(*Worker) {})
}

// Bug 4103. A worker empties its socket after each stall, and that time must not count against her.
func TestAStarvedWorkerTimesOutNobodyWhoseReportsItDiscards(t *testing.T) {
	reportSeldom(t, func(worker *Worker) { worker.Pause(400 * ms) })
}
