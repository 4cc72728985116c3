//go:build !race

package worker

import (
	"testing"
	"time"
)

// A quick verdict falls after 70 ms, and a worker notices its own stall only after 300.
func TestAWorkerThatIsFailedInABriefPauseStopsOnceItHears(t *testing.T) {
	for _, length := range []time.Duration{90 * ms, 120 * ms, 180 * ms, 240 * ms, 295 * ms} {
		t.Run(length.String(), func(t *testing.T) {
			schedule(t, shortBlocks, func(w *world, r *simRoom) {
				zombie := r.owner()
				leave(second, r.clients[0]) // It goes on sending to the zombie, which so has something to forward.
				zombie.pause(length)
				w.after(70*ms, nil, func() { w.store.overdue = zombie.self.Id })
				w.after(length, nil, func() { w.store.overdue = 0 })
				w.run(length + 2*newsTime)
				if len(zombie.left) != len(r.clients)-1 {
					t.Errorf("%d of %d clients had moved on when it must have heard", len(zombie.left), len(r.clients))
				}
			}, "CAUSE_FAILED")
		})
	}
}
