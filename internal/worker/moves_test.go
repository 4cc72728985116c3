//go:build !race

package worker

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
)

// requireQuickMove drains a room of ten behind gateways that take up to cost for each event.
// The new owner must have answered everybody's check within 200 ms of the cut.
func requireQuickMove(t *testing.T, cost time.Duration) {
	w := newWorld(1, nil)
	r := w.rooms[0]
	for w.run(second); len(r.clients) < 10; {
		r.visit()
	}
	w.run(2 * second)
	for _, g := range w.gateways {
		g.cost = cost
	}
	var cut time.Duration
	r.at(ownerCut, func() { cut = w.now })
	old := r.clients[0].transport.target
	r.owner().drain()
	w.until(func() bool {
		return !slices.ContainsFunc(r.clients, func(c *simClient) bool { return c.transport.target == old })
	})
	if w.broken != "" || w.seen["CAUSE_DRAINED"] != 1 {
		t.Fatalf("%d drains: %s", w.seen["CAUSE_DRAINED"], w.broken)
	}
	if took := w.now - cut; took >= 200*ms {
		t.Errorf("the move took %v", took)
	}
}

func TestEverybodyReachesTheNewOwnerSoonAfterADrainsCut(t *testing.T) {
	t.Parallel()
	requireQuickMove(t, 0)
}

// Clients hear of the new route only after the cut, so the gateways' queues are part of the wait.
func TestEverybodyBehindBusyGatewaysReachesTheNewOwnerAsSoon(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the move took")
	requireQuickMove(t, 50*ms)
}
