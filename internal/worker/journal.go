package worker

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// maxAppend keeps one Append well inside a store commit.
const maxAppend = 256 << 10

// journal is an owner's log, and what waits for its commits.
type journal struct {
	*room.Writer
	// waiting is in order of position.
	waiting []waiter
}

type waiter struct {
	position uint64
	run      func()
}

// after runs f once all that has been proposed is committed.
func (j *journal) after(f func()) {
	if j.Committed() == j.Last() && len(j.waiting) == 0 {
		f()
		return
	}
	j.waiting = append(j.waiting, waiter{j.Last(), f})
}

// commit handles each entry through a position, and then its waiters, so that they see the room as it was there.
func (j *journal) commit(position uint64, handle func(room.Proposal)) {
	for proposal := range j.Commit(position) {
		handle(proposal)
		for len(j.waiting) > 0 && j.waiting[0].position <= proposal.Position {
			next := j.waiting[0]
			j.waiting[0], j.waiting = waiter{}, j.waiting[1:]
			next.run()
		}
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
	if err := o.journal.Propose(entry, o.clock()); err != nil {
		panic(err) // As in mustMarshal.
	}
}

// committed takes the store's word that the log has committed through a position.
func (o *owner) committed(position uint64) {
	o.journal.commit(position, func(p room.Proposal) {
		if o.phase == running {
			commitSeconds.Observe((o.clock() - p.At).Seconds())
			o.deliver(p.Position)
			o.webhooks.add(o.epoch, p.Event)
			o.applyCommitted(p.Entry)
		}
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
	for position, entries := o.journal.Unsent(maxAppend); entries != nil; position, entries = o.journal.Unsent(maxAppend) {
		o.sendAppend(position, entries)
	}
}

func (o *owner) sendAppend(position uint64, entries [][]byte) {
	o.worker.store.Send(o.shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Append{Append: &clusterpb.Append{
		Room: o.name, Epoch: o.epoch, Position: position, Entries: entries,
		Participants: uint32(o.state.Size()), Version: o.state.Settings().GetVersion(), Ended: o.state.Ended(),
	}}})
}
