//go:build !race

package seeded

import (
	"testing"
	"time"
)

// A quick verdict falls after 70 ms, and a worker notices its own stall only after 300.
func TestAWorkerThatIsFailedInABriefPauseStopsOnceItHears(t *testing.T) {
	for _, length := range []time.Duration{90 * ms, 120 * ms, 180 * ms, 240 * ms, 295 * ms} {
		t.Run(length.String(), func(t *testing.T) {
			schedule(t, ShortBlocks, func(w *World, r *Room) {
				zombie := r.Owner()
				leave(second, r.Clients[0]) // It goes on sending to the zombie, which so has something to forward.
				zombie.Pause(length)
				w.after(70*ms, nil, func() { w.Store.overdue = zombie.self.Id })
				w.after(length, nil, func() { w.Store.overdue = 0 })
				w.Run(length + 2*newsTime)
				if len(zombie.left) != len(r.Clients)-1 {
					t.Errorf("%d of %d clients had moved on when it must have heard", len(zombie.left), len(r.Clients))
				}
			}, "CAUSE_FAILED")
		})
	}
}
