package roomlog

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// MaxRoomSize is what an owner must keep its room's snapshot and records within.
	MaxRoomSize = 48 << 20
	// KeptSize is what is left of a room that a snapshot finds over trimSize. Its oldest history goes.
	KeptSize = 26 << 20
	trimSize = MaxRoomSize * 3 / 4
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

// PendingBatch builds the next batch. Each write is checked against the table, the
// batches that are still being committed and this one's earlier writes. The table
// does not change, so a batch that fails to commit leaves nothing to undo.
type PendingBatch struct {
	// Header starts as the last batch's. The caller may change Shard, Shards and Draining.
	Header Header

	table *Table
	// inFlight has the batches that have ended and that the table lacks, oldest first.
	inFlight []sealedBatch
	heads    map[string]head
	// pages has the pages of saved rooms that this batch changes.
	pages map[pageKey]pageRooms
	// spare is the maps of batches that the table has, for reuse.
	spare   []map[string]head
	ops     []byte
	format  uint64
	records []byte
	// blocked means that a room could not be copied forward, as it has changes in flight.
	blocked bool

	jobs []job
	// pieceSize is maxPiece, except in tests.
	pieceSize int
}

type sealedBatch struct {
	header Header
	heads  map[string]head
	pages  map[pageKey]pageRooms
	// hasPiece means that it goes on with a chunked write.
	hasPiece bool
}

// head is a room as the pending batch leaves it. Its claim is nil if there is no such room.
type head struct {
	claim            *logpb.Claim
	standbys         Standbys
	epoch, owner     uint64
	end              uint64
	traits           Traits
	snapshotPosition uint64
	snapshotSize     int
	// recordsSize may count records that a snapshot in flight drops. Of it, added is this batch's.
	recordsSize, added int
	// changed means that the table lacks some of this.
	changed bool
}

// NewPendingBatch returns a pending batch for the batches of a table.
func NewPendingBatch(t *Table) *PendingBatch {
	return &PendingBatch{table: t, format: plainFormat, heads: map[string]head{}, pieceSize: maxPiece}
}

// Begin starts a batch, and drops any writes made since the last one ended.
func (d *PendingBatch) Begin(time int64) {
	for len(d.inFlight) > 0 && d.inFlight[0].header.Time <= d.table.header.Time {
		clear(d.inFlight[0].heads)
		d.spare, d.inFlight = append(d.spare, d.inFlight[0].heads), slices.Delete(d.inFlight, 0, 1)
	}
	d.Header = d.table.header
	if n := len(d.inFlight); n > 0 {
		d.Header = d.inFlight[n-1].header
	}
	d.Header.Time = max(time, d.Header.Time+1)
	d.ops, d.format, d.blocked, d.pages = d.ops[:0], plainFormat, false, nil
	clear(d.heads)
}

// Size returns the bytes of the batch's operations so far.
func (d *PendingBatch) Size() int { return len(d.ops) }

// Batch ends the batch and returns it. Later batches take it as committed, so it
// must be, before any of them. If it fails, the PendingBatch is of no further use.
func (d *PendingBatch) Batch() []byte {
	batch := append(d.Header.appendTo(nil, d.format), d.ops...)
	d.inFlight = append(d.inFlight, sealedBatch{d.Header, d.heads, d.pages, d.format == chunkedFormat})
	if n := len(d.spare); n > 0 {
		d.heads, d.spare = d.spare[n-1], d.spare[:n-1]
	} else {
		d.heads = map[string]head{}
	}
	d.ops, d.format, d.pages = d.ops[:0], plainFormat, nil
	return compress(batch)
}

// Blocked reports whether a copy in this batch had to wait for batches in flight.
// It is sure to succeed in a batch that begins with none.
func (d *PendingBatch) Blocked() bool { return d.blocked }

// ChangesRooms reports whether this batch, or one in flight, changes any room.
func (d *PendingBatch) ChangesRooms() bool {
	return len(d.heads) > 0 || slices.ContainsFunc(d.inFlight, func(b sealedBatch) bool { return len(b.heads) > 0 })
}

// Holder returns a room's newest claim, or nil if there is no such room.
func (d *PendingBatch) Holder(room string) *logpb.Claim { return d.head(room).claim }

