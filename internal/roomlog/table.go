// Package roomlog holds a shard's room logs in memory. The leader checks writes
// in a PendingBatch, which yields a batch of bytes. Once a batch is committed, every
// node applies it to its Table, the leader too. The package is pure.
package roomlog

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
)

// Table is the sum of the committed batches. It is not safe for concurrent use.
type Table struct {
	header           Header
	rooms            map[string]*Room
	owners, standbys roomsByWorker
	changes          changeLog
	saved            savedRooms
	// size and memory are the sums over the rooms.
	size, memory int
	chunkedWrite chunkedWrite
	// expanded is space for a batch that came compressed.
	expanded []byte
}

// NewTable returns an empty table.
func NewTable() *Table {
	return &Table{rooms: map[string]*Room{}, owners: roomsByWorker{}, standbys: roomsByWorker{}, saved: savedRooms{pages: map[pageKey]page{}}}
}

// Header returns the newest batch's header.
func (t *Table) Header() Header { return t.header }

// Room returns a room, or nil. It is valid until the next Apply.
func (t *Table) Room(name string) *Room { return t.rooms[name] }

// Rooms yields every room, in no order.
func (t *Table) Rooms() iter.Seq[*Room] { return maps.Values(t.rooms) }

// Owners yields the workers that own a room, in no order.
func (t *Table) Owners() iter.Seq[uint64] { return maps.Keys(t.owners) }

// Owner returns the name and address of one of those.
func (t *Table) Owner(worker uint64) *logpb.Worker {
	for name := range t.owners[worker] {
		return t.rooms[name].Claim.GetOwner()
	}
	return nil
}

// OwnerCount returns how many workers own a room.
func (t *Table) OwnerCount() int { return len(t.owners) }

// RoomsOf lists a worker's rooms by name.
func (t *Table) RoomsOf(worker uint64) []string { return t.owners.sorted(worker) }

// RoomCount returns the number of those.
func (t *Table) RoomCount(worker uint64) int { return len(t.owners[worker]) }

// Len returns the number of rooms that have a log.
func (t *Table) Len() int { return len(t.rooms) }

// Size returns the bytes of all snapshots, records and saved rooms.
func (t *Table) Size() int { return t.size + t.saved.size }

// Memory returns about how many bytes of a node's heap those take.
func (t *Table) Memory() int { return t.memory + t.saved.size }

// Stale is a room's log or a page of saved rooms, which needs old batches until it is copied forward.
type Stale struct {
	// Name is for Rewrite.
	Name string
	// Since is the time of the oldest of those batches, and Size the bytes of a copy.
	Since int64
	Size  int
}

func (t *Table) survey(cutoff int64) (horizon int64, stale []Stale) {
	horizon = t.header.Time
	note := func(s Stale) {
		if horizon = min(horizon, s.Since); s.Since < cutoff {
			stale = append(stale, s)
		}
	}
	for _, room := range t.rooms {
		note(Stale{room.Name, room.Since(), room.Size()})
	}
	for key, page := range t.saved.pages {
		note(Stale{key, page.time, len(page.rooms)})
	}
	slices.SortFunc(stale, func(a, b Stale) int { return cmp.Or(cmp.Compare(a.Since, b.Since), cmp.Compare(a.Name, b.Name)) })
	return horizon, stale
}

// Apply adds the next committed batch, and keeps no reference to it. After an
// error the table is useless.
//
// A new table may start at any batch that is not past the horizon. Its rooms
// are then incomplete until it has caught up with the batch that was surveyed.
func (t *Table) Apply(batch []byte) error {
	batch, err := t.expand(batch)
	if err != nil {
		return err
	}
	r := &reader{rest: batch}
	header, format, err := readHeader(r)
	if err != nil {
		return err
	}
	newEra := header.Era != t.header.Era
	if newEra && format != newEraFormat {
		*t = *NewTable()
	}
	if t.header = header; newEra {
		t.restartChanges()
	}
	t.changes.trim()
	for len(r.rest) > 0 {
		if err := t.applyOp(r); err != nil {
			return err
		}
	}
	return r.err
}

func (t *Table) applyOp(r *reader) error {
	kind := r.number()
	switch kind {
	case opPiece:
		t.chunkedWrite.add(r.number(), r.bytes(), t.header.Time)
		return r.err
	case opPage:
		t.saved.put(pageKey(r.bytes()), r.bytes(), t.header.Time)
		return r.err
	}
	name, end := r.bytes(), r.number()
	if end > math.MaxInt64 {
		return errDamaged
	}
	room := t.rooms[string(name)]
	if room == nil {
		room = &Room{Name: string(name), End: end, first: end + 1}
		t.rooms[room.Name], t.memory = room, t.memory+room.memory()
	}
	if room.End != end {
		return fmt.Errorf("%w: room %q ends at %d, not %d", errDamaged, name, room.End, end)
	}
	room.Traits = readTraits(r)

	t.size, t.memory = t.size-room.Size(), t.memory-room.memory()
	switch kind {
	case opRecords, opRecords | opChunked:
		if err := t.applyRecords(room, r, kind != opRecords); err != nil {
			return err
		}
	case opClaim:
		claim := r.bytes()
		room.add(appendRecord(nil, fieldRecordClaim, claim), 1, t.header.Time)
		if err := t.setClaim(room, claim); err != nil {
			return err
		}
		t.noteChange(room.Name, room.epoch, room.owner)
	case opSnapshot, opSnapshot | opChunked:
		if err := t.applySnapshot(room, r, kind != opSnapshot); err != nil {
			return err
		}
	case opStandby:
		if err := t.setStandby(room, r.bytes()); err != nil {
			return err
		}
	case opDelete:
		t.noteDeletion(room, *r)
		t.owners.remove(room.owner, room.Name)
		t.standbys.remove(room.Standby.GetId(), room.Name)
		delete(t.rooms, room.Name)
		return r.err
	default:
		return errDamaged
	}
	t.size, t.memory = t.size+room.Size(), t.memory+room.memory()
	return r.err
}

func (t *Table) applyRecords(room *Room, r *reader, chunked bool) error {
	count := r.number()
	switch records, time, ok := t.payload(r, chunked); {
	case count > hardLimit || ok && count > uint64(len(records)):
		return errDamaged
	case ok:
		room.add(records, count, time)
	default:
		room.End += count
		room.first, room.records, room.marks = room.End+1, nil, nil
	}
	return nil
}

func (t *Table) applySnapshot(room *Room, r *reader, chunked bool) error {
	claim, position, keepFrom := r.bytes(), r.number(), r.number()
	state, time, _ := t.payload(r, chunked)
	if chunked {
		t.chunkedWrite = chunkedWrite{} // A snapshot is the last operation to use it.
	}
	if position > room.End || keepFrom > position+1 {
		return errDamaged
	}
	room.snapshot, room.snapshotPosition, room.snapshotTime = bytes.Clone(state), position, time
	room.dropBefore(keepFrom)
	if room.Claim != nil {
		return nil
	}
	return t.setClaim(room, claim)
}

func (t *Table) setClaim(room *Room, encoded []byte) error {
	claim := &logpb.Claim{}
	if err := proto.Unmarshal(encoded, claim); err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	t.owners.remove(room.owner, room.Name)
	room.Claim, room.epoch, room.owner = claim, claim.GetEpoch(), claim.GetOwner().GetId()
	t.owners.add(room.owner, room.Name)
	return nil
}
