package worker

import (
	"hash/crc32"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	snapshotInterval = 30 * time.Second
	// historyWindow covers the resume window, and the time that it takes a
	// gateway to notice that a client has gone.
	historyWindow = resumeWindow + 20*time.Second
	// maxAppend keeps one Append well inside a store commit.
	maxAppend = 256 << 10
)

// journal is an owner's copy of its room's log: the recent past, for returning
// clients, and the entries that are not yet committed.
type journal struct {
	// records[0] is at position first.
	first   uint64
	records []record
	// The log is committed through one position, and sent through another.
	committed, sent uint64
	// waiting is in order of position.
	waiting []waiter

	// snapshots are those since the oldest that history must reach back to.
	snapshots   []snapshotMark
	snapshotted uint64
	snapshotDue time.Duration
}

// record is a log record, and what feeds show of it once that has been needed.
type record struct {
	*logpb.Record
	// shown is unset for bookkeeping. Both are unset until the record has been decoded.
	decoded, shown bool
	room.Audience
	event []byte
}

type waiter struct {
	position uint64
	run      func()
}

type snapshotMark struct {
	position uint64
	awake    time.Duration
}

func newJournal(log *logpb.Log) *journal {
	position := log.First + uint64(len(log.Records)) - 1
	// A room's snapshots keep their own phase of the shard's clock. So rooms that
	// moved together do not write together, and moving often does not put them off.
	phase := snapshotInterval * time.Duration(crc32.ChecksumIEEE([]byte(log.Room))%64) / 64
	claimed := time.Duration(log.GetClaim().GetTimeUs()) * time.Microsecond
	j := &journal{
		first: log.First, records: make([]record, len(log.Records)),
		committed: position, sent: position, snapshotted: log.SnapshotPosition,
		snapshotDue: snapshotInterval - (claimed+phase)%snapshotInterval,
	}
	for i, r := range log.Records {
		j.records[i].Record = r
	}
	return j
}

func (j *journal) last() uint64 { return j.first + uint64(len(j.records)) - 1 }

// after runs f once all that has been added is committed.
func (j *journal) after(f func()) {
	if j.committed == j.last() && len(j.waiting) == 0 {
		f()
		return
	}
	j.waiting = append(j.waiting, waiter{j.last(), f})
}

// commit runs each waiter with the log committed through just its position,
// so that it sees the room as it was there.
func (j *journal) commit(position uint64) {
	position = min(position, j.last())
	for len(j.waiting) > 0 && j.waiting[0].position <= position {
		next := j.waiting[0]
		j.waiting[0], j.waiting = waiter{}, j.waiting[1:]
		j.committed = next.position
		next.run()
	}
	j.committed = max(j.committed, position)
}

// rewind has every uncommitted entry sent again.
func (j *journal) rewind() { j.sent = j.committed }

// unsent returns the next entries to send, and the position of the first.
func (j *journal) unsent() (position uint64, entries [][]byte) {
	j.sent = max(j.sent, j.committed)
	position = j.sent + 1
	for size := 0; j.sent < j.last() && size < maxAppend; j.sent++ {
		entry := j.records[j.sent+1-j.first].Entry
		entries, size = append(entries, entry), size+len(entry)
	}
	return position, entries
}

// at returns a position's record, which knows who sees it.
func (j *journal) at(position uint64) *record {
	r := &j.records[position-j.first]
	if !r.decoded {
		j.note(position, r.decode(position))
	}
	return r
}

// note takes a position's event, which is nil for bookkeeping.
func (j *journal) note(position uint64, event *signalpb.Event) {
	r := &j.records[position-j.first]
	if r.decoded, r.shown = true, event != nil; r.shown {
		r.Audience = room.AudienceOf(event)
	}
}

func (r *record) decode(position uint64) *signalpb.Event {
	// History that does not decode was never applied, so there is nothing to show.
	event, _ := room.EventOf(position, r.Record)
	return event
}

// encoded returns the event of a record that is shown. Of those that an earlier
// owner wrote, few are ever needed.
func (r *record) encoded(position uint64) []byte {
	if r.event == nil {
		r.event = mustMarshal(r.decode(position))
	}
	return r.event
}

func (r *record) seenBy(p *person) bool {
	return r.shown && r.Includes(p.id, p.grants.GetFullFeed())
}

// trim notes a snapshot, and forgets the history that nobody can need. Unless
// owed is 0, a webhook needs the history from there.
func (j *journal) trim(position uint64, awake time.Duration, owed uint64) {
	j.snapshotted, j.snapshotDue = position, awake+snapshotInterval
	j.snapshots = append(j.snapshots, snapshotMark{position, awake})
	for awake-j.snapshots[0].awake > historyWindow && (owed == 0 || j.snapshots[0].position < owed) {
		old := j.records[:j.snapshots[0].position+1-j.first]
		clear(old)
		j.first, j.records, j.snapshots = j.snapshots[0].position+1, j.records[len(old):], j.snapshots[1:]
	}
}

// mustMarshal is for messages whose strings came out of other messages, and so
// are valid.
func mustMarshal(m proto.Message) []byte {
	encoded, err := proto.Marshal(m)
	if err != nil {
		panic(err)
	}
	return encoded
}

// propose adds an entry to the log. Nothing outside the owner hears of it
// before it commits.
func (o *owner) propose(entry *logpb.Entry) {
	o.state.Add(entry)
	position := o.state.Position()
	o.journal.records = append(o.journal.records, record{Record: &logpb.Record{Entry: mustMarshal(entry)}})
	if entry.Event != nil {
		entry.Event.Position = position
		o.journal.records[position-o.journal.first].event = mustMarshal(entry.Event)
	}
	o.journal.note(position, entry.Event)
	proposed := o.clock()
	o.after(func() {
		commitSeconds.Observe((o.clock() - proposed).Seconds())
		o.deliver(position)
		o.webhooks.add(o.epoch, entry.Event)
		o.applyCommitted(entry)
	})
}

// after runs f once all that was proposed has committed, if the room still runs.
func (o *owner) after(f func()) {
	o.journal.after(func() {
		if o.phase == running {
			f()
		}
	})
}

// flush sends the store what was proposed since the last call.
func (o *owner) flush() {
	for position, entries := o.journal.unsent(); entries != nil; position, entries = o.journal.unsent() {
		o.worker.store.Send(o.shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Append{Append: &clusterpb.Append{
			Room: o.name, Epoch: o.epoch, Position: position, Entries: entries,
			Participants: uint32(o.state.Size()), Version: o.state.Settings().GetVersion(),
		}}})
	}
}

// snapshot replaces the store's snapshot from time to time, which bounds both
// the log and a successor's replay.
func (o *owner) snapshot() {
	j, position := o.journal, o.state.Position()
	if o.awake < j.snapshotDue || position == j.snapshotted {
		return
	}
	j.snapshotDue = o.awake + snapshotInterval
	state := mustMarshal(o.state.Snapshot())
	o.after(func() {
		// Bring every feed up to here, so that none needs older history later.
		o.broadcast(delivery(position, nil))
		_, owed := o.webhooks.progress()
		j.trim(position, o.awake, owed)
		o.worker.store.Send(o.shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Snapshot{Snapshot: &clusterpb.Snapshot{
			Room: o.name, Epoch: o.epoch, Position: position, State: state, KeepFrom: j.first,
		}}})
	})
}
