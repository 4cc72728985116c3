package restoring

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Window is for how long after the start of an era, or of a generation, a restore is expected, and for how long a deletion in that time is remembered.
const Window = 7 * 24 * time.Hour

// InWindow reports whether an era is that young at a time on its shard's clock.
func InWindow(era uint32, nowUs int64) bool {
	return nowUs < epochs.StartOfEra(era).Add(Window).UnixMicro()
}

// MayCome reports whether a restore is to be expected, by each shard's last heartbeat. That of a shard which cannot be reached is nil.
// All shards must then remember deletions, since a lost shard's names may have passed to another.
func MayCome(shards []*clusterpb.LeaderHeartbeat) bool {
	return slices.ContainsFunc(shards, func(s *clusterpb.LeaderHeartbeat) bool {
		return s == nil || InWindow(max(s.GetEra(), s.GetGeneration()), s.GetTimeUs())
	})
}

// Basis says what has become of a backup's shard, by heartbeats as for MayCome. It returns nil if they do not tell.
func Basis(source *adminpb.BackupSource, shards []*clusterpb.LeaderHeartbeat, missing bool) *clusterpb.RestoreBasis {
	basis := &clusterpb.RestoreBasis{TakenUs: source.GetTaken().AsTime().UnixMicro(), Missing: missing}
	heirs := shards // A shard that is no longer in the cluster has left its rooms to all.
	earliestUs := basis.GetTakenUs()
	if i := slices.IndexFunc(shards, func(s *clusterpb.LeaderHeartbeat) bool { return s != nil && s.GetStore() == source.GetStore() }); i >= 0 {
		switch own := shards[i]; {
		case own.GetEra() == source.GetEra():
			basis.LostUs = firstRestartAfter(basis.GetTakenUs(), shards)
			// A slow clock may date a later generation before the backup.
			if beganUs := own.GetGenerationBeganUs(); source.GetGeneration() != 0 && own.GetGeneration() != source.GetGeneration() && beganUs != 0 {
				basis.LostUs = min(cmp.Or(basis.GetLostUs(), beganUs), beganUs)
			}
			return basis
		// An earlier era is back on old disks. One that a slow clock has just founded has no later generation.
		case own.GetEra() < source.GetEra() && own.GetGeneration() > own.GetEra():
			basis.LostUs = min(earliestUs, cmp.Or(own.GetGenerationBeganUs(), earliestUs))
			return basis
		}
		heirs = shards[i : i+1]
		// Its era began after the backup. On old disks with a slow clock, that may have an earlier date.
		earliestUs = min(earliestUs, cmp.Or(shards[i].GetEraBeganUs(), earliestUs))
	}
	if slices.Contains(heirs, nil) {
		return nil
	}
	basis.LostUs, basis.Emptied = math.MaxInt64, true
	for _, heir := range heirs {
		lostUs := earliestUs // There may have been other eras in between, so the loss may have come at any time.
		if heir.GetFounded() {
			lostUs = cmp.Or(heir.GetEraBeganUs(), epochs.StartOfEra(heir.GetEra()).UnixMicro())
		}
		basis.LostUs = min(basis.GetLostUs(), lostUs)
		basis.Emptied = basis.GetEmptied() && heir.GetFounded() && InWindow(heir.GetEra(), heir.GetTimeUs())
	}
	return basis
}

// firstRestartAfter returns the first time after a backup at which some shard is known to have begun an era or a generation, or 0.
// Its nodes do that whenever they start together, and may then have had old disks. A restore for that shard reaches all the others too.
func firstRestartAfter(takenUs int64, shards []*clusterpb.LeaderHeartbeat) (firstUs int64) {
	for _, s := range shards {
		for _, began := range []uint32{s.GetEra(), s.GetGeneration()} {
			if us := epochs.StartOfEra(began).UnixMicro(); began != 0 && us > takenUs {
				firstUs = min(cmp.Or(firstUs, us), us)
			}
		}
	}
	return firstUs
}
