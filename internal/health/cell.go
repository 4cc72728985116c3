package health

import (
	"cmp"

	"github.com/lanternwork/lantern/internal/shardlist"
)

// Cell returns the worker's.
func (o *Observation) Cell() shardlist.Cell { return shardlist.Cell(o.Hello.GetCell()) }

// Shards counts those that have names, as the worker knows them.
func (o *Observation) Shards() int {
	return int(cmp.Or(o.Heartbeat.GetShards(), o.Hello.GetShards(), 1))
}

// OfOtherCell reports whether the worker's own shard is another than the observer's.
func (o *Observation) OfOtherCell() bool {
	return o.Cell() != shardlist.EveryCell && o.Cell().Home(o.Shards()) != int(o.Hello.GetShard())
}
