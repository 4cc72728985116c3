package lead

import (
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// If the nodes' disks have gone back, a worker or a client may know more of a room than its log does.
// That room alone is then claimed again. The new claim leaps over the epochs that were lost.

// Greet takes the last heartbeat that a peer had from a leader that served it.
func (t *Term) Greet(from *Peer, heard *clusterpb.LeaderHeartbeat) {
	lost := heard.GetLineage() != t.cfg.Lineage && revisionOf(heard) > t.cfg.Kept
	from.heardLost = from.heardLost || lost
	from.writtenOff = heard.GetGeneration() < t.table.Header().KeptGeneration //mutant:written-off
	if t.roll != nil && !from.writtenOff {
		t.roll.loss = t.roll.loss || lost
		t.roll.remembered = t.roll.remembered || heard.GetProgress() != 0
	}
}

// revisionOf returns the last revision of the log that a heartbeat tells of.
func revisionOf(beat *clusterpb.LeaderHeartbeat) uint64 {
	return beat.GetProgress() - uint64(beat.GetEra())<<32
}

// isAhead reports whether a worker has been told of a claim or a record that a room's log lacks.
func (t *Term) isAhead(worker *Peer, h *clusterpb.Holding) bool {
	stored := t.table.Room(h.GetRoom())
	switch {
	case stored == nil:
		return false
	case !t.owns(worker, h):
		return h.GetEpoch() > stored.Claim.GetEpoch()
	case h.GetPosition() == 0: // A worker of the previous release names no position.
		return worker.heardLost && t.inherited(stored)
	}
	return h.GetPosition() > stored.End //mutant:owner-ahead
}

// noteTickets claims a room again if a gateway knows of a higher epoch. Its clients would take nothing from the room's owner.
func (t *Term) noteTickets(l *clusterpb.Locate) {
	stored := t.table.Room(l.GetRoom())
	if stored != nil && l.GetKnownEpoch() > stored.Claim.GetEpoch() && epochs.NextMayLeap(stored.Claim, t.cfg.Lineage) {
		t.reclaim(stored)
	}
}

// inherited reports whether a room's claim was made in an earlier lineage.
func (t *Term) inherited(stored *roomlog.Room) bool {
	return stored.Claim.GetLineage() != t.cfg.Lineage
}

// reclaim has a room claimed again, unless another claim or its deletion is on its way already.
func (t *Term) reclaim(stored *roomlog.Room) {
	if t.pendingBatch.Holder(stored.Name).GetEpoch() == stored.Claim.GetEpoch() {
		t.Placer.Release(t.now, stored.Name, false)
		t.round.news = true
	}
}
