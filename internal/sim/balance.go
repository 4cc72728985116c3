package sim

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/share"
)

// balance is the balancer's health check, until the run ends. The generators do the
// rest of a balancer's work as they dial, so that no one proxy carries every client.
func (c *coordinator) balance() {
	for ticks := time.Tick(cluster.CheckEvery); c.ctx.Err() == nil; <-ticks {
		ctx, cancel := context.WithTimeout(c.ctx, 2*cluster.CheckEvery)
		parts, _ := each(c, func(m *member) ([]string, error) {
			ready, _ := call[[]string](ctx, m, "CheckGateways", share.Nothing{}) // A silent host has none ready.
			return ready, nil
		})
		ready := slices.Concat(parts...)
		_, _ = each(c, func(m *member) (share.Nothing, error) {
			_, _ = call[share.Nothing](ctx, m, "Balance", ready) // The next round makes up for it.
			return share.Nothing{}, nil
		})
		cancel()
	}
}
