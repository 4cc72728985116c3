// Package batchlog keeps a chain of batches in etcd.
//
// The chain is etcd's own revision history. The batch that follows the one at
// revision R is the next write to key R mod 256. Every batch also sets a head
// key, and commits only if the head is still that of the batch that it names.
// That fences off every writer that has missed a batch. Nothing is ever deleted:
// trimming the chain is a compaction, which has only these few keys to walk and
// visits only the batches that it drops.
//
// Beside each batch is a seal, with its checksum and its place in the chain.
// Every reader checks it. Seals have keys of their own, so a build that knows
// nothing of them can share a cluster with one that does.
package batchlog

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

var (
	// ErrTrimmed means that the next batch is gone. The Log has gone back to
	// the oldest one kept, and its reader must start afresh.
	ErrTrimmed = errors.New("the batch log was trimmed past this node's place in it")
	// ErrFenced means that another writer's batch came first.
	ErrFenced = errors.New("another batch was committed first")
	// ErrDamaged means that this node's copy is not what was written.
	ErrDamaged = errors.New("the batch log is damaged")
)

// Log is one node's place in the chain. It is not safe for concurrent use,
// except where a method says so.
type Log struct {
	server *etcdserver.EtcdServer
	last   position
	// scanned is how far the last batch is known to have no successor.
	scanned int64

	// toTrim is what Trim has asked for, and trimmable what a committed seal allows.
	toTrim, trimmable atomic.Int64
	// proposals counts the attempts that etcd has yet to answer.
	proposals atomic.Int32
}

// Open returns a Log placed before the oldest batch kept.
func Open(server *etcdserver.EtcdServer) *Log {
	l := &Log{server: server}
	l.moveTo(position{revision: l.Trimmed()})
	return l
}

// Revision names the last batch read or appended. It rises with every batch.
func (l *Log) Revision() int64 { return l.last.revision }

// Trimmed returns the revision of the last batch that was dropped, or 0.
func (l *Log) Trimmed() int64 { return max(l.server.KV().FirstRev(), 0) }

// Next returns the next batch that this node has, or nil.
func (l *Log) Next(ctx context.Context) ([]byte, error) {
	for newest := l.server.KV().Rev(); l.scanned < newest; l.scanned++ {
		batch, err := l.read(ctx, l.scanned+1)
		if errors.Is(err, mvcc.ErrCompacted) {
			l.moveTo(position{revision: l.Trimmed()})
			return nil, ErrTrimmed
		}
		if batch != nil || err != nil {
			return batch, err
		}
	}
	return nil, nil
}

// read moves to the batch at a revision, if there is one.
func (l *Log) read(ctx context.Context, revision int64) ([]byte, error) {
	kv, at, key := l.server.KV(), mvcc.RangeOptions{Rev: revision}, batchKey(l.last.revision)
	found, err := kv.Range(ctx, []byte(key), []byte(key+"\xff"), at)
	if err != nil {
		return nil, err
	}
	var written slot
	batch := []byte{}
	for _, record := range found.KVs {
		if record.GetModRevision() != revision {
			continue
		}
		written.set(string(record.GetKey()), record.GetValue())
		if value := record.GetValue(); value != nil && !bytes.HasSuffix(record.GetKey(), []byte(sealSuffix)) {
			batch = value
		}
	}
	next, err := l.last.step(revision, written)
	if err != nil {
		return nil, err
	}
	if written.hasBatch {
		l.moveTo(next)
		return batch, nil
	}
	// Damage could hide a batch, but then the head would show that there was one.
	head, err := kv.Range(ctx, []byte(headKey), nil, at)
	if err == nil && len(head.KVs) == 1 && head.KVs[0].GetModRevision() != l.last.revision {
		err = damaged(revision, "the head is not at the last batch")
	}
	return nil, err
}

// Append commits one batch directly after the last. After any error but
// ErrFenced the batch may still commit, until another has taken its place.
func (l *Log) Append(ctx context.Context, batch []byte) error {
	s := l.seal(l.last, newTerm(), checksum(batch))
	answer := l.propose(ctx, s, batch)
	if answer.err == nil {
		l.moveTo(s.at(answer.revision))
	}
	return answer.err
}

// Pass moves past a batch that a Writer has committed, so that Next does not
// return it. Results must be passed in their order, with no call to Next between.
func (l *Log) Pass(committed Result) { l.moveTo(committed.position) }

// AwaitsQuorum reports whether this node has applied all that Raft has committed,
// and a batch of its own is not among that. It may run beside the other methods.
func (l *Log) AwaitsQuorum() bool {
	return l.proposals.Load() > 0 && l.server.AppliedIndex() >= l.server.CommittedIndex()
}

// Trim drops the batches through one that Revision named, on every node. It first
// waits for the next batch, whose seal records the trim so that a later reader
// can tell it from a loss. One Trim may run beside the other methods.
func (l *Log) Trim(ctx context.Context, revision int64) error {
	l.toTrim.Store(max(l.toTrim.Load(), revision))
	for l.trimmable.Load() < revision {
		select {
		case <-time.After(10 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	_, err := l.server.Compact(ctx, &pb.CompactionRequest{Revision: revision})
	if errors.Is(err, mvcc.ErrCompacted) {
		return nil
	}
	return err
}

func (l *Log) moveTo(p position) {
	l.last, l.scanned = p, p.revision
	l.trimmable.Store(max(l.trimmable.Load(), p.trimmable))
}
