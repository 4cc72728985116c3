package roomlog

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// MaxRoomSize is what an owner must keep its room's snapshot and records within.
	MaxRoomSize = 48 << 20
	// hardLimit is where appends are refused, so that a room always fits in one message
	// to its next owner. The difference lets the owner of a full log commit what it
	// has proposed, and go on while its snapshot is written.
	hardLimit = 60 << 20
)

// Why a PendingBatch refuses a write.
var (
	ErrFenced   = errors.New("the writer does not own the room under that epoch")
	ErrPosition = errors.New("the position is out of order")
	ErrTooLarge = errors.New("the room's log is too large")
)

// Writer is a worker's title to a room.
type Writer struct {
	Room   string
	Epoch  uint64
	Worker uint64
}

// PendingBatch builds the next batch. Each write is checked against the table and the
// pending batch's earlier writes. The table does not change, so a batch that fails to
// commit leaves nothing to undo.
type PendingBatch struct {
	// Header starts as the table's. The caller may change Shard, Shards and Draining.
	Header Header

	table *Table
	heads map[string]head
	// sealed holds the heads of the last batch, from when it has ended until the table has it.
	sealed  map[string]head
	ended   bool
	ops     []byte
	format  uint64
	records []byte

	jobs []job
	// pieceSize is maxPiece, except in tests.
	pieceSize int
}

// head is a room as the pending batch leaves it. Its claim is nil if there is no such room.
type head struct {
	claim            *logpb.Claim
	epoch, owner     uint64
	end              uint64
	traits           Traits
	snapshotPosition uint64
	snapshotSize     int
	recordsSize      int
}

// NewPendingBatch returns a pending batch for the batches of a table.
func NewPendingBatch(t *Table) *PendingBatch {
	return &PendingBatch{table: t, format: plainFormat, heads: map[string]head{}, sealed: map[string]head{}, pieceSize: maxPiece}
}

// Begin starts a batch, with any writes made since Batch. The previous one must
// have been applied, or else abandoned with no such writes.
func (d *PendingBatch) Begin(time int64) {
	d.Header = d.table.header
	d.Header.Time = max(time, d.Header.Time+1)
	if !d.ended {
		d.reset()
	}
	d.ended = false
	clear(d.sealed)
}

func (d *PendingBatch) reset() {
	d.ops, d.format = d.ops[:0], plainFormat
	clear(d.heads)
}

// Size returns the bytes of the batch's operations so far.
func (d *PendingBatch) Size() int { return len(d.ops) }

// Batch ends the batch and returns it. Append and Snapshot may start on the next
// at once, as if this one had committed. The other writes wait for Begin.
func (d *PendingBatch) Batch() []byte {
	batch := append(d.Header.appendTo(nil, d.format), d.ops...)
	d.heads, d.sealed, d.ended = d.sealed, d.heads, true
	d.reset()
	return batch
}

// Traits returns a room's traits, and whether the room exists.
func (d *PendingBatch) Traits(room string) (Traits, bool) {
	h := d.head(room)
	return h.traits, h.claim != nil
}

// Holds reports whether a writer's title is good.
func (d *PendingBatch) Holds(w Writer) bool { return d.head(w.Room).heldBy(w) }

// Claim gives a room to an owner under the next epoch, and creates the room if need be.
func (d *PendingBatch) Claim(room string, owner *logpb.Worker, cause logpb.Claim_Cause) *logpb.Claim {
	return d.ClaimAfter(nil, room, owner, cause)
}

// ClaimAfter is Claim for a room that has met crashes, which the claim records.
func (d *PendingBatch) ClaimAfter(crashes *logpb.Crashes, room string, owner *logpb.Worker, cause logpb.Claim_Cause) *logpb.Claim {
	h := d.head(room)
	claim := &logpb.Claim{Epoch: d.Header.Floor + 1, Cause: cause, Owner: owner, TimeUs: d.Header.Time, Crashes: crashes}
	if h.claim != nil {
		claim.Epoch, claim.Previous = h.epoch+1, h.claim.GetOwner()
	}
	d.op(opClaim, room, h)
	d.ops = appendString(d.ops, encode(claim))
	h.claim, h.epoch, h.owner = claim, claim.GetEpoch(), owner.GetId()
	h.end++
	d.heads[room] = h
	return claim
}

// Expect records how many people are announced for a room that exists.
func (d *PendingBatch) Expect(room string, people uint32) {
	h := d.head(room)
	h.traits.Expected = people
	d.putRecords(room, h, 0, content{})
}

// Append adds entries at a position, skipping those that the log has already.
// It reports whether the room's traits have changed.
func (d *PendingBatch) Append(w Writer, position uint64, entries [][]byte, participants, version uint32) (bool, error) {
	h := d.head(w.Room)
	if !h.heldBy(w) {
		return false, ErrFenced
	}
	if position == 0 || position > h.end+1 {
		return false, ErrPosition
	}
	known := h.end + 1 - position
	if known >= uint64(len(entries)) {
		return false, nil
	}
	d.records = d.records[:0]
	for _, entry := range entries[known:] {
		d.records = appendRecord(d.records, fieldRecordEntry, entry)
	}
	if h.snapshotSize+h.recordsSize+len(d.records) > hardLimit {
		return false, ErrTooLarge
	}
	before := h.traits
	h.traits.Participants, h.traits.Version = participants, max(version, before.Version)
	d.putRecords(w.Room, h, uint64(len(entries))-known, content{bytes: d.records})
	return h.traits != before, nil
}

