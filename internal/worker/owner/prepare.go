package owner

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A replica that follows a log keeps up to maxOlderRecords bytes from before the snapshot, as
// the store would send. An owner fetches the rest.
const maxOlderRecords = 32 << 10

// loadedRoom is a room's replica, and what the store has of the room besides.
type loadedRoom struct {
	*replica.Replica
	keyring          keyring
	snapshotPosition uint64
	snapshotSize     int
	// oldestStored is the oldest position that the store holds, or 0 if the replica has that too.
	oldestStored uint64
}

// sideBySide leaves a core to the forwarding loops and the heartbeats, which would wait behind any further goroutines.
func sideBySide(tasks []func()) {
	if cores := max(runtime.GOMAXPROCS(0)-1, 1); len(tasks) > 0 {
		shares := slices.Collect(slices.Chunk(tasks, (len(tasks)+cores-1)/cores))
		actor.Together(shares, func(_ int, share []func()) { replica.InTurn(share) })
	}
}

func newReplica(log *logpb.Log, oldestStored uint64, keys replica.Sealer, parallel replica.Parallel) (r *loadedRoom, err error) {
	r = &loadedRoom{keyring: keyring{room: log.Room, sealer: keys}, snapshotPosition: log.SnapshotPosition, snapshotSize: len(log.Snapshot), oldestStored: oldestStored}
	r.Replica, err = replica.New(log, keys, parallel)
	return r, err
}

// follow applies the next records, and drops those that the store has dropped. A store of the previous release does not say which those are.
func (r *loadedRoom) follow(rest *logpb.Log, kept *clusterpb.Kept) error {
	if err := r.Follow(rest); err != nil || kept == nil {
		return err
	}
	r.snapshotPosition, r.snapshotSize, r.oldestStored = kept.SnapshotPosition, int(kept.SnapshotSize), 0
	r.DropThrough(kept.First - 1)                                         //mutant:trim-copy
	if r.SizeAfter(0)-r.SizeAfter(r.snapshotPosition) > maxOlderRecords { //mutant:trim-older
		r.DropThrough(r.snapshotPosition)
	}
	if kept.First < r.First() { //mutant:copy-lacks-older
		r.oldestStored = kept.First
	}
	return nil
}

// Preparation is a copy of a room that a likely successor keeps ahead of its claim: as the room's standby, for
// a drain, or while the owner is suspected. It holds no index, and has no effect outside the worker's memory.
//
// The store's messages are taken quickly and in order, under the worker's lock. Load applies them later, on any goroutine.
type Preparation struct {
	keys replica.Sealer
	// These describe the log, through the last message taken.
	lineage uint64
	epoch   epochs.Epoch
	last    uint64
	// unloaded has the messages that are yet to be applied.
	unloaded   *actor.Mailbox[*clusterpb.Prepare]
	videoBytes atomic.Int64

	mu      sync.Mutex
	replica *loadedRoom
	err     error
}

// NewPreparation takes a Prepare that has a whole log.
func NewPreparation(m *clusterpb.Prepare, keys replica.Sealer) *Preparation {
	p := &Preparation{keys: keys, lineage: m.Kept.GetLineage(), epoch: epochs.Epoch(m.Log.GetClaim().GetEpoch()), unloaded: actor.NewMailbox[*clusterpb.Prepare]()}
	p.add(m)
	return p
}

func (p *Preparation) add(m *clusterpb.Prepare) {
	p.last = m.Log.GetFirst() + uint64(len(m.Log.GetRecords())) - 1
	p.unloaded.PostQuietly(m)
}

// Extend takes a Prepare that has only newer records, and reports whether they follow the preparation's.
func (p *Preparation) Extend(m *clusterpb.Prepare) bool {
	follows := p.followedBy(m.Log, m.Prepared, m.Kept, epochs.Epoch(m.Log.GetClaim().GetEpoch()))
	if follows {
		p.add(m)
	}
	return follows
}

// ContinuedBy reports whether an Assign's records follow the preparation's.
func (p *Preparation) ContinuedBy(assign *clusterpb.Assign) bool {
	return p.followedBy(assign.Log, assign.Prepared, assign.Kept, epochs.Before(assign.Log.Claim))
}

// followedBy refuses a gap, since a record that was skipped could be a ceiling that the old owner has used.
// It also refuses another lineage of the store, which may have had other records at the preparation's positions.
func (p *Preparation) followedBy(rest *logpb.Log, after uint64, kept *clusterpb.Kept, epoch epochs.Epoch) bool {
	misfit := after != p.last || //mutant:prepared-position
		rest.GetFirst() != p.last+1 || //mutant:prepared-gap
		kept.GetLineage() != p.lineage || //mutant:prepared-lineage
		epoch != p.epoch
	return !misfit
}

// Position returns the epoch of the log, and the position of the last record that has been taken.
func (p *Preparation) Position() (epoch, position uint64) { return uint64(p.epoch), p.last }

// Load applies all that has been taken, and derives the participants' ciphers.
func (p *Preparation) Load() (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer func() {
		if cause := recover(); cause != nil {
			p.err = actor.Panicked(cause)
		}
		err = p.err
	}()
	// Once an owner has the replica, there is no message left, and so a late call does not touch it.
	for m, found := p.unloaded.Next(); found; m, found = p.unloaded.Next() {
		switch {
		case p.err != nil:
		case p.replica == nil && m.Routine: // Nobody is waiting.
			p.replica, p.err = newReplica(m.Log, m.HistoryFrom, p.keys, replica.InTurn)
		case p.replica == nil:
			p.replica, p.err = newReplica(m.Log, m.HistoryFrom, p.keys, sideBySide)
		default:
			p.err = p.replica.follow(m.Log, m.Kept)
		}
		if p.err == nil {
			members := p.replica.State().Members()
			p.replica.keyring.derive(members)
			p.videoBytes.Store(plane.VideoBytes(len(members), p.replica.State().Tracks()))
		}
	}
	return nil
}

// VideoBytes returns the memory that the room's video would take, as of the last Load.
func (p *Preparation) VideoBytes() int64 { return p.videoBytes.Load() }

// complete returns the replica through an Assign's claim. The preparation is nil unless the Assign continues it.
func (p *Preparation) complete(assign *clusterpb.Assign, keys replica.Sealer) (*loadedRoom, error) {
	if p == nil {
		return newReplica(assign.Log, assign.HistoryFrom, keys, sideBySide)
	}
	if err := p.Load(); err != nil {
		return nil, err
	}
	p.mu.Lock()
	loaded := p.replica
	p.replica = nil // It is the owner's alone from now on.
	p.mu.Unlock()
	return loaded, loaded.follow(assign.Log, assign.Kept)
}
