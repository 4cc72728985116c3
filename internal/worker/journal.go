package worker

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// maxAppend keeps one Append well inside a store commit.
const maxAppend = 256 << 10

// journal is an owner's copy of its room's log: the recent past, for returning
// clients, and the entries that are not yet committed.
type journal struct {
	room string
	keys room.Sealer
	// records[0] is at position first.
	first   uint64
	records []record
	// total is the size of all records so far, trimmed ones too.
	total int
	// The log is committed through one position, and sent through another.
	committed, sent uint64
	// waiting is in order of position.
	waiting []waiter
	feeds   feedIndex
}

// record is a log record, and what feeds show of it once that has been needed.
type record struct {
	*logpb.Record
	// offset is the size of the records before it.
	offset int
	// shown is unset for bookkeeping. Both are unset until the record has been decoded.
	decoded, shown bool
	room.Audience
	event []byte
}

type waiter struct {
	position uint64
	run      func()
}

func newJournal(log *logpb.Log, keys room.Sealer) *journal {
	j := &journal{room: log.Room, keys: keys, first: log.First, records: make([]record, 0, len(log.Records)+len(log.Records)/8+2)}
	j.extend(log.Records)
	return j
}

// extend adds records that the store has already.
func (j *journal) extend(records []*logpb.Record) {
	for _, r := range records {
		j.add(r)
	}
	j.committed, j.sent = j.last(), j.last()
}

func (j *journal) add(r *logpb.Record) {
	// The store spends a few bytes on each record, and a few more on a claim.
	const framing = 8
	j.records = append(j.records, record{Record: r, offset: j.total})
	j.total += framing + len(r.Entry) + proto.Size(r.Claim)
}

func (j *journal) last() uint64 { return j.first + uint64(len(j.records)) - 1 }

// sizeAfter returns the size of the records that are kept after a position.
func (j *journal) sizeAfter(position uint64) int {
	if position >= j.last() || len(j.records) == 0 {
		return 0
	}
	return j.total - j.records[max(position+1, j.first)-j.first].offset
}

// dropThrough forgets the records up to a position.
func (j *journal) dropThrough(position uint64) {
	if position >= j.first {
		old := j.records[:position+1-j.first]
		clear(old)
		j.feeds.dropThrough(position)
		j.first, j.records = position+1, j.records[len(old):]
	}
}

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
		// History that does not decode was never applied, so there is nothing to show.
		event, _ := room.EventOf(position, r.Record)
		r.note(event)
	}
	return r
}

// note takes the event of the position after the last that it took, or nil for bookkeeping.
func (j *journal) note(position uint64, event *signalpb.Event) {
	r := &j.records[position-j.first]
	r.note(event)
	j.feeds.add(position, r, event.GetLeft().GetParticipant())
}

func (r *record) note(event *signalpb.Event) {
	if r.decoded, r.shown = true, event != nil; r.shown {
		r.Audience = room.AudienceOf(event)
	}
}

// encoded returns the event of a record that is shown, or nil if it is sealed under a key
// that has been retired. Of the records that an earlier owner wrote, few are ever needed.
func (j *journal) encoded(position uint64) []byte {
	r := j.at(position)
	if r.event == nil {
		if event, err := room.OpenEvent(j.room, position, r.Record, j.keys); err == nil {
			r.event = mustMarshal(event)
		}
	}
	return r.event
}

func (r *record) seenBy(p *person) bool { return r.shown && r.Reaches(p.id, p.grants) }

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
	proposed := o.clock()
	if room.NeedsTime(entry) {
		entry.TimeUs = proposed.Microseconds()
	}
	o.state.Add(entry)
	position := o.state.Position()
	encoded, err := o.state.Encode(o.name, entry, o.worker.keys)
	if err != nil {
		panic(err) // As in mustMarshal.
	}
	o.journal.add(encoded)
	if entry.Event != nil {
		entry.Event.Position = position
		o.journal.records[position-o.journal.first].event = mustMarshal(entry.Event)
	}
	o.journal.note(position, entry.Event)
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
	if o.phase != running || o.resending {
		return
	}
	for position, entries := o.journal.unsent(); entries != nil; position, entries = o.journal.unsent() {
		o.sendAppend(position, entries)
	}
}

func (o *owner) sendAppend(position uint64, entries [][]byte) {
	o.worker.store.Send(o.shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Append{Append: &clusterpb.Append{
		Room: o.name, Epoch: o.epoch, Position: position, Entries: entries,
		Participants: uint32(o.state.Size()), Version: o.state.Settings().GetVersion(), Ended: o.state.Ended(),
	}}})
}
