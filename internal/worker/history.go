package worker

import (
	"hash/crc32"
	"sort"
	"time"

	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// A snapshot is written every snapshotInterval, or sooner once the log has grown by snapshotGrowth.
	snapshotInterval, snapshotGrowth = 30 * time.Second, 4 << 20
	// feedLag is how far a client may be behind its gateway, which takes a while to notice that it has gone.
	feedLag       = 20 * time.Second
	historyWindow = resumeWindow + feedLag
	// maxKept bounds a snapshot and the history that is kept with it. The log then grows until
	// the next one has committed, and must stay under the size at which the store drops all history.
	maxKept = roomlog.MaxRoomSize*3/4 - snapshotGrowth - maxUncommittedSize - 2<<20
)

// history decides when a room's log gets a snapshot, and how much of its past is kept.
type history struct {
	// marks are the snapshots and claims that are still in the log, oldest first.
	// At each, every feed that had a connection was brought up to date.
	marks []mark
	// position and size are the last snapshot's. due is on the awake clock.
	position uint64
	size     int
	due      time.Duration
}

type mark struct {
	position uint64
	at       time.Duration
}

// need is how far back the log must reach: to a time, and to just after a position.
type need struct {
	since time.Duration
	after uint64
}

func newHistory(log *logpb.Log) history {
	h := history{position: log.SnapshotPosition, size: len(log.Snapshot)}
	h.extend(log)
	return h
}

// extend takes records that earlier owners wrote, and the newest claim.
func (h *history) extend(log *logpb.Log) {
	// A room's snapshots keep their own phase of the shard's clock. So rooms that
	// moved together do not write together, and moving often does not put them off.
	phase := snapshotInterval * time.Duration(crc32.ChecksumIEEE([]byte(log.Room))%64) / 64
	h.due = snapshotInterval - (claimedAt(log.Claim)+phase)%snapshotInterval
	for i, r := range log.Records {
		if r.Claim != nil {
			h.marks = append(h.marks, mark{log.First + uint64(i), claimedAt(r.Claim)})
		}
	}
}

func claimedAt(claim *logpb.Claim) time.Duration {
	return time.Duration(claim.GetTimeUs()) * time.Microsecond
}

// overgrown reports that a snapshot cannot wait for its time.
func (h *history) overgrown(j *journal) bool {
	kept := j.SizeAfter(0)
	// An earlier owner may have let the history grow further than this one would.
	overfull := kept > max(maxKept-h.size, 0)+snapshotGrowth+maxUncommittedSize && h.position < j.Committed()
	return overfull || j.SizeAfter(h.position) >= snapshotGrowth
}

// trim drops the records that nobody needs, and then the oldest of those that do
// not fit. Only records that a committed snapshot covers can go.
func (h *history) trim(j *journal, snapshot mark, n need) {
	h.marks = append(h.marks, snapshot)
	for ; len(h.marks) > 0 && h.marks[0].at < n.since && h.marks[0].position <= n.after; h.marks = h.marks[1:] {
		j.DropThrough(h.marks[0].position)
	}
	excess := sort.Search(int(snapshot.position+1-j.First()), func(i int) bool { return h.size+j.SizeAfter(j.First()+uint64(i)-1) <= maxKept })
	j.DropThrough(j.First() + uint64(excess) - 1)
}

// snapshot replaces the store's snapshot when that is due, which bounds both
// the log and a successor's replay.
func (o *owner) snapshot() {
	if o.phase != running {
		return
	}
	h, j, position := &o.history, o.journal, o.state.Position()
	// An ended meeting's log no longer grows, and its history must go all the same.
	due := o.awake >= h.due && (position != h.position || j.First() <= j.Last())
	if !due && !h.overgrown(j) {
		return
	}
	state := mustMarshal(o.state.Snapshot())
	h.position, h.size, h.due = position, len(state), o.awake+snapshotInterval
	o.after(func() {
		// Bring every feed up to here, so that none needs older history later.
		o.broadcast(delivery(position, nil), false, nil, tickInterval)
		h.trim(j, mark{position, o.clock()}, o.neededHistory())
		o.giveUpWebhooks()
		o.worker.store.Send(o.shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Snapshot{Snapshot: &clusterpb.Snapshot{
			Room: o.name, Epoch: o.epoch, Position: position, State: state, KeepFrom: j.First(),
		}}})
	})
}

// neededHistory covers the webhooks that are owed, and everybody who may yet resume.
func (o *owner) neededHistory() need {
	now := o.clock()
	n := need{since: now - historyWindow, after: o.journal.Committed()}
	if _, owed := o.webhooks.progress(); owed != 0 {
		n.after = owed - 1
	}
	for _, p := range o.people {
		if len(p.sessions) == 0 {
			n.since = min(n.since, p.detachedAt-feedLag)
		}
		for _, s := range p.sessions {
			if s.behind {
				n.after = min(n.after, s.position)
			}
		}
		// What it was sent when it resumed may not have arrived.
		if p.resumedAt != 0 && p.attachedUntil(now)-p.resumedAt < feedLag {
			n.after = min(n.after, p.resumedFrom)
		}
	}
	return n
}
