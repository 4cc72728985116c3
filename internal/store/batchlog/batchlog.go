// Package batchlog keeps a chain of batches in etcd.
//
// The chain is etcd's own revision history. The batch that follows the one at
// revision R is the next write to key R mod 256. Every batch also touches a head
// key, so one comparison, that the head has not moved since R, fences off every
// writer that has missed a batch. Nothing is ever deleted: trimming the chain is
// a compaction, which has only these few keys to walk and visits only the
// batches that it drops.
package batchlog

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// slots is more than one only because etcd searches a key's revisions one by one.
const slots = 256

// head has no value, because etcd loads the value of any key that it compares.
var head = []byte("lantern/head")

var (
	// ErrTrimmed means that the next batch is gone. The batch log has gone back to
	// the oldest one kept, and its reader must start afresh.
	ErrTrimmed = errors.New("the ledger was trimmed past this node's place in it")
	// ErrFenced means that another writer's batch came first.
	ErrFenced = errors.New("another batch was committed first")
)

// Log is one node's place in the chain. It is not safe for concurrent use.
type Log struct {
	server *etcdserver.EtcdServer
	// last is the revision of the last batch, and scanned is how far it is known to have no successor.
	last, scanned int64
}

// Open returns a batch log placed before the oldest batch kept.
func Open(server *etcdserver.EtcdServer) *Log {
	l := &Log{server: server}
	l.advance(max(server.KV().FirstRev(), 0))
	return l
}

// Revision names the last batch read or appended. It rises with every batch.
func (l *Log) Revision() int64 { return l.last }

// Next returns the next batch that this node has, or nil.
func (l *Log) Next(ctx context.Context) ([]byte, error) {
	kv := l.server.KV()
	for newest := kv.Rev(); l.scanned < newest; l.scanned++ {
		found, err := kv.Range(ctx, l.key(), nil, mvcc.RangeOptions{Rev: l.scanned + 1})
		if errors.Is(err, mvcc.ErrCompacted) {
			l.advance(kv.FirstRev())
			return nil, ErrTrimmed
		}
		if err != nil {
			return nil, err
		}
		if len(found.KVs) == 1 && found.KVs[0].GetModRevision() > l.last {
			l.advance(found.KVs[0].GetModRevision())
			return found.KVs[0].GetValue(), nil
		}
	}
	return nil, nil
}

// Append commits a batch directly after the last one. After any error but
// ErrFenced the batch may still commit, until another has taken its place.
func (l *Log) Append(ctx context.Context, batch []byte) error {
	response, err := l.server.Txn(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{{
			Key: head, Target: pb.Compare_MOD, Result: pb.Compare_LESS,
			TargetUnion: &pb.Compare_ModRevision{ModRevision: l.last + 1},
		}},
		Success: []*pb.RequestOp{put(head, nil), put(l.key(), batch)},
	})
	if err != nil {
		return err
	}
	if !response.GetSucceeded() {
		return ErrFenced
	}
	l.advance(response.GetHeader().GetRevision())
	return nil
}

// Trim drops the batches through one that Revision named, on every node. It
// may run beside the other methods.
func (l *Log) Trim(ctx context.Context, revision int64) error {
	_, err := l.server.Compact(ctx, &pb.CompactionRequest{Revision: revision})
	if errors.Is(err, mvcc.ErrCompacted) {
		return nil
	}
	return err
}

func put(key, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}
}

func (l *Log) advance(revision int64) { l.last, l.scanned = revision, revision }

func (l *Log) key() []byte { return fmt.Appendf(nil, "lantern/log/%02x", l.last%slots) }
