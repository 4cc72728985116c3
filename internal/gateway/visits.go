package gateway

import (
	"log/slog"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/directory"
	"github.com/lanternwork/lantern/internal/shardlist"
)

// A gateway follows the directory of its own cell's shard. It serves any other shard's rooms too,
// but follows that directory only while it has people there, which is called a visit.

const (
	// visitLingers spares a gateway with a stray now and then a new copy for each.
	visitLingers = 10 * time.Second
	// reviewVisitsEvery is how often the local rooms renew their visits.
	reviewVisitsEvery = time.Second
)

// followed returns the shards whose directories the gateway has, or has asked for.
func (rs *rooms) followed() shardlist.Positions {
	return (rs.g.store.Own() | shardlist.Positions(rs.visited.Load())) & shardlist.Below(rs.g.store.Count())
}

// follows includes a pending shard for a gateway of every cell.
func (rs *rooms) follows(shard int) bool {
	return rs.g.cell == shardlist.EveryCell || rs.followed().Has(shard)
}

// visit has a shard followed for visitLingers at least. The own shard is visited too, since it changes when the cell's shard gets its names.
func (rs *rooms) visit(shard int) {
	if rs.g.cell == shardlist.EveryCell {
		return
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.visitedAt[shard] = time.Now()
	if visited := shardlist.Positions(rs.visited.Load()); !visited.Has(shard) {
		rs.visited.Store(uint64(visited.With(shard)))
		if !rs.asked.Has(shard) {
			rs.syncLocked(shard)
		}
	}
}

// reviewVisits ends the visits that no room needs any more, until the gateway stops.
func (rs *rooms) reviewVisits() {
	for ticks := time.Tick(reviewVisitsEvery); rs.g.ctx.Err() == nil; <-ticks {
		needed := rs.g.store.Own()
		for _, r := range rs.all() {
			if shard := int(r.found.Load()); shard != noShard {
				needed = needed.With(shard)
			}
		}
		for shard := range needed.All() {
			rs.visit(shard)
		}
		rs.endVisits(time.Now())
	}
}

func (rs *rooms) endVisits(now time.Time) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for shard := range shardlist.Positions(rs.visited.Load()).All() {
		if now.Sub(rs.visitedAt[shard]) > visitLingers && !rs.g.store.Own().Has(shard) {
			slog.Debug("nobody here is in a shard's rooms any more", "shard", shard)
			rs.visited.And(uint64(shardlist.Below(shardlist.MaxShards).Without(shard)))
			rs.forgetDirectory(shard)
			rs.syncLocked(shard)
		}
	}
	visitsGauge.Set(float64(len(slices.Collect((rs.followed() &^ rs.g.store.Own()).All()))))
}

// forgetDirectory needs the lock of all rooms.
func (rs *rooms) forgetDirectory(shard int) {
	rs.g.fleet.update(shard, nil, rs.shards[shard].Workers())
	rs.g.fleet.assign(shard, nil)
	rs.shards[shard] = directory.New()
}

// vouchedFor reports whether a shard's listing of a room can be taken without a question to the store. A shard
// whose disks were restored may list a name that it had passed on, and only the later shards would show that.
func (rs *rooms) vouchedFor(name string, listedIn int) bool {
	unseen := func(shard int) bool { return shard > listedIn && !rs.follows(shard) }
	return !slices.ContainsFunc(rs.g.store.Chain(name), unseen)
}
