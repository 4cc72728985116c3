package lead

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A takeover bills what its last owner had not logged, up to when that owner last ran. The room may wait
// for a worker through several leaders, so each lists the silent owners in the header for the next.

// silentAfter is the silence from which an owner is listed.
const silentAfter = 250 * time.Millisecond

// beforeOutageUs returns until when an owner was known to have run, as the shard last stopped committing.
func (t *Term) beforeOutageUs(worker uint64) int64 {
	if i, found := slices.BinarySearchFunc(t.listed, roomlog.LastRan{Worker: worker}, byWorker); found {
		return t.listed[i].Time
	}
	return t.wokeUs() - t.outage.Microseconds()
}

func (t *Term) wokeUs() int64 { return t.pendingBatch.Header.Time - t.now.Sub(t.woke).Microseconds() }

func byWorker(a, b roomlog.LastRan) int { return cmp.Compare(a.Worker, b.Worker) }

// listSilentOwners puts the list in the header.
func (t *Term) listSilentOwners() {
	header := &t.pendingBatch.Header
	header.Silent = nil
	for worker := range t.table.Owners() {
		if ranUs := t.ranUntilUs(worker); header.Time-ranUs >= silentAfter.Microseconds() {
			header.Silent = append(header.Silent, roomlog.LastRan{Worker: worker, Time: ranUs})
		}
	}
	slices.SortFunc(header.Silent, byWorker)
}

// lastRanUs returns until when the owner of a room that is being taken over ran it.
func (t *Term) lastRanUs(move placement.Move) int64 {
	last := t.pendingBatch.Holder(move.Room)
	worker := last.GetOwner().GetId()
	ranUs := min(t.ranUntilUs(worker), t.pendingBatch.Header.Time-move.Released.Microseconds())
	// The store itself releases a room that it has found on an old disk, whose worker may have left it long ago.
	onlyOnDisk := move.Cause == logpb.Claim_CAUSE_RELEASED && last.GetLineage() != t.cfg.Lineage
	if onlyOnDisk && t.outage > 0 {
		return min(ranUs, t.beforeOutageUs(worker))
	}
	return ranUs
}

// ranUntilUs returns until when a worker is known to have run. A node leaves its own stalls out of a silence,
// and a follower hears a worker only rarely. So a silence counts only if it follows a heartbeat from after the outage.
func (t *Term) ranUntilUs(worker uint64) int64 {
	nowUs, sentUs, listedUs := t.pendingBatch.Header.Time, t.lastHeartbeatUs(worker), t.beforeOutageUs(worker)
	stopped, known := t.Placer.Stopped(worker)
	heardUs := nowUs - stopped.Microseconds()
	if !known {
		heardUs = nowUs
	} else if t.outage == 0 || sentUs >= t.wokeUs() {
		return heardUs
	}
	// This node may have seen a silence begin that was too short to be listed.
	return min(max(sentUs, listedUs), max(heardUs, listedUs-silentAfter.Microseconds()))
}

// lastHeartbeatUs returns when a worker sent the last that this node has read, or 0.
func (t *Term) lastHeartbeatUs(worker uint64) int64 {
	if i, found := slices.BinarySearchFunc(t.view, worker, func(o health.Observation, id uint64) int { return cmp.Compare(o.ID, id) }); found {
		return t.view[i].Heartbeat.GetTimeUs()
	}
	return 0
}
