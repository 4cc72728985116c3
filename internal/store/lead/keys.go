package lead

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A room's keys go on only if something shows that its log has lost nothing. Workers of this build log that
// themselves. Older ones neither write nor read such entries, so the leader does both for them.

// witnesses has the workers that have sent a Sync in this term. Each has found that the log has all that it knew of.
type witnesses struct {
	versions map[uint64]uint32
	anyOlder bool
}

func (w *witnesses) add(worker *clusterpb.Hello) {
	w.versions[worker.GetWorker().GetId()] = worker.GetVersion()
	w.anyOlder = w.anyOlder || !room.HeedsBreaks(worker.GetVersion())
}

// count sorts some workers.
func (w *witnesses) count(workers []uint64) (unheard, older, newer int) {
	for _, id := range workers {
		switch version, heard := w.versions[id]; {
		case !heard:
			unheard++
		case room.HeedsBreaks(version):
			newer++
		default:
			older++
		}
	}
	return unheard, older, newer
}

// historyFor returns the history that a move's claim names. One that names none is no break in a log that names none.
func (t *Term) historyFor(move placement.Move) uint64 {
	stored := t.table.Room(move.Room)
	// An older worker goes on with the keys that it finds, and a later replay must agree with it.
	if _, older, _ := t.witnesses.count([]uint64{move.To.GetId()}); older > 0 {
		return 0
	}
	if t.witnesses.anyOlder && stored != nil {
		ran := append(stored.Deposed(), stored.Claim.GetOwner().GetId(), t.pendingBatch.Holder(move.Room).GetOwner().GetId())
		if unheard, older, _ := t.witnesses.count(ran); unheard == 0 && older > 0 {
			return 0
		}
	}
	return t.cfg.History
}

// breakFor returns the break that a move's claim shows to gateways, if any. A new room has no holder.
func (t *Term) breakFor(move placement.Move) (epoch, position uint64) {
	if !t.witnesses.anyOlder {
		return 0, 0
	}
	holder := t.pendingBatch.Holder(move.Room)
	_, older, _ := t.witnesses.count([]uint64{move.To.GetId()})
	if _, heard := t.witnesses.versions[holder.GetOwner().GetId()]; holder != nil && older > 0 && !heard {
		return holder.GetEpoch() + 1, t.pendingBatch.NextPosition(move.Room)
	}
	return holder.GetBreakEpoch(), holder.GetBreakPosition()
}

// withholding is a snapshot of the position before a claim, without the keys that the claim's owner must not use.
// It is committed before that owner runs, or the next one would find them again.
type withholding struct {
	roomlog.Writer
	position uint64
	snapshot []byte
	written  bool
}

// withhold reports whether a room's Assign to a worker of some version must wait for such a snapshot.
func (t *Term) withhold(stored *roomlog.Room, version uint32) bool {
	if room.HeedsBreaks(version) {
		return false
	}
	unheard, _, newer := t.witnesses.count(stored.Deposed())
	if unheard+newer == 0 {
		return false
	}
	failed := stored.Claim.GetCause() != logpb.Claim_CAUSE_DRAINED
	// The worker could not load a log that fails here either.
	lowered, err := t.replayLowered(stored.Log(stored.End, true), stored.End-1, version, failed && unheard > 0)
	if err != nil || !lowered.DropsKeys {
		return false
	}
	owner := roomlog.Writer{Room: stored.Name, Epoch: stored.Claim.GetEpoch(), Worker: stored.Claim.GetOwner().GetId()}
	t.withheld[stored.Name] = &withholding{Writer: owner, position: stored.End - 1, snapshot: lowered.Snapshot}
	return true
}

// assignWithheld writes those snapshots, and sends each room whose snapshot has committed.
func (t *Term) assignWithheld(clock int64) {
	for _, name := range slices.Sorted(maps.Keys(t.withheld)) {
		w, stored := t.withheld[name], t.table.Room(name)
		switch {
		case !t.pendingBatch.Holds(w.Writer) || stored.End != w.position+1:
			delete(t.withheld, name)
		case !w.written && !t.Full():
			w.written = t.pendingBatch.Snapshot(w.Writer, w.position, w.snapshot, stored.First()) == nil
		case bytes.Equal(stored.Snapshot(), w.snapshot):
			delete(t.withheld, name)
			if owner := t.workers[w.Worker]; owner != nil {
				t.assign(owner, owner.hello, stored, 0, clock)
			}
		}
	}
}
