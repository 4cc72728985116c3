//go:build !race

package seeded

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
)

// requireQuickMove drains a room of ten behind gateways that take up to cost for each event.
// The new owner must have answered everybody's check within 200 ms of the cut.
func requireQuickMove(t *testing.T, cost time.Duration, controlled float64) {
	w := New(1, nil)
	w.Controlled = controlled
	r := w.Rooms[0]
	for w.Run(second); len(r.Clients) < 10; {
		r.Visit()
	}
	w.Run(2 * second)
	for _, g := range w.Gateways {
		g.cost = cost
	}
	var cut time.Duration
	r.at(ownerCut, func() { cut = w.Now })
	old := r.Clients[0].transport.target
	r.Owner().Stopping.Store(true) // With no fresh worker to wait for, the drain begins at once.
	w.Until(func() bool {
		return !slices.ContainsFunc(r.Clients, func(c *Client) bool { return c.transport.target == old })
	})
	if w.broken != "" || w.Seen["CAUSE_DRAINED"] != 1 {
		t.Fatalf("%d drains: %s", w.Seen["CAUSE_DRAINED"], w.broken)
	}
	if took := w.Now - cut; took >= 200*ms {
		t.Errorf("the move took %v", took)
	}
}

func TestEverybodyReachesTheNewOwnerSoonAfterADrainsCut(t *testing.T) {
	t.Parallel()
	requireQuickMove(t, 0, 0)
}

// Clients without a standby hear of the new route only after the cut, so the gateways' queues are part of the wait.
func TestEverybodyBehindBusyGatewaysReachesTheNewOwnerAsSoon(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the move took")
	requireQuickMove(t, 50*ms, 0)
}
