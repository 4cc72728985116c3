package replica

import (
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Journal is the recent part of a room's log, from which returning clients get what they missed.
type Journal struct {
	room string
	keys Sealer
	// records[0] is at position first.
	first   uint64
	records []Record
	// end is the offset that the next record will have.
	end   int
	feeds feedIndex
}

// Record is a log record, and who sees it.
type Record struct {
	*logpb.Record
	room.Audience
	// Shown is unset for bookkeeping.
	Shown bool
	// decoded is unset for history that nobody has needed yet.
	decoded bool
	// offset rises by each record's size.
	offset int
	// sessions is nil unless some session began, changed its grants or ended here.
	sessions *sessionNews
	// event is encoded when it is first needed.
	event []byte
}

// SeenBy reports whether the record, which is at a position, is in a reader's feed.
func (r *Record) SeenBy(reader *room.Reader, position uint64) bool {
	return r.Shown && reader.Sees(r.Audience, position)
}

// EventSize is about the size of the record's event in a feed.
func (r *Record) EventSize() int {
	if r.sessions != nil && len(r.sessions.ended) > 1 {
		return 1 // The sessions of a whole meeting are for no feed.
	}
	return 1 + len(r.Entry)
}

func (r *Record) note(entry *logpb.Entry) {
	event := entry.GetEvent()
	r.sessions = sessionNewsOf(entry)
	r.decoded, r.Shown = true, event != nil
	if r.Shown {
		r.Audience = room.AudienceOf(event)
	}
}

// storedSize allows for the few bytes that the store spends on each record.
func storedSize(r *logpb.Record) int {
	const framing = 8
	if r.GetClaim() != nil {
		return framing + proto.Size(r.Claim)
	}
	return framing + len(r.GetEntry())
}

func newJournal(name string, keys Sealer, first uint64, size int) Journal {
	// The spare capacity keeps the first new entries from copying a long history.
	return Journal{room: name, keys: keys, first: first, records: make([]Record, 0, size+size/8+2)}
}

func (j *Journal) add(r *logpb.Record) {
	j.records = append(j.records, Record{Record: r, offset: j.end})
	j.end += storedSize(r)
}

// index takes the last record's entry.
func (j *Journal) index(entry *logpb.Entry) {
	r := &j.records[len(j.records)-1]
	r.note(entry)
	j.feeds.add(j.Last(), r, entry.Event.GetLeft().GetParticipant())
}

// First is the oldest position held. It is past Last if none is.
func (j *Journal) First() uint64 { return j.first }

// Last is the newest position.
func (j *Journal) Last() uint64 { return j.first + uint64(len(j.records)) - 1 }

// SizeAfter returns the size of the records that are held after a position.
func (j *Journal) SizeAfter(position uint64) int {
	if position >= j.Last() || len(j.records) == 0 {
		return 0
	}
	return j.end - j.records[max(position+1, j.first)-j.first].offset
}

// DropThrough forgets the records up to a position.
func (j *Journal) DropThrough(position uint64) {
	if position >= j.first {
		old := j.records[:position+1-j.first]
		clear(old)
		j.feeds.dropThrough(position)
		j.first, j.records = position+1, j.records[len(old):]
	}
}

// Backfill adds history, which must end directly before the oldest record held.
func (j *Journal) Backfill(first uint64, history []*logpb.Record) error {
	if first+uint64(len(history)) != j.first {
		return fmt.Errorf("%d records from position %d do not lead up to %d", len(history), first, j.first)
	}
	older, offset := make([]Record, len(history), len(history)+cap(j.records)), j.end-j.SizeAfter(0)
	for i, r := range slices.Backward(history) {
		offset -= storedSize(r)
		older[i] = Record{Record: r, offset: offset}
	}
	j.first, j.records = first, append(older, j.records...)
	return nil
}

// Records returns those that are held, through a position.
func (j *Journal) Records(through uint64) []*logpb.Record {
	records := make([]*logpb.Record, through+1-j.first)
	for i := range records {
		records[i] = j.records[i].Record
	}
	return records
}

// At returns the record at a position that is held. It is good until the journal next changes.
func (j *Journal) At(position uint64) *Record {
	r := &j.records[position-j.first]
	if !r.decoded {
		// History that does not decode was never applied, so there is nothing to show.
		entry, _ := room.EntryOf(position, r.Record)
		r.note(entry)
	}
	return r
}

// Event returns the encoded event of a record that is shown, or nil if it is sealed under a retired key.
func (j *Journal) Event(position uint64) []byte {
	r := j.At(position)
	if r.event == nil {
		if event, err := OpenEvent(j.room, position, r.Record, j.keys); err == nil {
			// Only invalid UTF-8 fails, and these strings came out of a parsed message.
			r.event, _ = proto.Marshal(event)
		}
	}
	return r.event
}

// Feed yields the positions of a participant's events, after one position and through another.
func (r *Replica) Feed(reader *room.Reader, after, through uint64) iter.Seq[uint64] {
	// The index forgets those who have left.
	every := reader.Grants.GetFullFeed() || r.state.Member(reader.ID) == nil
	return func(yield func(uint64) bool) {
		for at := range r.feeds.candidates(reader.ID, every, after, through) {
			if r.At(at).SeenBy(reader, at) && !yield(at) {
				return
			}
		}
	}
}
