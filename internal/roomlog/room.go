package roomlog

import (
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwork/lantern/proto/logpb"
)

// Field numbers in record.proto.
const (
	fieldLogRecords  = 6
	fieldRecordEntry = 1
	fieldRecordClaim = 2
)

// markEvery is how finely a room remembers which batches hold its records, in microseconds.
const markEvery = 4_000_000

// roomOverhead stands for a room's claim and standbys, its entries in maps and what a leader keeps to place it.
const roomOverhead = 1 << 10

// Traits is what placement needs to know about a room.
type Traits struct {
	Participants uint32
	// Version is the oldest worker version that can run the room.
	Version uint32
	// Expected is how many people the app announced, or 0.
	Expected uint32
	// Ended means that the meeting is over, and only its log is kept.
	Ended bool
}

// setEnded drops the announcement of a meeting that ends. One that comes later is for the next.
func (t *Traits) setEnded(ended bool) {
	if ended && !t.Ended {
		t.Expected = 0
	}
	t.Ended = ended
}

// Room is one room's committed log. Only its Table changes it.
type Room struct {
	Name string
	// Claim is the newest claim. It is shared, and never modified.
	Claim *logpb.Claim
	Standbys
	// End is the last position.
	End uint64
	Traits
	// epoch and owner repeat the claim's, to spare each append two cache misses.
	epoch, owner uint64

	snapshot         []byte
	snapshotPosition uint64
	// snapshotTime is the time of the batch that holds the snapshot, or 0.
	snapshotTime int64

	// records holds positions first to End, encoded as the records field of a
	// Log. The collector has no pointers to follow in it, and a takeover sends
	// it without decoding it. Its bytes are never overwritten, nor are the
	// snapshot's, so an Excerpt can share them.
	records []byte
	first   uint64
	marks   []mark
	// marked is the time of the last mark.
	marked int64
}

// mark says that the records from a position on are in batches from a time on.
type mark struct {
	position uint64
	time     int64
}

// Log returns all of an Excerpt's log.
func (r *Room) Log(from uint64, withSnapshot bool) *logpb.Log {
	return r.Excerpt(from, withSnapshot).Log()
}

// Snapshot returns the encoded snapshot, which must not be modified.
func (r *Room) Snapshot() []byte { return r.snapshot }

// SnapshotPosition returns the last position that the snapshot covers, or 0.
func (r *Room) SnapshotPosition() uint64 { return r.snapshotPosition }

// First returns the oldest position that the log keeps.
func (r *Room) First() uint64 { return r.first }

// HistorySize returns the bytes of the records that the snapshot covers.
func (r *Room) HistorySize() int { return r.sizeThrough(r.snapshotPosition) }

// Keeps reports whether the log has the record at a position.
func (r *Room) Keeps(position uint64) bool { return r.first <= position && position <= r.End }

// UnwrittenAfter reports that the log shows an epoch to have been followed by claims alone.
func (r *Room) UnwrittenAfter(epoch uint64) bool {
	claims := r.epoch - epoch
	if epoch >= r.epoch || claims > r.End+1-r.first {
		return false
	}
	for rest := r.from(r.End + 1 - claims); len(rest) > 0; rest = skipRecords(rest, 1) {
		if firstClaim(rest) == nil {
			return false
		}
	}
	return true
}

// firstClaim returns the first of some records if that is a claim, and else nil.
func firstClaim(records []byte) []byte {
	_, _, tag := protowire.ConsumeTag(records)
	record, _ := protowire.ConsumeBytes(records[max(tag, 0):])
	if field, _, _ := protowire.ConsumeTag(record); field != fieldRecordClaim {
		return nil
	}
	return record
}

// Size returns the bytes of the snapshot and records.
func (r *Room) Size() int { return len(r.snapshot) + len(r.records) }

// memory returns about how many bytes of the heap the room takes.
func (r *Room) memory() int { return len(r.snapshot) + cap(r.records) + roomOverhead }

// sizeThrough returns the bytes of the records up to a position. The room may be nil.
func (r *Room) sizeThrough(position uint64) int {
	if r == nil || position < r.first {
		return 0
	}
	return len(r.records) - len(r.from(min(position, r.End)+1))
}

// firstWithout returns the oldest position that is left once some bytes of the oldest records
// have gone. That is past every position if there are not so many. The room may be nil.
func (r *Room) firstWithout(bytes int) uint64 {
	if r == nil || bytes > len(r.records) {
		return math.MaxUint64
	}
	first := r.first
	for rest := r.records; len(r.records)-len(rest) < bytes && first <= r.End; rest = skipRecords(rest, 1) {
		first++
	}
	return first
}

// Since returns the time of the oldest batch that a reload needs for this room.
func (r *Room) Since() int64 {
	since := int64(math.MaxInt64)
	if r.snapshotTime != 0 {
		since = r.snapshotTime
	}
	if len(r.marks) > 0 {
		since = min(since, r.marks[0].time)
	}
	return since
}

// from returns the encoded records from a position between first and End+1.
func (r *Room) from(position uint64) []byte {
	return skipRecords(r.records, position-r.first)
}

func skipRecords(records []byte, count uint64) []byte {
	for range count {
		_, _, size := protowire.ConsumeField(records)
		records = records[max(size, 0):]
	}
	return records
}

func (r *Room) add(records []byte, count uint64, time int64) {
	if count == 0 {
		return
	}
	if len(r.marks) == 0 || time-r.marked >= markEvery {
		r.marks, r.marked = append(r.marks, mark{r.End + 1, time}), time
	}
	r.records = append(r.records, records...)
	r.End += count
}

// dropBefore forgets the records before a position that is at most End+1.
func (r *Room) dropBefore(position uint64) {
	if position <= r.first {
		return
	}
	// A steady room grows back to its old length by the next snapshot. One that has lost most of its records is not steady.
	kept := r.from(position)
	r.records = append(make([]byte, 0, min(len(r.records), 2*len(kept))), kept...)
	r.first = position
	for len(r.marks) > 1 && r.marks[1].position <= position {
		r.marks = r.marks[1:]
	}
	if position > r.End {
		r.marks = nil
	}
}

// appendRecord encodes a Record with one field set, as an element of Log.records.
func appendRecord(b []byte, field protowire.Number, value []byte) []byte {
	b = protowire.AppendTag(b, fieldLogRecords, protowire.BytesType)
	b = protowire.AppendVarint(b, uint64(protowire.SizeTag(field)+protowire.SizeBytes(len(value))))
	return protowire.AppendBytes(protowire.AppendTag(b, field, protowire.BytesType), value)
}
