package gateway

import (
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// A worker spends more on waking up for a request than on the request. So busy gateways hold requests until the next
// point of a grid on the wall clock, and the worker takes those of all gateways together. See journal/request-grid.md.

const (
	gridStep = 20 * time.Millisecond
	// gatherFrom is how many clients make a gateway busy. With fewer, few requests would share a step.
	gatherFrom = 1000
)

// untilGrid returns how long a request for the worker may wait. One that is repeated after a handoff has waited enough.
func (w *worker) untilGrid(request *signalpb.Request) time.Duration {
	if !w.g.health.busy.Load() || request.GetRetry() {
		return 0
	}
	phase := w.who.GetId() % uint64(gridStep)
	return gridStep - time.Duration((uint64(time.Now().UnixNano())+phase)%uint64(gridStep))
}