// Snapshot replaces a room's snapshot, and drops the records before keepFrom
// that it covers. A large state is kept for ChunkedWrite, which may yet drop it.
func (d *PendingBatch) Snapshot(w Writer, position uint64, state []byte, keepFrom uint64) error {
	h, keepFrom, err := d.checkSnapshot(w, position, len(state), keepFrom)
	switch {
	case err != nil:
	case len(state) > d.pieceSize:
		d.enqueue(job{Writer: w, position: position, keepFrom: keepFrom, state: state})
	default:
		d.putSnapshot(w.Room, h, position, keepFrom, content{bytes: state})
	}
	return err
}

// checkSnapshot returns the room's head, and the first record to keep.
func (d *PendingBatch) checkSnapshot(w Writer, position uint64, size int, keepFrom uint64) (head, uint64, error) {
	h := d.head(w.Room)
	switch {
	case !h.heldBy(w):
		return h, 0, ErrFenced
	case position > h.end || position < h.snapshotPosition:
		return h, 0, ErrPosition
	case size > MaxRoomSize:
		return h, 0, ErrTooLarge
	case size+h.recordsSize > MaxRoomSize*3/4:
		if position < h.end && size+h.recordsSize-d.table.rooms[w.Room].sizeThrough(position) > hardLimit {
			return h, 0, ErrTooLarge
		}
		keepFrom = position + 1 // History gives way before the room does.
	}
	return h, min(keepFrom, position+1), nil
}

// Delete removes a room. No later room of any name will reuse its epochs.
func (d *PendingBatch) Delete(w Writer) error {
	h := d.head(w.Room)
	if !h.heldBy(w) {
		return ErrFenced
	}
	d.op(opDelete, w.Room, h)
	d.Header.Floor = max(d.Header.Floor, w.Epoch)
	d.heads[w.Room] = head{}
	return nil
}

// Rewrite copies a room into this batch, so that it needs no earlier one, or
// leaves a large one for ChunkedWrite. It does nothing if the room is gone or the pending batch has changed it.
func (d *PendingBatch) Rewrite(name string) {
	room := d.table.rooms[name]
	switch _, changed := d.heads[name]; {
	case changed || room == nil:
	case room.size() > d.pieceSize:
		d.enqueue(job{Writer: Writer{Room: name}})
	default:
		d.putRoom(room, content{bytes: room.snapshot}, content{bytes: room.records})
	}
}

func (d *PendingBatch) putRoom(room *Room, snapshot, records content) {
	h := d.head(room.Name)
	d.op(opDelete, room.Name, h)
	h.end, h.recordsSize = room.first-1, 0
	d.putRecords(room.Name, h, room.End-h.end, records)
	d.putSnapshot(room.Name, d.heads[room.Name], room.snapshotPosition, room.first, snapshot)
}

func (d *PendingBatch) putRecords(room string, h head, count uint64, records content) {
	d.op(records.kind(opRecords), room, h)
	d.ops = records.appendTo(appendNumbers(d.ops, count))
	h.end += count
	h.recordsSize += records.size()
	d.heads[room] = h
}

func (d *PendingBatch) putSnapshot(room string, h head, position, keepFrom uint64, state content) {
	d.op(state.kind(opSnapshot), room, h)
	d.ops = appendString(d.ops, encode(h.claim))
	d.ops = state.appendTo(appendNumbers(d.ops, position, keepFrom))
	h.snapshotPosition, h.snapshotSize = position, state.size()
	d.heads[room] = h
}

func (d *PendingBatch) op(kind uint64, room string, h head) {
	d.ops = appendString(appendNumbers(d.ops, kind), room)
	d.ops = appendNumbers(d.ops, h.end, uint64(h.traits.Participants), uint64(h.traits.Version), uint64(h.traits.Expected))
}

func (d *PendingBatch) head(name string) head {
	if h, ok := d.heads[name]; ok {
		return h
	}
	if h, ok := d.sealed[name]; ok {
		return h
	}
	r := d.table.rooms[name]
	if r == nil {
		return head{}
	}
	return head{r.Claim, r.epoch, r.owner, r.End, r.Traits, r.snapshotPosition, len(r.snapshot), len(r.records)}
}

func (h head) heldBy(w Writer) bool {
	return h.claim != nil && h.epoch == w.Epoch && h.owner == w.Worker
}

func encode(claim *logpb.Claim) []byte {
	encoded, err := proto.Marshal(claim)
	if err != nil {
		panic(err) // Only invalid UTF-8 fails, and a claim's strings came out of parsed messages.
	}
	return encoded
}
