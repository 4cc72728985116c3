// Package batchlog is the replicated log as its user sees it: a chain of batches, which any
// node reads and the leader extends.
//
// A batch commits only directly after the last one that its writer has read or written,
// which fences off every writer that has missed one. Its revision is its index in Raft's log.
package batchlog

import (
	"context"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternwork/lantern/internal/store/logfile"
	"github.com/lanternwork/lantern/internal/store/replication"
)

var (
	// ErrTrimmed means that the next batch is gone. The Log has gone back to
	// the oldest one kept, and its reader must start afresh.
	ErrTrimmed = logfile.ErrTrimmed
	// ErrFenced means that another writer's batch came first.
	ErrFenced = replication.ErrFenced
	// ErrDamaged means that this node's copy is not what was written.
	ErrDamaged = logfile.ErrDamaged
)

// Log is one node's place in the chain. It is not safe for concurrent use.
type Log struct {
	node *replication.Node
	// revision is the index of the last batch, and scanned that of the last entry of any kind.
	revision, scanned uint64
	// disk is open while the Log is reading what memory lacks.
	disk *logfile.Cursor
	// toTrim is what Trim has asked for.
	toTrim uint64
}

// Open returns a Log placed before the oldest batch kept.
func Open(node *replication.Node) *Log {
	l := &Log{node: node}
	l.moveTo(node.Status().Trimmed)
	return l
}

// Revision names the last batch read or appended. It rises with every batch.
func (l *Log) Revision() int64 { return int64(l.revision) }

// Position names the last batch among those of every log, whatever their lineages.
func (l *Log) Position() logfile.Position {
	return logfile.Position{Term: l.node.Status().File.Terms().At(l.revision), Index: l.revision}
}

// Has reports whether this log has committed an entry of some log, and so all before it too, and still keeps it.
func (l *Log) Has(entry logfile.Position) bool {
	at := l.node.Status()
	return entry.Index > at.Trimmed && entry.Index <= at.Applied &&
		at.File.Terms().At(entry.Index) == entry.Term //mutant:head-start-term
}

// SkipThrough moves past a batch, for a reader that has had the log through there by other means.
func (l *Log) SkipThrough(revision int64) { l.moveTo(uint64(revision)) }

// Trimmed returns the revision of the last batch that was dropped, or 0.
func (l *Log) Trimmed() int64 { return int64(l.node.Status().Trimmed) }

// Next returns the next batch that this node has, or nil. It is good until the next call, and must not be changed.
func (l *Log) Next() ([]byte, error) {
	for {
		entry, err := l.nextEntry()
		if errors.Is(err, ErrTrimmed) {
			l.moveTo(l.node.Status().Trimmed)
		}
		if entry == nil {
			return nil, err
		}
		batch, err := logfile.Unseal(entry)
		if err != nil {
			return nil, err
		}
		l.scanned = entry.GetIndex()
		if batch != nil {
			l.revision = l.scanned
			return batch, nil
		}
	}
}

func (l *Log) nextEntry() (*raftpb.Entry, error) {
	if l.disk != nil {
		if entry, err := l.disk.Next(); entry != nil || err != nil {
			return entry, err
		}
		l.Close()
	}
	at := l.node.Status()
	if l.scanned >= at.Applied {
		return nil, nil
	}
	if entry := l.node.Recent(l.scanned + 1); entry != nil {
		return entry, nil
	}
	var err error
	if l.disk, err = at.File.Read(l.scanned+1, at.Applied); err != nil {
		return nil, err
	}
	return l.disk.Next()
}

// Append commits one batch directly after the last. After ErrFenced, Next has the batches that
// came first. After any other error the batch may still commit, until another has taken its place.
func (l *Log) Append(ctx context.Context, batch []byte) error {
	select {
	case result := <-l.NewWriter().Submit(batch):
		if errors.Is(result.Err, ErrFenced) {
			if err := l.node.AwaitTip(ctx); err != nil {
				return err
			}
		} else if result.Err == nil {
			l.Pass(result)
		}
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Pass moves past a batch that a Writer has committed, so that Next does not
// return it. Results must be passed in their order, with no call to Next between.
func (l *Log) Pass(committed Result) { l.moveTo(uint64(committed.Revision)) }

// Trim drops the batches through one that Revision named, on every node. The next batch
// carries the order, so that a later reader can tell the trim from a loss.
func (l *Log) Trim(revision int64) { l.toTrim = max(l.toTrim, uint64(revision)) }

// Close lets go of any files. The Log may be used again.
func (l *Log) Close() {
	if l.disk != nil {
		l.disk.Close()
		l.disk = nil
	}
}

func (l *Log) moveTo(revision uint64) {
	l.Close()
	l.revision, l.scanned = revision, revision
}
