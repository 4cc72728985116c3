//go:build !race

package seeded

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/plane"
)

// stallUnfailed pauses a worker while the store has no leader to fail it, as when their whole machine stands still.
// It requires that a listener who sends nothing meanwhile hears her room again soon after both are back.
func stallUnfailed(w *World, stalled *Worker, listener *Client, length time.Duration) {
	listener.transport.silent = true
	listener.room.trouble(w.Now + length + second)
	w.Store.Depose(length + 50*ms)
	stalled.Pause(length)
	w.Run(length + 250*ms)
	w.Require(w.Now-listener.played[0] < 100*ms, "P6", "%s has heard nothing for %v", listener.name, w.Now-listener.played[0])
	listener.transport.silent = false
}

func TestAWorkerThatStalledAndKeptItsRoomSendsToASilentListener(t *testing.T) {
	alone(t, func(w *World, r *Room) {
		epoch := r.Claim.Epoch
		stallUnfailed(w, r.Owner(), r.Clients[0], plane.StallTimeout+50*ms)
		w.Require(r.Claim.Epoch == epoch, "P6", "the room has moved")
	})
}

// The old owner answers her checks meanwhile, so she has backed off, and reports ever more seldom.
func TestASuccessorThatStalledAloneWaitsForNoReport(t *testing.T) {
	alone(t, func(w *World, r *Room) {
		leave(20*second, r.Clients...)
		r.Owner().Drain()
		r.flows(2 * second)
		stallUnfailed(w, r.Owner(), r.Clients[0], 1200*ms)
		w.Run(18 * second)
	})
}
