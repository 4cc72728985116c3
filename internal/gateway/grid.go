package gateway

import (
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// A worker spends more on waking up for a request than on the request. So busy gateways hold requests until the next point of a
// grid on the wall clock. A worker then takes those of all gateways together, and the store those of all workers. See journal/request-grid.md.

const (
	gridStep = 10 * time.Millisecond
	// gatherFrom is how many clients make a gateway busy. With fewer, few requests would share a step.
	gatherFrom = 1000
)

// untilGrid returns how long a request may wait. One that is repeated after a handoff has waited enough.
func (g *gateway) untilGrid(request *signalpb.Request) time.Duration {
	if !g.health.busy.Load() || request.GetRetry() {
		return 0
	}
	return gridStep - time.Duration(time.Now().UnixNano())%gridStep
}
