package replica

import (
	"cmp"
	"iter"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Writer is the replica of a room's owner. It applies an entry when it proposes it, so that the
// next change is decided against it. Its entries commit in order or it is fenced, so none is ever taken back.
type Writer struct {
	*Replica
	// The log is committed through one position, and sent to the store through another.
	committed, sent uint64
	// proposals are those after committed.
	proposals []Proposal
}

// Proposal is an entry, with its position and the time at which it was proposed.
type Proposal struct {
	*logpb.Entry
	Position uint64
	At       time.Duration
	// joined says that it must not be sent without the one before.
	joined bool
}

// Committed is the last position that the store has confirmed.
func (w *Writer) Committed() uint64 { return w.committed }

// Uncommitted returns the proposals that are yet to commit, oldest first. The caller must not change them.
func (w *Writer) Uncommitted() []Proposal { return w.proposals }

// Propose adds an entry to the log, and fills in its position, its time and the sessions that it ends.
func (w *Writer) Propose(entry *logpb.Entry, now time.Duration) error {
	position := w.Last() + 1
	if room.NeedsTime(entry) {
		entry.TimeUs = now.Microseconds()
	}
	describeSessions(w.state, entry) //mutant:list-stays
	record, err := encode(w.room, position, entry, w.keys)
	if err != nil {
		return err
	}
	w.state.Add(entry)
	w.add(record)
	w.index(entry)
	w.proposals = append(w.proposals, Proposal{Entry: entry, Position: position, At: now})
	if entry.Event != nil {
		entry.Event.Position = position
		w.At(position).event, err = proto.Marshal(entry.Event)
	}
	return err
}

// Together has the entries that a function proposes sent in one append, so that all of them commit or none.
func (w *Writer) Together(propose func()) {
	first := len(w.proposals)
	propose()
	for i := first + 1; i < len(w.proposals); i++ {
		w.proposals[i].joined = true
	}
}

// Commit yields the proposals through a position that the store has confirmed.
// While the caller handles one, the log is committed through just that one.
func (w *Writer) Commit(through uint64) iter.Seq[Proposal] {
	return func(yield func(Proposal) bool) {
		for len(w.proposals) > 0 && w.committed < through {
			next := w.proposals[0]
			w.proposals[0], w.proposals = Proposal{}, w.proposals[1:]
			w.committed++
			if !yield(next) {
				return
			}
		}
	}
}

// Unsent returns about size bytes of the entries that are yet to be sent, with what the store must know of them, or nil.
func (w *Writer) Unsent(size int) *clusterpb.Append {
	w.sent = max(w.sent, w.committed)
	if w.sent == w.Last() {
		return nil
	}
	next := &clusterpb.Append{Position: w.sent + 1, Essential: true}
	for ; w.sent < w.Last() && (size > 0 || w.proposals[w.sent-w.committed].joined); w.sent++ {
		encoded, entry := w.At(w.sent+1).Entry, w.proposals[w.sent-w.committed].Entry
		next.Entries, size = append(next.Entries, encoded), size-len(encoded)
		next.Saving, next.Essential = cmp.Or(entry.Saving, next.Saving), next.Essential && room.Essential(entry)
		next.GuardsDoor = next.GuardsDoor || guardsDoor(entry)
		if entry.ExpectedSize != nil {
			replaced := next.ExpectedSize != nil && !next.ExpectedAtLeast
			next.ExpectedSize, next.ExpectedAtLeast = entry.ExpectedSize, room.OnlyRaisesExpected(entry) && !replaced
		}
	}
	return next
}

// guardsDoor reports whether an entry changes who may come in. A standby may have to hand those back, if the store loses them.
func guardsDoor(entry *logpb.Entry) bool {
	event := entry.Event
	removes := event.GetBarred() != nil || event.GetLeft().GetReason() == signalpb.Leave_REASON_REMOVED || entry.GetRestored() != nil
	denies := event.GetGuest().GetState() == signalpb.Guest_STATE_DENIED
	return removes || denies || event.GetReadmitted() != nil || event.GetPolicy() != nil || event.GetEnded() != nil || entry.Saving != nil
}

// Rewind has every uncommitted entry sent again.
func (w *Writer) Rewind() { w.sent = w.committed }
