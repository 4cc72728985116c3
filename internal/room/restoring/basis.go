package restoring

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Window is for how long after the start of an era a restore is expected, and for how long a deletion in that time is remembered.
const Window = 7 * 24 * time.Hour

// InWindow reports whether an era is that young at a time on its shard's clock.
func InWindow(era uint32, nowUs int64) bool {
	return nowUs < epochs.StartOfEra(era).Add(Window).UnixMicro()
}

// MayCome reports whether a restore is to be expected, by each shard's last heartbeat. That of a shard which cannot be reached is nil.
// All shards must then remember deletions, since a lost shard's names may have passed to another.
func MayCome(shards []*clusterpb.LeaderHeartbeat) bool {
	return slices.ContainsFunc(shards, func(s *clusterpb.LeaderHeartbeat) bool { return s == nil || InWindow(s.GetEra(), s.GetTimeUs()) })
}

// Basis says what has become of a backup's shard, by heartbeats as for MayCome. It returns nil if they do not tell.
func Basis(source *adminpb.BackupSource, shards []*clusterpb.LeaderHeartbeat, missing bool) *clusterpb.RestoreBasis {
	basis := &clusterpb.RestoreBasis{TakenUs: source.GetTaken().AsTime().UnixMicro(), Missing: missing}
	heirs := shards // A shard that is no longer in the cluster has left its rooms to all.
	if i := slices.IndexFunc(shards, func(s *clusterpb.LeaderHeartbeat) bool { return s != nil && s.GetStore() == source.GetStore() }); i >= 0 {
		if shards[i].GetEra() == source.GetEra() {
			return basis
		}
		heirs = shards[i : i+1]
	}
	if slices.Contains(heirs, nil) {
		return nil
	}
	basis.LostUs, basis.Emptied = math.MaxInt64, true
	for _, heir := range heirs {
		lostUs := basis.GetTakenUs() // There may have been other eras in between, so the loss may have come at any time.
		if heir.GetFounded() {
			lostUs = epochs.StartOfEra(heir.GetEra()).UnixMicro()
		}
		basis.LostUs = min(basis.GetLostUs(), lostUs)
		basis.Emptied = basis.GetEmptied() && heir.GetFounded() && InWindow(heir.GetEra(), heir.GetTimeUs())
	}
	return basis
}
