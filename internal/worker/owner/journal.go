package owner

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// maxAppend keeps one Append well inside a store commit.
	maxAppend = 256 << 10
	// These bound what can pile up behind a slow store.
	maxUncommitted, maxUncommittedSize = 1 << 16, 4 << 20
)

// journal joins a room's writer to the store: it sends what is proposed, and runs what waits for a commit.
type journal struct {
	*ownership
	*replica.Writer
	// summariesOf returns those of the sessions that an event is about to end.
	summariesOf func(*signalpb.Event) []*signalpb.Summary
	// waiting is in order of position.
	waiting []waiter
	// resending is set while the uncommitted entries wait for their turn to be sent again.
	resending bool
	// flushed is the last position that the store may have been sent.
	flushed uint64
	// acked is how far the store has committed. A long run of entries takes several turns to apply.
	acked uint64
	// proposing is the time that has gone into adding entries, which is about what a replay of them takes.
	proposing time.Duration
}

type waiter struct {
	position uint64
	run      func()
}

// propose adds an entry to the log. Nothing outside the owner hears of it before it commits.
func (j *journal) propose(entry *logpb.Entry) {
	now := j.clock()
	if j.host.Webhooks.NeedsScenes() {
		entry.Scene = j.state.SceneOf(entry, now)
	}
	entry.Summaries = j.summariesOf(entry.Event)
	if room.NeedsTime(entry) {
		entry.WallAheadUs = j.state.CredibleLead(entry, j.host.Wall().UnixMicro()-now.Microseconds())
	}
	if err := j.Propose(entry, now); err != nil {
		panic(err) // As in mustMarshal.
	}
	j.proposing += min(j.clock()-now, stageLength) // Anything longer was a pause.
}

func (j *journal) settled() bool { return j.Committed() == j.Last() }

// backlogged reports that no more should be proposed until the store has caught up.
func (j *journal) backlogged() bool {
	return j.Last()-j.Committed() >= maxUncommitted || j.SizeAfter(j.Committed()) >= maxUncommittedSize
}

// after runs f once all that has been proposed is committed, if the room still runs.
func (j *journal) after(f func()) {
	if !j.settled() || len(j.waiting) > 0 {
		j.waiting = append(j.waiting, waiter{j.Last(), f})
	} else if j.phase == Running {
		f()
	}
}

// confirm is after for an answer that needs no entry, and would be wrong if the room has had another owner
// meanwhile. Only a commit that begins now can rule that out. All the answers of one turn share it.
func (j *journal) confirm(f func()) {
	if j.Last() <= max(j.flushed, j.Committed()) { //mutant:refusal-barrier
		j.propose(&logpb.Entry{Detail: &logpb.Entry_Barrier{Barrier: true}})
	}
	j.after(f)
}

// unapplied reports that entries have committed for which the last call of commit had no time.
func (j *journal) unapplied() bool { return j.phase == Running && j.Committed() < j.acked }

// commit applies each entry through a position and then runs its waiters, which so see the room as it was there.
// It stops early if the stage is over.
func (j *journal) commit(through uint64, apply func(replica.Proposal)) {
	// What commits after the room has stopped running is for its successor to announce.
	if j.phase != Running {
		return
	}
	j.acked = max(j.acked, min(through, j.Last()))
	for proposal := range j.Commit(j.acked) {
		commitSeconds.Observe((j.clock() - proposal.At).Seconds())
		apply(proposal)
		for len(j.waiting) > 0 && j.waiting[0].position <= proposal.Position {
			next := j.waiting[0]
			j.waiting[0], j.waiting = waiter{}, j.waiting[1:]
			next.run()
		}
		if j.stageOver() {
			return
		}
	}
}

// flush sends the store what was proposed since the last call.
func (j *journal) flush() {
	if j.phase != Running || j.resending {
		return
	}
	for next := j.Unsent(maxAppend); next != nil; next = j.Unsent(maxAppend) {
		j.sendAppend(next)
	}
	j.flushed = j.Last()
}

func (j *journal) sendAppend(a *clusterpb.Append) {
	a.Room, a.Epoch, a.Participants, a.Version, a.Ended = j.name, j.epoch, uint32(j.state.Size()), j.state.Version(), j.state.Ended()
	j.toStore(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Append{Append: a}})
}

// rewind has the uncommitted entries sent to a new leader, when it is their turn.
// Newer ones wait with them, since the store takes a room's entries only in order.
func (j *journal) rewind() {
	j.Rewind()
	if j.settled() || j.resending {
		return
	}
	j.resending = true
	resend := func() { j.Post(func() { j.resending = false }) }
	j.host.resends[j.shard].add(backlog{j.SizeAfter(j.Committed()), resend}, j.host.Now())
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
