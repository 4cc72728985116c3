package worker

import (
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// preparationLife is well over the store's wait between a Prepare and its claim.
const preparationLife = 5 * time.Second

// replica is a room's replica, and what the store has of the room besides.
type replica struct {
	*room.Replica
	keyring          keyring
	snapshotPosition uint64
	snapshotSize     int
	// historyFrom is the oldest position that the store holds, or 0 if the replica has that too.
	historyFrom uint64
}

// preparation is a replica that a likely successor makes ahead of its claim, for a drain or
// while the owner is suspected. It holds no index, and has no effect outside the worker's memory.
type preparation struct {
	// These describe the log that it is made from.
	epoch room.Epoch
	last  uint64
	at    time.Duration
	// load makes the replica, or waits for the goroutine that is making it.
	load func() (*replica, error)
}

func sideBySide(tasks []func()) { actor.Together(tasks, func(_ int, task func()) { task() }) }

func newReplica(log *logpb.Log, historyFrom uint64, keys room.Sealer) (r *replica, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = actor.Panicked(cause)
		}
	}()
	r = &replica{keyring: keyring{room: log.Room, sealer: keys}, snapshotPosition: log.SnapshotPosition, snapshotSize: len(log.Snapshot), historyFrom: historyFrom}
	r.Replica, err = room.NewReplica(log, keys, sideBySide)
	return r, err
}

// complete returns the replica through an Assign's claim. The preparation is nil unless the Assign continues it.
func (w *worker) complete(p *preparation, assign *clusterpb.Assign) (*replica, error) {
	if p == nil {
		return newReplica(assign.Log, assign.HistoryFrom, w.keys)
	}
	r, err := p.load()
	if err != nil {
		return nil, err
	}
	return r, r.Follow(assign.Log)
}

// prepare starts to load a room that may be about to come here.
func (w *worker) prepare(shard int, m *clusterpb.Prepare) {
	log := m.Log
	answer := &clusterpb.Prepared{Room: log.GetRoom(), Epoch: log.GetClaim().GetEpoch(), Position: log.GetFirst() + uint64(len(log.GetRecords())) - 1}
	p := &preparation{
		epoch: room.Epoch(answer.Epoch), last: answer.Position, at: w.now(),
		load: sync.OnceValues(func() (*replica, error) {
			r, err := newReplica(log, m.HistoryFrom, //mutant:history-from
				w.keys)
			if err == nil {
				r.keyring.derive(r.State().Members())
			}
			return r, err
		}),
	}
	w.mu.Lock()
	w.preparations[answer.Room] = p
	w.mu.Unlock()
	if actor.Signal(w.takeovers); !m.Standby {
		w.handoffLinks.open(log.GetClaim().GetOwner())
	}
	w.background(func() {
		// What is wrong with a log is for its owner to report.
		if _, err := p.load(); err == nil && !m.Standby {
			w.store.Send(shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Prepared{Prepared: answer}})
		}
	})
}

// takePreparation returns the preparation that an Assign continues without a gap, or nil.
// A record that was skipped could be a ceiling that the old owner has used.
func (w *worker) takePreparation(assign *clusterpb.Assign) *preparation {
	rest := assign.Log
	p := w.preparations[rest.Room]
	delete(w.preparations, rest.Room)
	if p == nil || assign.Prepared != p.last || //mutant:prepared-position
		rest.First != p.last+1 || //mutant:prepared-gap
		room.Before(rest.Claim) != p.epoch {
		return nil
	}
	return p
}
