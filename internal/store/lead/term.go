// Package lead is the log service as the leader runs it, without its clocks,
// links or disk. A round goes Begin, any number of Handles, Seal, and then, once
// the caller has committed the batch, Acknowledge and Conclude. Only those two
// send anything, so every answer, refusals and reads included, follows a fenced
// commit. A commit that fails ends the Term.
//
// While a batch commits, HandleAhead may start on the next round.
package lead

import (
	"time"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/store/bulk"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// fullBatch is the size at which a batch takes no more writes. Claims are
	// added regardless, so a backlog of writes delays them by one commit at most.
	fullBatch = 1 << 20

	surveyEvery = time.Second
	// Stale rooms and large snapshots are written at about 13 MB/s at most.
	rewriteEvery = 10 * time.Millisecond
	rewriteSize  = 128 << 10
)

// Peer is a link whose sender may send what it does: the caller checks roles.
type Peer struct {
	bulk.Link
	Hello *clusterpb.Hello
	heard time.Time
	// acksAt is where in a round's acks this peer last had some.
	acksAt int
}

// Config describes a Term.
type Config struct {
	// Quorum is how many observers make a majority.
	Quorum int
	// Outage is how long the shard went without a commit before the term's fence.
	Outage time.Duration
	// Retention is the age at which a room's data is copied forward, so that
	// the batches that held it can go.
	Retention time.Duration
	// Describe returns what Inspect says of the shard's nodes.
	Describe func() *clusterpb.Shard
}

// Term is one leader's service from one fence to the next. It is not safe for
// concurrent use.
type Term struct {
	// Placer is for the caller to testify to and to ask; only the Term changes rooms.
	Placer *placement.Placer
	// Bulk holds the large answers, which the caller must have sent.
	Bulk *bulk.Queue

	cfg          Config
	table        *roomlog.Table
	pendingBatch *roomlog.PendingBatch
	now          time.Time

	directory directory
	// workers holds those that have sent a Sync in this term.
	workers map[uint64]*Peer
	// ended holds the rooms whose owners say that the meeting is over.
	ended map[string]bool
	// full holds the epochs whose logs have refused an append, oldest first.
	full []fullLog

	// round is being filled, and sealed is being committed.
	round, sealed round

	horizon                 int64
	stale                   []string
	nextSurvey, nextRewrite time.Time
}

// round is what waits for the commit.
type round struct {
	Report
	acks    []pendingAcks
	revokes []revoke
	calls   []call
}

// Report is what a round did, for logs and metrics.
type Report struct {
	placement.Plan
	// Claims holds the claim for each of the plan's moves.
	Claims []*logpb.Claim
	// Oversized names the rooms whose logs are full.
	Oversized                                []string
	Entries, Fenced, RoomsFull, ReadsRefused int
}

// New starts a term on a table that ends with the term's fence.
func New(now time.Time, table *roomlog.Table, cfg Config) *Term {
	queue := bulk.NewQueue()
	return &Term{
		directory:    newDirectory(table, queue),
		Placer:       placement.New(now, table, cfg.Outage),
		cfg:          cfg,
		table:        table,
		pendingBatch: roomlog.NewPendingBatch(table),
		workers:      map[uint64]*Peer{},
		ended:        map[string]bool{},
		Bulk:         queue,
		// The first moments of a term belong to the rooms that lost their owner.
		nextSurvey: now.Add(surveyEvery),
	}
}

// Horizon returns the time, on the shard's clock, before which no batch is needed.
func (t *Term) Horizon() int64 { return t.horizon }

// Rest returns how long after this round's Begin the next can wait, if no news comes.
func (t *Term) Rest() time.Duration {
	if t.pendingBatch.Chunking() || len(t.stale) > 0 {
		return min(t.sealed.Rest, rewriteEvery)
	}
	return t.sealed.Rest
}

