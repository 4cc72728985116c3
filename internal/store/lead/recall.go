package lead

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// A roll call that has found a loss takes each room back from its owner. If that has not answered, the
// room's standby may still have more than the log, though its copy can lack the last few seconds.

type holder struct {
	worker *Peer
	*clusterpb.Holding
}

func (h holder) isPast(epoch, position uint64) bool {
	return cmp.Or(cmp.Compare(h.GetEpoch(), epoch), cmp.Compare(h.GetPosition(), position)) > 0
}

// lacksSomeOf reports whether a worker knows of records that a room's log has lost. One
// that has heard of no lost commit may only have slept through the room's deletion, or its move.
func (t *Term) lacksSomeOf(h holder) bool {
	if h.worker.writtenOff {
		return false
	}
	stored := t.table.Room(h.GetRoom())
	if stored == nil {
		_, _, listed := t.placeInChain(h.GetRoom())
		return listed && h.worker.heardLost //mutant:recall-after-loss
	}
	// A new era ends the room's sessions, and only their owner has their bills.
	interrupted := stored.Claim.GetPreviousEra() != 0 && stored.Claim.GetPreviousEpoch() == h.GetEpoch() //mutant:recall-bills
	return interrupted || t.isAhead(h.worker, h.Holding) || h.worker.heardLost && !t.owns(h.worker, h.Holding) && h.isPast(stored.Written())
}

// lacksSomeOfCopy is lacksSomeOf for a standby.
func (t *Term) lacksSomeOfCopy(h holder) bool {
	stored := t.table.Room(h.GetRoom())
	if stored == nil {
		return t.lacksSomeOf(h)
	}
	return h.worker.heardLost && h.isPast(stored.Written()) //mutant:copy-is-later
}

// recall asks for each room of which the log lacks some, from the worker that knows most of it.
func (t *Term) recall() {
	roll := t.roll
	roll.recalled, roll.due = map[string]holder{}, t.now.Add(rollCallLimit)
	owners, standbys := roll.holders()
	ownedAt := map[string]uint64{}
	for _, h := range owners {
		ownedAt[h.GetRoom()] = max(ownedAt[h.GetRoom()], h.GetEpoch())
		if t.lacksSomeOf(h) {
			roll.consider(h)
		}
	}
	for _, h := range standbys {
		ownerAnswered := ownedAt[h.GetRoom()] >= h.GetEpoch() //mutant:owner-before-standby
		if !ownerAnswered && t.lacksSomeOfCopy(h) {           //mutant:recall-standby
			roll.consider(h)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(roll.recalled)) {
		h := roll.recalled[name]
		h.worker.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Recall{Recall: h.Holding}})
	}
}

// holders returns what the workers that are still linked run, and the copies that they have as standbys.
func (r *rollCall) holders() (owners, standbys []holder) {
	for _, id := range slices.Sorted(maps.Keys(r.syncs)) {
		from, sync := r.syncs[id].from, r.syncs[id].message.GetSync()
		if from.gone() {
			continue
		}
		for _, holding := range sync.GetHoldings() {
			owners = append(owners, holder{from, holding})
		}
		for _, p := range sync.GetPrepared() {
			standbys = append(standbys, holder{from, &clusterpb.Holding{Room: p.GetRoom(), Epoch: p.GetEpoch(), Position: p.GetPosition()}})
		}
	}
	return owners, standbys
}

// consider makes a holder the one to be asked for its room, unless another knows as much.
func (r *rollCall) consider(h holder) {
	if rival := r.recalled[h.GetRoom()]; h.isPast(rival.GetEpoch(), rival.GetPosition()) {
		r.recalled[h.GetRoom()] = h
	}
}

// takeBack puts a recalled room in place of its log.
func (t *Term) takeBack(from *Peer, remains *clusterpb.Remains) {
	name := remains.GetLog().GetRoom()
	if t.roll == nil || t.roll.recalled[name].worker != from {
		return
	}
	delete(t.roll.recalled, name)
	t.roll.due, t.round.news = t.now.Add(rollCallLimit), true
	traits := roomlog.Traits{Participants: remains.GetParticipants(), Version: remains.GetVersion(), Ended: remains.GetEnded(), Expected: remains.GetExpectedSize()}
	if t.pendingBatch.Replace(remains.GetLog(), traits, from.Hello.GetWorker(), t.cfg.Lineage) == nil {
		t.takeBackSaved(name, remains.GetSaved())
		t.round.TakenBack++
	}
}

// passOn sends a room's owner the door of one that came too late to be recalled.
func (t *Term) passOn(door *clusterpb.Door) {
	if owner := t.workers[t.pendingBatch.Holder(door.GetRoom()).GetOwner().GetId()]; owner != nil {
		owner.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Door{Door: door}})
	}
}
