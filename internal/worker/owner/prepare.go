package owner

import (
	"sync"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// loadedRoom is a room's replica, and what the store has of the room besides.
type loadedRoom struct {
	*replica.Replica
	keyring          keyring
	snapshotPosition uint64
	snapshotSize     int
	// oldestStored is the oldest position that the store holds, or 0 if the replica has that too.
	oldestStored uint64
}

// Preparation is a replica that a likely successor makes ahead of its claim, for a drain or
// while the owner is suspected. It holds no index, and has no effect outside the worker's memory.
type Preparation struct {
	// These describe the log that it is made from.
	epoch epochs.Epoch
	last  uint64
	// load makes the replica, or waits for the goroutine that is making it.
	load func() (*loadedRoom, error)
}

func sideBySide(tasks []func()) { actor.Together(tasks, func(_ int, task func()) { task() }) }

func newReplica(log *logpb.Log, oldestStored uint64, keys replica.Sealer) (r *loadedRoom, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = actor.Panicked(cause)
		}
	}()
	r = &loadedRoom{keyring: keyring{room: log.Room, sealer: keys}, snapshotPosition: log.SnapshotPosition, snapshotSize: len(log.Snapshot), oldestStored: oldestStored}
	r.Replica, err = replica.New(log, keys, sideBySide)
	return r, err
}

// complete returns the replica through an Assign's claim. The preparation is nil unless the Assign continues it.
func (p *Preparation) complete(assign *clusterpb.Assign, keys replica.Sealer) (*loadedRoom, error) {
	if p == nil {
		return newReplica(assign.Log, assign.HistoryFrom, keys)
	}
	r, err := p.load()
	if err != nil {
		return nil, err
	}
	return r, r.Follow(assign.Log)
}

// NewPreparation returns one that has yet to be loaded.
func NewPreparation(m *clusterpb.Prepare, keys replica.Sealer) *Preparation {
	log := m.Log
	return &Preparation{
		epoch: epochs.Epoch(log.GetClaim().GetEpoch()), last: log.GetFirst() + uint64(len(log.GetRecords())) - 1,
		load: sync.OnceValues(func() (*loadedRoom, error) {
			r, err := newReplica(log, m.HistoryFrom, //mutant:history-from
				keys)
			if err == nil {
				r.keyring.derive(r.State().Members())
			}
			return r, err
		}),
	}
}

// Load makes the replica, and returns the position of its last record.
func (p *Preparation) Load() (position uint64, err error) {
	_, err = p.load()
	return p.last, err
}

// ContinuedBy reports whether an Assign continues the preparation without a gap.
// A record that was skipped could be a ceiling that the old owner has used.
func (p *Preparation) ContinuedBy(assign *clusterpb.Assign) bool {
	gap := assign.Prepared != p.last || //mutant:prepared-position
		assign.Log.First != p.last+1 || //mutant:prepared-gap
		epochs.Before(assign.Log.Claim) != p.epoch
	return !gap
}
