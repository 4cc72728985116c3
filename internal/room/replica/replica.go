// Package replica keeps a worker's copy of a room's log: it loads and follows the log, writes
// it for the room's owner, and finds in it what a returning client has missed.
package replica

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Replica is a copy of a room: the recent part of its log, and the state that the log adds
// up to.
// It holds no SRTP key in the clear and has no effects, so making one is always safe.
type Replica struct {
	Journal
	state    *room.State
	claim    *logpb.Claim
	parallel Parallel
}

// ErrEpochUsed means that a log has entries under its newest claim, so some owner
// has already begun that epoch's index blocks.
var ErrEpochUsed = errors.New("the epoch has been run before")

// Load returns the state at the end of a log.
func Load(log *logpb.Log) (*room.State, error) {
	r, err := New(log, nil, InTurn)
	if err != nil {
		return nil, err
	}
	return r.state, nil
}

// New restores a log's snapshot and applies the records after it.
func New(log *logpb.Log, keys Sealer, parallel Parallel) (*Replica, error) {
	position, first, records := log.GetSnapshotPosition(), log.GetFirst(), log.GetRecords()
	if len(records) == 0 || first+uint64(len(records)) <= position {
		first, records = position+1, nil
	}
	if first > position+1 {
		return nil, fmt.Errorf("the log has a hole between positions %d and %d", position, first)
	}
	history, tail := records[:position+1-first], records[position+1-first:]

	var d decoder
	snapshot, entries := d.snapshot(log.GetSnapshot()), d.entries(position+1, tail)
	if err := d.run(parallel); err != nil {
		return nil, err
	}
	if snapshot.Position != position {
		return nil, fmt.Errorf("the snapshot is of position %d, not %d", snapshot.Position, position)
	}
	r := &Replica{Journal: newJournal(log.GetRoom(), keys, first, len(records)), state: room.Restore(snapshot), claim: log.GetClaim(), parallel: parallel}
	for _, record := range history {
		r.add(record)
	}
	for i, record := range tail {
		r.apply(record, entries[i])
	}
	return r, nil
}

// State is what the log adds up to. A writer's includes all that it has proposed.
func (r *Replica) State() *room.State { return r.state }

// Claim is the log's newest claim.
func (r *Replica) Claim() *logpb.Claim { return r.claim }

// Follow applies the records that come directly after the replica's. It refuses
// a gap, since a record that was skipped could be a ceiling that an owner has used.
func (r *Replica) Follow(rest *logpb.Log) error {
	if rest.GetFirst() != r.Last()+1 { //mutant:follow-gap
		return fmt.Errorf("position %d does not follow %d", rest.GetFirst(), r.Last())
	}
	var d decoder
	entries := d.entries(rest.First, rest.Records)
	if err := d.run(r.parallel); err != nil {
		return err
	}
	for i, record := range rest.Records {
		r.apply(record, entries[i]) //mutant:apply-tail
	}
	r.claim = cmp.Or(rest.Claim, r.claim)
	return nil
}

// apply takes the next record. Its entry, which is nil for a claim, becomes the state's own.
func (r *Replica) apply(record *logpb.Record, entry *logpb.Entry) {
	if claim := record.GetClaim(); claim != nil {
		r.state.Claim(claim)
		entry, _ = room.EntryOf(r.state.Position(), record) // A claim needs no decoding.
	} else {
		r.state.Absorb(entry)
	}
	r.add(record)
	r.index(entry)
}

// Promote makes the replica the log's writer under an epoch, whose claim must be the last record.
func (r *Replica) Promote(epoch epochs.Epoch) (*Writer, error) {
	if len(r.records) == 0 || epochs.Epoch(r.At(r.Last()).Claim.GetEpoch()) != epoch {
		return nil, ErrEpochUsed
	}
	return &Writer{Replica: r, committed: r.Last(), sent: r.Last()}, nil
}
