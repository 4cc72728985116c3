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
	// doubtFor covers the time by which workers' word on a shard may lag.
	doubtFor = 300 * time.Millisecond
	// stayFor keeps clients from racing between gateways that are all cut off.
	stayFor = 250 * time.Millisecond
)

// verdict is what the gateway makes of a shard.
type verdict int32

const (
	shardAvailable verdict = iota
	// shardDown: neither the gateway nor the workers hear it. What was never
	// passed on is refused.
	shardDown
	// shardCutOff: the gateway does not hear it, but a worker does, or no worker
	// can be heard either. The fault is likely the gateway's own, so it refuses
	// nothing, and sends away those whom it cannot serve.
	shardCutOff
)

var verdictNames = [...]string{"available", "down", "cut off from this gateway"}

type health struct {
	shards []shardHealth
	// isolated means that neither a shard nor a worker can be heard.
	isolated atomic.Bool
}

type shardHealth struct {
	verdict atomic.Int32
	// These are the watch's alone. certain is when there was last no sign of
	// being cut off.
	storeHint bool
	certain   time.Time
}

func (g *gateway) verdict(shard int) verdict { return verdict(g.health.shards[shard].verdict.Load()) }

// storeDown is the only ground for refusing anything as unavailable.
func (g *gateway) storeDown(shard int) bool { return g.verdict(shard) == shardDown }

// ready holds through a store outage, when clients still need a gateway to resume on.
func (g *gateway) ready() bool {
	for shard := range g.health.shards {
		if v := g.verdict(shard); v == shardCutOff || v == shardAvailable && !g.directory.synced(shard) {
			return false
		}
	}
	return !g.stopping.Load()
}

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
		lost := g.inspect(workers, now, min(listened, 2*watchEvery))
		g.judge(now, now.Sub(awake) < abstainFor, lost > 0 && lost == len(workers))
	}
}

// inspect notes which shards the workers vouch for, and returns how many workers are lost.
func (g *gateway) inspect(workers []*worker, now time.Time, listened time.Duration) (lost int) {
	shards := g.health.shards
	for shard := range shards {
		shards[shard].storeHint = false
	}
	for _, w := range workers {
		isLost, shardHints := w.inspect(now, listened)
		if isLost {
			lost++
		}
		for _, shard := range shardHints {
			if int(shard) < len(shards) {
				shards[shard].storeHint = true
			}
		}
	}
	workersGauge.Set(float64(len(workers)))
	workersLostGauge.Set(float64(lost))
	return lost
}

func (g *gateway) judge(now time.Time, abstain, fleetLost bool) {
	var count [len(verdictNames)]int
	for shard := range g.health.shards {
		h, was := &g.health.shards[shard], g.verdict(shard)
		// Without a directory, the few workers that tickets have named are no sample of the fleet.
		suspect := h.storeHint || fleetLost && g.directory.synced(shard)
		v := was
		switch {
		case g.store.Available(shard):
			v, h.certain = shardAvailable, now
		case abstain:
			h.certain = now
		case !suspect:
			v, h.certain = shardDown, now
		case now.Sub(h.certain) > doubtFor:
			v = shardCutOff
		}
		if count[v]++; v != was {
			h.verdict.Store(int32(v))
			slog.Warn("a store shard is "+verdictNames[v], "shard", shard)
		}
	}
	shardsDownGauge.Set(float64(count[shardDown] + count[shardCutOff]))
	g.health.isolated.Store(fleetLost && count[shardCutOff] == len(g.health.shards))
	if count[shardCutOff] > 0 {
		g.evictDetached()
	}
}

// evictDetached sends away the clients that need a shard which is cut off. The
// others stay: if every gateway were cut off, they would have nowhere to go.
func (g *gateway) evictDetached() {
	for _, c := range g.connected() {
		s := c.clientSession.Load()
		if s == nil || g.verdict(s.room.shard) != shardCutOff || time.Since(c.connected) < stayFor {
			continue
		}
		s.room.mu.Lock()
		if !s.live || s.worker.lost() {
			s.evict(cutOffMessage)
		}
		s.room.mu.Unlock()
	}
}
