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
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
)

// Table is the sum of the committed batches. It is not safe for concurrent use.
type Table struct {
	header                    Header
	rooms                     map[string]*Room
	owners, standbys, seconds roomsByWorker
	changes                   changeLog
	saved                     savedRooms
	// size and memory are the sums over the rooms.
	size, memory int
	chunkedWrite chunkedWrite
	// expanded is space for a batch that came compressed.
	expanded []byte
}

// NewTable returns an empty table.
func NewTable() *Table {
	return &Table{rooms: map[string]*Room{}, owners: roomsByWorker{}, standbys: roomsByWorker{}, seconds: roomsByWorker{}, saved: savedRooms{pages: map[pageKey]page{}}}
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
		horizon = min(horizon, s.Since)
		if s.Since < cutoff {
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
	batch, err := expand(batch, &t.expanded)
	if err != nil {
		return err
	}
	r := &reader{data: batch}
	header, format, err := readHeader(r)
	if err != nil {
		return err
	}
	t.begin(header, format)
	for o := (operation{}); r.left() > 0; {
		if err := o.read(r); err != nil {
			return err
		}
		change, err := t.apply(&o)
		if err != nil {
			return err
		}
		t.changes.note(change)
	}
	return nil
}

// begin takes a batch's header.
func (t *Table) begin(header Header, format uint64) {
	newEra := header.Era != t.header.Era
	if newEra && format != newEraFormat {
		*t = *NewTable()
	}
	t.header = header
	if newEra {
		t.changes = changeLog{base: uint64(header.Time)}
	}
	t.changes.trim()
}

// apply returns the change that an operation makes to who owns its room, or nil. It touches no other room.
func (t *Table) apply(o *operation) (change *Change, err error) {
	switch o.kind {
	case opPiece:
		t.chunkedWrite.add(o.from, o.payload, t.header.Time)
		return nil, nil
	case opPage:
		t.saved.put(pageKey(o.name), o.payload, t.header.Time)
		return nil, nil
	}
	room := t.rooms[string(o.name)]
	if room == nil {
		room = &Room{Name: string(o.name), End: o.end, first: o.end + 1}
		t.rooms[room.Name], t.memory = room, t.memory+room.memory()
	}
	if room.End != o.end {
		return nil, fmt.Errorf("%w: room %q ends at %d, not %d", errDamaged, o.name, room.End, o.end)
	}
	room.Traits = o.traits

	t.size, t.memory = t.size-room.Size(), t.memory-room.memory()
	switch o.kind &^ opChunked {
	case opRecords:
		err = t.applyRecords(room, o)
	case opClaim:
		room.add(appendRecord(nil, fieldRecordClaim, o.payload), 1, t.header.Time)
		err = t.setClaim(room, o.payload)
		change = &Change{uint64(t.header.Time), room.Name, room.epoch, room.owner}
	case opSnapshot:
		err = t.applySnapshot(room, o)
	case opStandby:
		err = t.setStandbys(room, o.payload)
	case opDelete:
		t.owners.remove(room.owner, room.Name)
		t.dropStandbys(room)
		delete(t.rooms, room.Name)
		if o.copiedForward {
			return nil, nil
		}
		return &Change{Revision: uint64(t.header.Time), Room: room.Name, Epoch: room.epoch}, nil
	}
	t.size, t.memory = t.size+room.Size(), t.memory+room.memory()
	return change, err
}

func (t *Table) applyRecords(room *Room, o *operation) error {
	switch records, time, ok := t.payload(o); {
	case o.count > hardLimit || ok && o.count > uint64(len(records)):
		return errDamaged
	case ok:
		room.add(records, o.count, time)
	default:
		room.End += o.count
		room.first, room.records, room.marks = room.End+1, nil, nil
	}
	return nil
}

func (t *Table) applySnapshot(room *Room, o *operation) error {
	state, time, _ := t.payload(o)
	if o.kind&opChunked != 0 {
		t.chunkedWrite = chunkedWrite{} // A snapshot is the last operation to use it.
	}
	if o.position > room.End || o.keepFrom > o.position+1 {
		return errDamaged
	}
	room.snapshot, room.snapshotPosition, room.snapshotTime = bytes.Clone(state), o.position, time
	room.dropBefore(o.keepFrom)
	if room.Claim != nil {
		return nil
	}
	return t.setClaim(room, o.claim)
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
