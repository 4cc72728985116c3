package owner

import (
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// remainsHistory is how many bytes of the newest records go back to the store, for feeds and webhooks that are behind.
const remainsHistory = 256 << 10

// Recall has the owner hand its room back to a store that has lost some of it.
func (o *Owner) Recall() { o.Post(func() { o.toStore(o.remains()) }) }

// remains has all that was proposed too, which may commit like any entry that is on its way.
func (o *Owner) remains() *clusterpb.ToStore {
	if o.state == nil || o.phase > Replaced {
		return NoRemains(o.name)
	}
	state := o.state.Snapshot()
	state.Members = o.summaries.withTotals(state.Members)
	// A new era ends every session before its owner has begun, and only this one knows who is still there.
	if o.state.Version() >= version.RunningTotals {
		state.LastSummaries = o.summaries.endedBy(room.End(signalpb.End_REASON_STORE_RESET).Event)
	}
	m := remainsOf(o.name, o.journal.Replica, state)
	o.recountPending(m.GetRemains().Log)
	return m
}

// recountPending brings the summaries of a log's uncommitted entries up to date. Nobody has been sent those, and no later owner could recount them.
func (o *Owner) recountPending(log *logpb.Log) {
	for _, pending := range o.journal.Uncommitted() {
		if len(pending.Summaries) == 0 || pending.Position < log.First {
			continue
		}
		i, stored := pending.Position-log.First, new(logpb.Entry)
		if err := proto.Unmarshal(log.Records[i].Entry, stored); err != nil {
			panic(err) // This owner has encoded it.
		}
		stored.Summaries = o.summaries.anew(pending)
		log.Records[i] = &logpb.Record{Entry: mustMarshal(stored)}
	}
}

// Remains hands a standby's copy back to a store that has lost the room, and has not heard from its owner.
// It has no summaries, since those whom it has may have left since, and been billed.
func (p *Preparation) Remains(name string) *clusterpb.ToStore {
	err := p.Load()
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil || p.replica == nil {
		return NoRemains(name)
	}
	return remainsOf(name, p.replica.Replica, p.replica.State().Snapshot())
}

// remainsOf takes a snapshot of the replica's last position.
func remainsOf(name string, r *replica.Replica, state *logpb.State) *clusterpb.ToStore {
	records := r.Records(r.Last())
	skipped := sort.Search(len(records), func(i int) bool { return r.SizeAfter(r.First()+uint64(i)-1) <= remainsHistory })
	// A later owner may have been lost with the log, and have used the next blocks. So the next claim is a break.
	state.Unvouched = true //mutant:recall-breaks
	return remainsMessage(&clusterpb.Remains{
		Log: &logpb.Log{
			Room: name, Claim: r.Claim(), Snapshot: mustMarshal(state), SnapshotPosition: r.Last(),
			First: r.First() + uint64(skipped), Records: records[skipped:],
		},
		Participants: uint32(r.State().Size()), Version: r.State().Version(), Ended: r.State().Ended(),
		ExpectedSize: state.GetExpectedSize(), Saved: r.State().DatedSaved(),
	})
}

// NoRemains returns the answer to a recall of a room that the worker no longer runs.
func NoRemains(room string) *clusterpb.ToStore {
	return remainsMessage(&clusterpb.Remains{Log: &logpb.Log{Room: room}})
}

func remainsMessage(remains *clusterpb.Remains) *clusterpb.ToStore {
	return &clusterpb.ToStore{Kind: &clusterpb.ToStore_Remains{Remains: remains}}
}
