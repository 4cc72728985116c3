package shards

import (
	"fmt"
	"slices"

	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Settings may name a shard that a list has taken out. Either they are old, or that shard was added again and the first one
// has been restored since. A gateway that mistook the second for the first would have rooms made twice. So it takes such a
// list only from a first shard that is still in the generation which made it, or once it has heard the shards that the list lacks.

// doubted is a list that a starting gateway has yet to take.
type doubted struct {
	from *shard
	list *logpb.ShardList
}

// mayBeRestored reports whether an earlier list that fits the settings could be a later one too. Lists from before version 6 have no date.
func (l *layout) mayBeRestored(list *logpb.ShardList) bool {
	starting := l.list() == nil && l.set.cfg.Hello.GetGateway() != ""
	return starting && list.GetGeneration() != 0 && l.silentOutside(list) != nil
}

// silentOutside returns a shard of the settings that has not been heard, and is not known to be in a list, or nil.
func (l *layout) silentOutside(list *logpb.ShardList) *shard {
	listed := shardlist.Stores(list.GetShards())
	for _, sh := range l.set.given {
		if sh.heardUs.Load() == 0 && !slices.Contains(listed, uint64(sh.identity.get())) {
			return sh
		}
	}
	return nil
}

// settleDoubt takes any shard's heartbeat, which follows that shard's list.
func (l *layout) settleDoubt(sh *shard, beat *clusterpb.LeaderHeartbeat) {
	d := l.doubted
	if d.list == nil {
		return
	}
	neverRestored := sh == d.from && sh.index == 0 && beat.GetGeneration() == d.list.GetGeneration()
	switch silent := l.silentOutside(d.list); {
	case neverRestored, silent == nil, l.list() != nil:
		l.doubted = doubted{}
		l.take(d.from, d.list)
	case sh.index == 0:
		l.refuseLocked(fmt.Errorf("%w: --store names a shard at %v that does not answer. It was taken out, but may have been added again before the first shard was restored: start it, or take it out of --store",
			ErrRefused, silent.addresses))
	}
}