// Begin starts a round. Clock is the shard's clock.
func (t *Term) Begin(now time.Time, clock int64) {
	t.now = now
	t.pendingBatch.Begin(clock)
	t.releaseFull()

	if len(t.stale) == 0 && !now.Before(t.nextSurvey) {
		t.nextSurvey = now.Add(surveyEvery)
		t.horizon, t.stale = t.pendingBatch.Survey(clock - t.cfg.Retention.Microseconds())
	}
	if !now.Before(t.nextRewrite) {
		before := t.pendingBatch.Size()
		for ; len(t.stale) > 0 && t.pendingBatch.Size() < before+rewriteSize; t.stale = t.stale[1:] {
			t.pendingBatch.Rewrite(t.stale[0])
		}
		t.pendingBatch.ChunkedWrite()
		t.nextRewrite = now.Add(rewriteEvery * time.Duration(t.pendingBatch.Size()-before) / rewriteSize)
	}
}

// Full reports whether further writes should wait for the next round.
func (t *Term) Full() bool { return t.pendingBatch.Size() >= fullBatch }

// Writers returns how many the last sealed round acknowledges.
func (t *Term) Writers() int { return len(t.sealed.acks) }

// Handle takes any message but a Hello or a Heartbeat. It keeps no part of an Append but the room's name.
func (t *Term) Handle(from *Peer, m *clusterpb.ToStore) {
	from.heard = t.now
	switch kind := m.GetKind().(type) {
	case nil: // A keepalive, or something from a newer build.
	case *clusterpb.ToStore_Append:
		t.append(from, kind.Append)
	case *clusterpb.ToStore_Snapshot:
		t.snapshot(from, kind.Snapshot)
	case *clusterpb.ToStore_Release:
		t.release(from, kind.Release)
	case *clusterpb.ToStore_Cancel:
		t.Bulk.Cancel(from.Link, m.GetCall())
	case *clusterpb.ToStore_ReachReport:
		t.Placer.Sight(t.now, from.Hello.GetGateway(), kind.ReachReport)
	default:
		t.round.calls = append(t.round.calls, call{from: from, request: m})
	}
}

// HandleAhead takes a message between Seal and Acknowledge, for the next round,
// and reports whether it could. Only writes that change no room's owner can.
func (t *Term) HandleAhead(from *Peer, m *clusterpb.ToStore) bool {
	if m.GetAppend() == nil && m.GetSnapshot() == nil {
		return false
	}
	t.Handle(from, m)
	return true
}

// Seal places rooms by the leader's view of the workers, and returns the
// round's batch. If wanted is false, nobody waits for it, and the caller may
// drop the round.
func (t *Term) Seal(view []placement.Observation) (batch []byte, wanted bool) {
	r := &t.round
	t.Placer.SetGateways(t.directory.countGateways(t.now))
	r.Plan = t.Placer.Step(t.now, view, t.cfg.Quorum)
	for _, move := range r.Moves {
		r.Claims = append(r.Claims, t.pendingBatch.ClaimAfter(move.Crashes, move.Room, move.To, move.Cause))
	}
	for _, name := range r.Abandoned {
		claim := t.table.Room(name).Claim
		t.delete(roomlog.Writer{Room: name, Epoch: claim.GetEpoch(), Worker: claim.GetOwner().GetId()})
	}
	for i := range r.calls {
		t.decide(&r.calls[i])
	}
	t.pendingBatch.Header.Draining = t.Placer.Drained()
	waiting := len(r.acks) + len(r.revokes) + len(r.calls) + len(r.Verdicts) + len(r.Listed) + len(r.Unlisted) + len(r.Quarantined) + len(r.Oversized)
	wanted = t.pendingBatch.Size() > 0 || waiting > 0
	t.sealed, t.round = t.round, round{}
	return t.pendingBatch.Batch(), wanted
}

// Acknowledge tells writers that the round's batch is committed. It does not
// use the table, so it may run while the batch is being applied.
func (t *Term) Acknowledge() {
	for _, pending := range t.sealed.acks {
		pending.to.Send(acksMessage(pending.encoded))
	}
}

// Conclude sends the rest of what the round owes, once the table has the batch.
// It follows Acknowledge, so that an owner hears what it committed before it
// hears that it is deposed. Clock is the shard's clock.
func (t *Term) Conclude(clock int64) Report {
	r := &t.sealed
	for _, revoke := range r.revokes {
		t.sendRevoke(revoke)
	}
	t.announce(clock)
	t.answer(clock)
	return r.Report
}