// Traits returns a room's traits, and whether the room exists.
func (d *PendingBatch) Traits(room string) (Traits, bool) {
	h := d.head(room)
	return h.traits, h.claim != nil
}

// Holds reports whether a writer's title is good.
func (d *PendingBatch) Holds(w Writer) bool { return d.head(w.Room).heldBy(w) }

// Claim gives a room to an owner under the next epoch, and creates the room if need be.
func (d *PendingBatch) Claim(room string, owner *logpb.Worker, cause logpb.Claim_Cause) *logpb.Claim {
	return d.PutClaim(room, &logpb.Claim{Owner: owner, Cause: cause})
}

// PutClaim is Claim for one that says more. It fills in the epoch, the era, the time and the previous owner.
func (d *PendingBatch) PutClaim(room string, claim *logpb.Claim) *logpb.Claim {
	return d.claimAbove(room, claim, 0)
}

// claimAbove is PutClaim for a claim that must also outrank some epoch.
func (d *PendingBatch) claimAbove(room string, claim *logpb.Claim, epoch uint64) *logpb.Claim {
	h := d.head(room)
	claim.Epoch, claim.Era, claim.TimeUs = d.Header.Floor+1, d.Header.Era, d.Header.Time
	if h.claim != nil {
		claim.Epoch, claim.Previous = max(nextEpoch(h.claim, claim, d.Header.Floor), epoch+1), h.claim.GetOwner()
		if claim.Epoch != h.epoch+1 {
			claim.PreviousEpoch = h.epoch
		}
	}
	d.op(opClaim, room, h)
	d.ops = appendString(d.ops, encode(claim))
	h.claim, h.epoch, h.owner = claim, claim.GetEpoch(), claim.GetOwner().GetId()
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

// End records an owner's word that its room's meeting is over, and reports whether that is news.
func (d *PendingBatch) End(w Writer) bool {
	h := d.head(w.Room)
	if !h.heldBy(w) || h.traits.Ended {
		return false
	}
	h.traits.setEnded(true)
	d.putRecords(w.Room, h, 0, content{})
	return true
}

// Lacks reports whether some entries at a position would follow on in a writer's log, and add to it.
func (d *PendingBatch) Lacks(w Writer, position uint64, entries int) bool {
	h := d.head(w.Room)
	return h.heldBy(w) && position <= h.end+1 && position+uint64(entries) > h.end+1
}

// Append adds entries at a position, skipping those that the log has already.
// It takes the owner's word for all traits but Expected, and reports whether they have changed.
func (d *PendingBatch) Append(w Writer, position uint64, entries [][]byte, told Traits) (bool, error) {
	h := d.head(w.Room)
	if !h.heldBy(w) {
		return false, ErrFenced
	}
	if position == 0 || position > h.end+1 {
		return false, ErrPosition
	}
	known := h.end + 1 - position //mutant:known-entries
	if known >= uint64(len(entries)) {
		// A copy that comes late tells of the room as it was, and the next meeting may have begun since.
		return told.Ended && known == uint64(len(entries)) && d.End(w), nil
	}
	d.records = d.records[:0]
	for _, entry := range entries[known:] {
		d.records = appendRecord(d.records, fieldRecordEntry, entry)
	}
	if h.snapshotSize+h.recordsSize+len(d.records) > hardLimit {
		return false, ErrTooLarge
	}
	before := h.traits
	h.traits.Participants, h.traits.Version = told.Participants, max(told.Version, before.Version)
	h.traits.setEnded(told.Ended)
	d.putRecords(w.Room, h, uint64(len(entries))-known, content{bytes: d.records})
	return h.traits != before, nil
}

// Snapshot replaces a room's snapshot, and drops the records before keepFrom
// that it covers. A large state is kept for ChunkedWrite, which may yet drop it. So is one that
// would end a copy of the room, unless the room needs the space.
func (d *PendingBatch) Snapshot(w Writer, position uint64, state []byte, keepFrom uint64) error {
	h, keepFrom, err := d.checkSnapshot(w, position, len(state), keepFrom)
	switch {
	case err != nil:
	case len(state) > d.pieceSize, len(state) > 0 && d.copying(w.Room) && len(state)+h.recordsSize <= trimSize:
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
	case size+h.recordsSize > trimSize:
		room := d.table.rooms[w.Room]
		if position < h.end && size+h.recordsSize-room.sizeThrough(position) > hardLimit {
			return h, 0, ErrTooLarge
		}
		keepFrom = max(keepFrom, room.firstWithout(size+h.recordsSize-KeptSize)) // History gives way before the room does.
	}
	return h, min(keepFrom, position+1), nil
}

// Delete removes a room's log. No later room of any name will reuse its epochs. If the room is saved, it was in use until now.
func (d *PendingBatch) Delete(w Writer) error {
	h := d.head(w.Room)
	if !h.heldBy(w) {
		return ErrFenced
	}
	d.op(opDelete, w.Room, h)
	d.Header.Floor = max(d.Header.Floor, w.Epoch)
	d.heads[w.Room] = head{}
	if saved, ok := d.Saved(w.Room); ok && saved.Expires != d.expiry() {
		d.Save(w.Room, saved.Settings)
	}
	return nil
}

// Rewrite copies what is Stale into this batch, so that it needs no earlier one, or leaves
// a large one for ChunkedWrite. It reports false if it must be asked again, as the
// table lacks changes to the room.
func (d *PendingBatch) Rewrite(name string) bool {
	switch room := d.table.rooms[name]; {
	case d.table.saved.pages[name].rooms != nil:
		d.rewritePage(name)
	case room == nil:
	case room.Size() > d.pieceSize:
		d.enqueue(job{Writer: Writer{Room: name}})
	default:
		return d.putRoom(room, content{bytes: room.snapshot}, content{bytes: room.records})
	}
	return true
}

// putRoom copies the table's room, and reports false if that is out of date.
func (d *PendingBatch) putRoom(room *Room, snapshot, records content) bool {
	h := d.head(room.Name)
	if h.changed {
		d.blocked = true
		return false
	}
	d.op(opDelete, room.Name, h)
	h.end, h.added = room.first-1, -records.size()
	d.putRecords(room.Name, h, room.End-h.end, records)
	d.putSnapshot(room.Name, d.heads[room.Name], room.snapshotPosition, room.first, snapshot)
	return true
}

func (d *PendingBatch) putRecords(room string, h head, count uint64, records content) {
	d.op(records.kind(opRecords), room, h)
	d.ops = records.appendTo(appendNumbers(d.ops, count))
	h.end += count
	h.added += records.size()
	d.heads[room] = h
}

func (d *PendingBatch) putSnapshot(room string, h head, position, keepFrom uint64, state content) {
	d.op(state.kind(opSnapshot), room, h)
	d.ops = appendString(d.ops, encode(h.claim))
	d.ops = state.appendTo(appendNumbers(d.ops, position, keepFrom))
	h.snapshotPosition, h.snapshotSize = position, state.size()
	d.heads[room] = h
	if h.standbys.Standby != nil {
		d.putStandbys(room, h)
	}
}

func (d *PendingBatch) op(kind uint64, room string, h head) {
	d.ops = appendString(appendNumbers(d.ops, kind), room)
	d.ops = h.traits.appendTo(appendNumbers(d.ops, h.end))
}

func (d *PendingBatch) head(name string) (h head) {
	if r := d.table.rooms[name]; r != nil {
		h = head{
			claim: r.Claim, standbys: r.Standbys, epoch: r.epoch, owner: r.owner, end: r.End, traits: r.Traits,
			snapshotPosition: r.snapshotPosition, snapshotSize: len(r.snapshot), recordsSize: len(r.records),
		}
	}
	for i := range d.inFlight {
		h.advance(d.inFlight[i].heads, name)
	}
	h.added = 0
	h.advance(d.heads, name)
	return h
}

// advance takes what a later batch has done to the room, if anything. The size of the
// records is summed afresh each time, since only the table knows what a snapshot drops.
func (h *head) advance(heads map[string]head, name string) {
	if later, ok := heads[name]; ok {
		later.recordsSize, later.changed = h.recordsSize+later.added, true
		*h = later
	}
}

func (h head) heldBy(w Writer) bool {
	return h.claim != nil && h.epoch == w.Epoch && //mutant:held-epoch
		h.owner == w.Worker //mutant:held-owner
}

func encode(m proto.Message) []byte {
	encoded, err := proto.Marshal(m)
	if err != nil {
		panic(err) // Only invalid UTF-8 fails, and the strings came out of parsed messages.
	}
	return encoded
}
