package gateway

import (
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	watchEvery = 25 * time.Millisecond
	// A gateway that missed its own clock for stalledAfter, or has just started,
	// has not heard what the store said meanwhile. It passes no new judgement on
	// the store for abstainFor.
	stalledAfter = 300 * time.Millisecond
	abstainFor   = 500 * time.Millisecond
	// stayFor keeps clients from racing between gateways that are all isolated.
	stayFor = time.Second
)

// health is the gateway's verdict on the rest of the cluster.
type health struct {
	outage []atomic.Bool // By shard.
	// isolated means that neither a shard nor a worker can be heard, which is
	// more likely the fault of this gateway's network than of all of them.
	isolated atomic.Bool
}

// storeDown is the only ground for refusing anything as unavailable.
func (g *gateway) storeDown(shard int) bool { return g.health.outage[shard].Load() }

// watch keeps the verdicts on workers and shards up to date.
func (g *gateway) watch() {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	var workers []*worker
	last := time.Now()
	awake := last
	for {
		select {
		case <-g.ctx.Done():
			return
		case <-ticker.C:
		}
		now := time.Now()
		listened := now.Sub(last)
		if last = now; listened > stalledAfter {
			awake = now
		}
		workers = g.fleet.sweep(workers[:0], now)
		lost := 0
		for _, w := range workers {
			if w.inspect(now, min(listened, 2*watchEvery)) {
				lost++
			}
		}
		workersGauge.Set(float64(len(workers)))
		workersLostGauge.Set(float64(lost))
		g.judge(now.Sub(awake) < abstainFor, lost > 0 && lost == len(workers))
	}
}

func (g *gateway) judge(abstain, fleetLost bool) {
	outage, down := make([]bool, len(g.health.outage)), 0
	for shard := range outage {
		if outage[shard] = !g.store.Available(shard) && (!abstain || g.storeDown(shard)); outage[shard] {
			down++
		}
	}
	shardsDownGauge.Set(float64(down))

	// Clients go first, so that none is refused what another gateway would grant.
	isolated := fleetLost && down == len(outage)
	if g.health.isolated.Swap(isolated) != isolated && isolated {
		slog.Error("neither the store nor any worker can be heard: sending clients to other gateways")
	}
	if isolated {
		for _, c := range g.connected() {
			if time.Since(c.connected) > stayFor {
				c.evict("the gateway has lost the rest of the cluster")
			}
		}
	}
	for shard, down := range outage {
		switch was := g.health.outage[shard].Swap(down); {
		case down && !was:
			slog.Warn("the store is unavailable", "shard", shard)
		case was && !down:
			slog.Info("the store is available", "shard", shard)
		}
	}
}
