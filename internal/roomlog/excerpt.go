package roomlog

import (
	"slices"

	"github.com/lanternwork/lantern/proto/logpb"
)

// Excerpt is a part of a room's log as it was at one moment. Taking one copies and
// searches nothing, and any goroutine may use it while the table goes on changing.
type Excerpt struct {
	log *logpb.Log
	// records has count of them, and the first skip are not wanted.
	records     []byte
	count, skip uint64
}

// Excerpt returns the room's log from a position, or from the oldest one kept. With
// the snapshot it begins no later than the record after that.
func (r *Room) Excerpt(from uint64, withSnapshot bool) Excerpt {
	log := &logpb.Log{Room: r.Name, Claim: r.Claim}
	if withSnapshot {
		log.Snapshot, log.SnapshotPosition = r.snapshot, r.snapshotPosition
		from = min(from, r.snapshotPosition+1)
	}
	log.First = min(max(from, r.first), r.End+1)
	return Excerpt{log: log, records: r.records, count: r.End + 1 - r.first, skip: log.GetFirst() - r.first}
}

// Size estimates the log's bytes, as if its records were all of one size.
func (e Excerpt) Size() int {
	records := uint64(len(e.records)) * (e.count - e.skip) / max(e.count, 1)
	return len(e.log.GetSnapshot()) + int(records)
}

// Log returns the log for sending: its records appear once it has been marshalled and parsed.
func (e Excerpt) Log() *logpb.Log {
	e.log.ProtoReflect().SetUnknown(slices.Clip(skipRecords(e.records, e.skip)))
	return e.log
}

// Before returns the newest of the excerpt's records that precede a position, and the
// position of the first. They are encoded as Log.records, and pass limit by one record at most.
func (e Excerpt) Before(position uint64, limit int) (first uint64, records []byte) {
	first, records = e.log.GetFirst(), skipRecords(e.records, e.skip)
	if position <= first {
		return position, nil
	}
	records = records[:len(records)-len(skipRecords(records, min(position-first, e.count-e.skip)))]
	for rest := skipRecords(records, 1); len(rest) >= limit; rest = skipRecords(rest, 1) {
		first, records = first+1, rest
	}
	return first, slices.Clip(records)
}
