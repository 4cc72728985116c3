package shards

import (
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/proto/logpb"
)

func (s *Set) cell() shardlist.Cell { return shardlist.Cell(s.cfg.Hello.GetCell()) }

// Home returns the shard whose word on the process itself counts.
func (s *Set) Home() int { return s.cell().Home(s.Count()) }

// Own returns the shards of the process's cell: one, or all if it has no cell.
func (s *Set) Own() shardlist.Positions { return s.cell().Own(s.Count()) }

// Linked reports whether the process keeps links to a shard. It knows nothing of the others, which are never Available.
func (s *Set) Linked(shard int) bool {
	confined := s.cfg.Hello.GetWorker() != nil && s.cell() != shardlist.EveryCell
	return !confined || shardlist.Positions(s.linked.Load()).Has(shard)
}

// linkFor adds the shards that a list has a worker of a cell serve. It drops none, since the worker may have their rooms.
func (s *Set) linkFor(list *logpb.ShardList) {
	named, all := s.layoutOf(list).Count, len(s.all())
	linked := shardlist.Positions(s.linked.Load()) | s.cell().Served(named) | s.cell().Served(all)
	if linked.Has(0) { // The first shard waits for its servers to hear the pending ones.
		linked |= shardlist.Below(all) &^ shardlist.Below(named)
	}
	s.linked.Store(uint64(linked))
}
