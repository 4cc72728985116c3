package lead

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// When disks are lost or restored, the owners that ran on have the only record of their rooms' latest locks and removals.
// So before a new lineage serves anybody, its leader hears what every worker runs, and takes back each room that
// its log lacks some of. Until then it holds all requests, since a log that has served cannot be replaced. See journal/roll-call.md.

const (
	// rollCallLimit is how long the roll call waits for workers after a loss, and then for each next room.
	// It covers a redial whose first packet was dropped.
	rollCallLimit = 2 * time.Second
	// stragglerLimit is how long it waits for the rest once one worker has answered, if nothing seems to be lost. It covers a redial.
	stragglerLimit = 250 * time.Millisecond
)

type rollCall struct {
	// opened is when the term began, began when a worker or a loss first showed, and answered when the first worker sent its Sync.
	opened, began, answered time.Time
	// syncs has each worker's latest, by its id.
	syncs map[uint64]request
	// loss means that some server knows of more than the log has.
	loss bool
	// remembered means that some server has run on from an earlier lineage.
	remembered bool
	// recalled has the holder of each room that is yet to come back. It is nil until they have been asked, and then they have until due.
	recalled map[string]holder
	due      time.Time
}

type request struct {
	from    *Peer
	message *clusterpb.ToStore
}

// hold keeps a request for later, and reports whether it did. A worker follows no shard until that has its list.
func (t *Term) hold(from *Peer, m *clusterpb.ToStore) bool {
	if t.roll == nil && len(t.held) == 0 || m.GetKind() == nil || m.GetStartList() != nil {
		return false
	}
	if t.roll != nil && m.GetSync() != nil && from.Hello.GetWorker() != nil {
		t.noteAnswer(request{from, m})
	}
	t.held, t.round.news = append(t.held, request{from, proto.CloneOf(m)}), true
	return true
}

func (t *Term) noteAnswer(sync request) {
	roll := t.roll
	roll.syncs[sync.from.worker()] = sync
	if roll.answered.IsZero() {
		roll.answered = sync.from.heard
	}
	for _, h := range sync.message.GetSync().GetHoldings() {
		roll.loss = roll.loss || t.lacksSomeOf(holder{sync.from, h})
	}
}

// callRoll moves the roll call on, and reports whether the shard must still wait for it.
func (t *Term) callRoll(view []health.Observation) (waits bool) {
	roll := t.roll
	linked, silent := roll.attendance(view)
	if roll.began.IsZero() && (linked || roll.loss) {
		roll.began = t.now
	}
	overdue := t.now.Sub(roll.began) >= rollCallLimit
	switch {
	case roll.recalled != nil:
		if len(roll.recalled) > 0 && t.now.Before(roll.due) || t.pendingBatch.ChangesRooms() {
			return true
		}
		t.round.Unreturned = slices.Sorted(maps.Keys(roll.recalled))
		t.Placer, t.answerLogs = placement.New(t.now, t.table, t.cfg.Outage), findAnswerLogs(t.table)
		t.Placer.Health.Guard(t.now)
	case roll.began.IsZero(): // With no worker, no room is made or written to.
		return false
	case roll.loss:
		if overdue { //mutant:hear-all-workers
			t.recall()
		}
		return true
	case !roll.remembered && t.now.Sub(roll.opened) < stragglerLimit: // Those that have dialled may all be new.
		return true
	case silent && !overdue && (roll.answered.IsZero() || t.now.Sub(roll.answered) < stragglerLimit):
		return true
	}
	t.roll, t.foundLoss, t.round.changesHeader = nil, roll.loss, true
	t.pendingBatch.Header.RollCallOwed = false //mutant:roll-call-once
	return false
}

// attendance reports whether any worker is linked, and whether any of those has yet to send its Sync.
func (r *rollCall) attendance(view []health.Observation) (linked, silent bool) {
	for i := range view {
		if o := &view[i]; o.Hello != nil && !o.Lost() {
			_, answered := r.syncs[o.ID]
			linked, silent = true, silent || !answered
		}
	}
	return linked || len(r.syncs) > 0, silent
}

// releaseHeld handles as many of the held requests as the round has space for.
func (t *Term) releaseHeld() {
	for ; len(t.held) > 0 && !t.Full(); t.held = t.held[1:] {
		if next := t.held[0]; next.message.GetSync() != nil {
			t.subscribe(next.from, next.message, t.pendingBatch.Header.Time)
		} else {
			t.handle(next.from, next.message)
		}
		t.held[0] = request{}
	}
}
