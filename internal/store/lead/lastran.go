package lead

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A takeover bills what its last owner had not logged, up to when that owner last ran. The room may wait
// for a worker through several leaders, so each lists the silent owners in the header for the next.

// silentAfter is the silence from which an owner is listed, and how often the list is made.
const silentAfter = 250 * time.Millisecond

// silentOwners has the list that a term began with, and its own.
type silentOwners struct {
	inherited, present []roomlog.LastRan
	listed             time.Time
	// lastCommitUs is the time of the last commit before the term. The owners that it does not list ran until then.
	lastCommitUs int64
}

func inheritSilentOwners(fence roomlog.Header, outage time.Duration) silentOwners {
	return silentOwners{inherited: fence.Silent, lastCommitUs: fence.Time - outage.Microseconds()}
}

func (s *silentOwners) lastRanUs(worker uint64) int64 {
	if i := slices.IndexFunc(s.inherited, func(l roomlog.LastRan) bool { return l.Worker == worker }); i >= 0 {
		return s.inherited[i].Time
	}
	return s.lastCommitUs
}

// listSilentOwners puts the list in the header. Each round needs that, since an idle one is dropped with its header.
func (t *Term) listSilentOwners() {
	header, s := &t.pendingBatch.Header, &t.silent
	if t.now.Sub(s.listed) >= silentAfter {
		s.listed, s.present = t.now, nil
		for worker := range t.table.Owners() {
			if ranUs := t.ranUntilUs(worker, 0, false); header.Time-ranUs >= silentAfter.Microseconds() {
				s.present = append(s.present, roomlog.LastRan{Worker: worker, Time: ranUs})
			}
		}
		slices.SortFunc(s.present, func(a, b roomlog.LastRan) int { return cmp.Compare(a.Worker, b.Worker) })
	}
	header.Silent = s.present
}

// lastRanUs returns until when the owner of a room that is being taken over ran it.
func (t *Term) lastRanUs(move placement.Move) int64 {
	last := t.pendingBatch.Holder(move.Room)
	// The store itself releases a room that it has found on an old disk, whose worker may have left it long ago.
	onlyOnDisk := move.Cause == logpb.Claim_CAUSE_RELEASED && last.GetLineage() != t.cfg.Lineage
	return t.ranUntilUs(last.GetOwner().GetId(), move.Released, onlyOnDisk)
}

// ranUntilUs returns until when a worker is known to have run a room, which it may have released some time ago.
func (t *Term) ranUntilUs(worker uint64, released time.Duration, onlyOnDisk bool) int64 {
	stopped, known := t.Placer.Stopped(worker)
	if !known {
		return t.silent.lastRanUs(worker)
	}
	stopped = max(stopped, released)
	led := t.now.Sub(t.woke)
	unheardSinceOutage := led < stopped+staleHeartbeats
	if t.outage > 0 && (unheardSinceOutage || onlyOnDisk) {
		stopped = max(stopped, led+t.outage)
	}
	return t.pendingBatch.Header.Time - stopped.Microseconds()
}
