package lead

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// fullPause is how long a room with a full log waits for its next claim. It keeps
// an owner that cannot trim the log from being replaced at every commit.
const fullPause = time.Second

type fullLog struct {
	roomlog.Writer
	since time.Time
}

type pendingAcks struct {
	to      *Peer
	encoded []byte
}

type revoke struct {
	to    sender
	room  string
	epoch uint64
	// asked says that it answers a Release. Only that is worth a search of the log.
	asked bool
}

func (t *Term) append(from *Peer, a *clusterpb.Append) {
	w := roomlog.Writer{Room: a.GetRoom(), Epoch: a.GetEpoch(), Worker: from.worker()}
	told := roomlog.Traits{Participants: a.GetParticipants(), Version: a.GetVersion(), Ended: a.GetEnded()}
	// A repeat takes no space, and must not bring back settings that later entries have changed.
	news := (a.GetSaving() != nil || a.ExpectedSize != nil || t.space.Sheds) && t.pendingBatch.Lacks(w, a.GetPosition(), len(a.GetEntries()))
	if news && !t.hasSpace(a) {
		t.refuse(from, w, roomlog.ErrTooLarge)
		return
	}
	changed, err := t.pendingBatch.Append(w, a.GetPosition(), a.GetEntries(), told)
	if err != nil {
		t.refuse(from, w, err)
		return
	}
	if news {
		t.save(w.Room, a.GetSaving())
	}
	if news && a.ExpectedSize != nil {
		t.expect(a)
		changed = true
	}
	if changed {
		t.updatePlacer(w.Room)
	}

	r := &t.round
	r.Entries += len(a.GetEntries())
	if a.GetGuardsDoor() { //mutant:door-to-standby
		r.doors = append(r.doors, w.Room)
	}
	if from.acksAt >= len(r.acks) || r.acks[from.acksAt].to != from {
		from.acksAt, r.acks = len(r.acks), append(r.acks, pendingAcks{from, make([]byte, 0, 256)})
	}
	pending := &r.acks[from.acksAt]
	pending.encoded = appendAck(pending.encoded, w.Room, w.Epoch, a.GetPosition()+uint64(len(a.GetEntries()))-1)
}

func (t *Term) snapshot(from *Peer, s *clusterpb.Snapshot) {
	w := roomlog.Writer{Room: s.GetRoom(), Epoch: s.GetEpoch(), Worker: from.worker()}
	// Nobody waits for a snapshot, so one that does not fit is only dropped.
	if err := t.pendingBatch.Snapshot(w, s.GetPosition(), s.GetState(), s.GetKeepFrom()); errors.Is(err, roomlog.ErrFenced) {
		t.refuse(from, w, err)
	}
}

func (t *Term) release(from *Peer, r *clusterpb.Release) {
	w := roomlog.Writer{Room: r.GetRoom(), Epoch: r.GetEpoch(), Worker: from.worker()}
	switch {
	case r.GetReason() == clusterpb.Release_REASON_ENDED:
		t.bequeath(w, r.GetTimeline())
		t.delete(w)
	case t.pendingBatch.Holds(w):
		// The next claim answers it.
		t.Placer.Release(t.now, w.Room, r.GetReason() == clusterpb.Release_REASON_PANICKED)
		return
	}
	t.round.revokes = append(t.round.revokes, revoke{to: from, room: w.Room, epoch: w.Epoch, asked: true})
}

// delete removes a room, if the writer holds it.
func (t *Term) delete(w roomlog.Writer) {
	t.alertStandby(w.Room)
	if t.pendingBatch.Delete(w) == nil {
		t.Placer.Delete(w.Room)
		delete(t.preparing, w.Room)
		delete(t.preloads.sent, w.Room)
		delete(t.answerLogs, w.Room)
		delete(t.admitted, w.Room)
	}
}

// refuse deals with a write that the pending batch did not take. One that is out of
// order needs nothing: it was sent before the Sync, and will be sent again.
func (t *Term) refuse(from *Peer, w roomlog.Writer, err error) {
	switch {
	case errors.Is(err, roomlog.ErrFenced):
		t.round.Fenced++
		t.round.revokes = append(t.round.revokes, revoke{to: from, room: w.Room, epoch: w.Epoch})
	case errors.Is(err, roomlog.ErrTooLarge) && !slices.ContainsFunc(t.full, func(f fullLog) bool { return f.Writer == w }):
		t.round.Oversized = append(t.round.Oversized, w.Room)
		t.full = append(t.full, fullLog{w, t.now})
	}
}

// releaseFull has the rooms with full logs claimed again, since only a claim can
// settle entries that will never commit. It is no panic, and counts against nobody.
func (t *Term) releaseFull() {
	for ; len(t.full) > 0 && t.now.Sub(t.full[0].since) >= fullPause; t.full = t.full[1:] {
		if w := t.full[0].Writer; t.pendingBatch.Holds(w) {
			t.Placer.Release(t.now, w.Room, false)
		}
	}
}

func (t *Term) sendRevoke(r revoke) {
	m := &clusterpb.Revoke{Room: r.room, Epoch: r.epoch, Era: t.table.Header().Era}
	if room := t.table.Room(r.room); room != nil {
		m.Claim, m.Unwritten = room.Claim, r.asked && room.UnwrittenAfter(r.epoch)
	}
	r.to.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Revoke{Revoke: m}})
}
