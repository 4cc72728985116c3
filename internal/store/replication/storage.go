package replication

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/store/logfile"
)

// Memory holds between one span of applied entries and two, which is a few seconds' at the peak.
const (
	spanEntries = 1000
	spanBytes   = 32 << 20
)

// recent is the end of the log, which is all that Raft reads.
type recent struct {
	*raft.MemoryStorage
	// The current span follows the entry at mark, and has so many bytes.
	mark  uint64
	bytes int
}

func loadRecent(file *logfile.File, at Checkpoint) (*recent, error) {
	r, terms, vote := &recent{MemoryStorage: raft.NewMemoryStorage(), mark: at.Applied}, file.Terms(), file.Vote()
	start := &raftpb.SnapshotMetadata{Index: new(at.Applied), Term: new(terms.At(at.Applied)), ConfState: at.Members.confState()}
	if err := r.ApplySnapshot(&raftpb.Snapshot{Metadata: start}); err != nil {
		return nil, err
	}
	if err := r.SetHardState(&raftpb.HardState{Term: &vote.Term, Vote: &vote.For, Commit: new(at.Applied)}); err != nil {
		return nil, err
	}
	tail, err := file.Read(at.Applied+1, terms.Last)
	if err != nil {
		return nil, err
	}
	return r, tail.Each(func(entry *raftpb.Entry) error { return r.Append([]*raftpb.Entry{proto.CloneOf(entry)}) })
}

func (r *recent) applied(entry *raftpb.Entry) {
	r.bytes += len(entry.GetData())
	if r.bytes >= spanBytes || entry.GetIndex()-r.mark >= spanEntries {
		_ = r.Compact(r.mark) // Before the first mark there is nothing to drop.
		r.mark, r.bytes = entry.GetIndex(), 0
	}
}

// Snapshot holds no state. It only says how far a follower must get, for Raft to send it the rest.
func (r *recent) Snapshot() (*raftpb.Snapshot, error) {
	first, _ := r.FirstIndex() // It never fails.
	term, err := r.Term(first - 1)
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(first - 1), Term: &term}}, err
}

// diskQueue holds Raft's writes until they are synced. All that wait share one sync.
type diskQueue struct {
	file        *logfile.File
	wake, trims chan struct{}
	trimmed     atomic.Uint64

	mu     sync.Mutex
	writes []*raftpb.Message
	// vote is the latest that Raft has asked to store.
	vote logfile.Vote
	// began is when the disk was given the write that it has yet to sync, or zero.
	began time.Time
}

func newDiskQueue(file *logfile.File) *diskQueue {
	return &diskQueue{file: file, vote: file.Vote(), wake: make(chan struct{}, 1), trims: make(chan struct{}, 1)}
}

// push drops a write of the commit index alone. A node that starts learns that from its peers.
func (d *diskQueue) push(write *raftpb.Message) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if vote := (logfile.Vote{Term: write.GetTerm(), For: write.GetVote()}); vote.Term != 0 && vote != d.vote {
		d.vote = vote
	} else if len(write.GetEntries()) == 0 && len(write.GetResponses()) == 0 {
		return
	}
	d.writes = append(d.writes, write)
	unsyncedWrites.WithLabelValues().Set(float64(len(d.writes)))
	offer(d.wake, struct{}{})
}

// write returns when ctx has ended and nothing waits, or at the first error.
func (d *diskQueue) write(ctx context.Context, stored func([]*raftpb.Message) error) error {
	for {
		select {
		case <-d.wake:
		case <-ctx.Done():
		}
		ended := ctx.Err() != nil
		d.mu.Lock()
		writes, vote := d.writes, d.vote
		d.writes = nil
		if len(writes) > 0 {
			d.began = time.Now()
		}
		d.mu.Unlock()
		if ended && len(writes) == 0 {
			return nil
		}
		var entries []*raftpb.Entry
		for _, write := range writes {
			entries = append(entries, write.GetEntries()...)
		}
		if err := d.file.Append(vote, entries); err != nil {
			return err
		}
		d.mu.Lock()
		d.began = time.Time{}
		d.mu.Unlock()
		if err := stored(writes); err != nil {
			return err
		}
	}
}

// waited returns how long the disk has had the write that it has yet to sync.
func (d *diskQueue) waited() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.began.IsZero() {
		return 0
	}
	return time.Since(d.began)
}

func (d *diskQueue) trimThrough(index uint64) {
	d.trimmed.Store(index)
	offer(d.trims, struct{}{})
}

// trim deletes segments apart from the writes, which would otherwise wait for that.
func (d *diskQueue) trim(ctx context.Context) error {
	for {
		select {
		case <-d.trims:
			if err := d.file.Trim(d.trimmed.Load()); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}
