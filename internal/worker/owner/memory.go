package owner

import (
	"log/slog"
	"sync/atomic"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Each room's log is bounded, but a worker may have any number of rooms. So it refuses what a store node
// would if that were short: first heavy senders, and then all that calls in progress can do without.

// These are shares of the memory limit. The rest is for the collector, and for what is allocated between two collections.
const shortShare, severeShare = 0.6, 0.85

// MemoryGauge holds how short a worker is of memory.
type MemoryGauge struct {
	shortage atomic.Pointer[clusterpb.Shortage]
}

// Note takes the share of the memory limit that is in use.
func (g *MemoryGauge) Note(used float64) {
	var now *clusterpb.Shortage
	if used > shortShare { //mutant:worker-memory
		now = &clusterpb.Shortage{Resource: room.WorkerMemory, Severe: used > severeShare}
	}
	switch before := g.shortage.Swap(now); {
	case now == nil && before != nil:
		slog.Info("this worker has memory to spare again")
	case now != nil && (before == nil || before.Severe != now.Severe):
		slog.Error("this worker is short of memory, so it refuses heavy senders", "and_newcomers", now.Severe, "share_used", used)
	}
}

// Short reports whether the worker refuses anything for want of memory.
func (g *MemoryGauge) Short() bool { return g.shortage.Load() != nil }

func (g *MemoryGauge) severe() bool { return g.shortage.Load().GetSevere() }

// worsen returns a shard's shortage, or the worker's own if that is worse.
func (g *MemoryGauge) worsen(shard *clusterpb.Shortage) *clusterpb.Shortage {
	own := g.shortage.Load()
	shardIsWorse := shard.GetSevere() || shard.GetResource() != "" && !own.GetSevere()
	if own == nil || shardIsWorse {
		return shard
	}
	return &clusterpb.Shortage{Resource: own.Resource, Severe: own.Severe, SavedFull: shard.GetSavedFull()}
}
