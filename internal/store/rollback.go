package store

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/store/member"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// No disk can show that most disks are old, but workers and gateways can: each
// tells a new leader the last commits that it knows of, before it asks for anything.
// A log that has gone back would hand out epochs and packet indexes again.

const eraShift = 32

// progress numbers the last batch. It rises with every batch and every era.
func (r *replica) progress() uint64 {
	return uint64(r.table.Header().Era)<<eraShift + uint64(r.batchlog.Revision())
}

// stampedLink says how far the log is committed before it says anything that follows from that.
type stampedLink struct {
	*link.Conn
	// newest is the leader's, and nil between terms. sent is the last that this link has had.
	newest *atomic.Pointer[clusterpb.FromStore]
	sent   atomic.Pointer[clusterpb.FromStore]
}

func (s *stampedLink) Send(m proto.Message) { s.SendWithin(m, 0) }

func (s *stampedLink) SendWithin(m proto.Message, wait time.Duration) {
	if stamp := s.newest.Load(); stamp != nil && s.sent.Swap(stamp) != stamp {
		s.Conn.SendWithin(stamp, wait+time.Second) // It leaves with m.
	}
	s.Conn.SendWithin(m, wait)
}

// stamp follows each commit, before anybody is told of it.
func (l *leader) stamp() {
	l.links.stamp.Store(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Committed{Committed: l.lastCommit()}})
}

// lastCommit names the last batch, in a way that no other history of the store can.
func (l *leader) lastCommit() *clusterpb.LeaderHeartbeat {
	commit := &clusterpb.LeaderHeartbeat{Term: l.number, Progress: l.progress(), Era: l.table.Header().Era, RaftTerm: l.raftTerm}
	commit.Store, commit.History = l.member.History()
	return commit
}

// lacks reports whether a heartbeat came from a batch that this log does not have, and notes its era.
func (l *leader) lacks(heard *clusterpb.LeaderHeartbeat) bool {
	l.latestEra = max(l.latestEra, uint32(heard.GetTerm()>>eraShift))
	if isAhead(heard, l.number, l.progress()) {
		return true
	}
	// A log that has gone back grows over what it lost. What an earlier era lost has been announced.
	own := l.lastCommit()
	if heard.GetEra() != own.GetEra() {
		return heard.GetEra() > own.GetEra()
	}
	return heard.GetHistory() != own.GetHistory() && !l.member.Includes(heard.GetRaftTerm(), heard.GetProgress()-uint64(heard.GetEra())<<eraShift)
}

// isAhead compares a heartbeat with a leader's own term and progress. Every earlier term ended before this one's fence.
// It does not take the numbers apart, since after some months a revision carries into the era's bits.
func isAhead(heard *clusterpb.LeaderHeartbeat, term, progress uint64) bool {
	if heard.GetTerm() == term {
		return heard.GetProgress() > progress
	}
	return heard.GetProgress() >= term
}

// startEra gives every room a new life, and ends the term. A leader that has only been
// deposed also lacks batches, but it cannot commit this one.
func (l *leader) startEra(ctx context.Context) error {
	now := time.Now()
	era := member.EraAfter(max(l.table.Header().Era, l.latestEra), now)
	batch := l.term.LateFence(era, now, l.clock.at(now))
	if err := l.commit(ctx, batch); err != nil {
		slog.Warn("a commit failed, which ends the term", "term", l.number, "error", err)
		return nil
	}
	slog.Error("the store has lost acknowledged changes, as most of its disks are old; starting a new era", "era", era)
	l.member.NoteEra()
	return l.apply(batch)
}
