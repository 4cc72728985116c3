package lead

import (
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// If the nodes' disks have gone back, a worker or a client may know more of a room than its log does.
// That room alone is then claimed again. The new claim leaps over the epochs that were lost.

// point is a place in the shard's history. Revisions of two branches have no order, so the generation comes first.
type point struct {
	generation uint32
	revision   uint64
}

// pointOf returns the last that a heartbeat tells of.
func pointOf(beat *clusterpb.LeaderHeartbeat) point {
	return point{beat.GetGeneration(), beat.GetProgress() - uint64(beat.GetEra())<<32}
}

func (p point) isAfter(other point) bool {
	laterGeneration := p.generation > other.generation //mutant:later-generation
	return laterGeneration || p.generation == other.generation && p.revision > other.revision
}

// Greet takes the last heartbeat that a peer had from a leader that served it. Only a roll call has a use for it.
func (t *Term) Greet(from *Peer, heard *clusterpb.LeaderHeartbeat) {
	if t.roll == nil {
		return
	}
	kept := point{t.table.Header().KeptGeneration, t.cfg.KeptOf(heard.GetLineage())}
	from.writtenOff = heard.GetGeneration() < kept.generation //mutant:written-off
	from.heardLost = heard.GetLineage() != t.cfg.Lineage && pointOf(heard).isAfter(kept)
	t.roll.loss = t.roll.loss || from.heardLost
	t.roll.remembered = t.roll.remembered || heard.GetProgress() != 0 && !from.writtenOff
}

// isAhead reports whether a worker has been told of a claim or a record that a room's log lacks.
func (t *Term) isAhead(worker *Peer, h *clusterpb.Holding) bool {
	stored := t.table.Room(h.GetRoom())
	switch {
	case stored == nil:
		return false
	case !t.owns(worker, h):
		return h.GetEpoch() > stored.Claim.GetEpoch()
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
