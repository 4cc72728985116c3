package etcddata

import (
	"bytes"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/lanternwork/lantern/internal/store/logfile"
)

// loggedBatches are the first release's batches that the write-ahead log still has. That has checksums, and the database has none.
type loggedBatches struct {
	// after has the first attempt to follow each revision. Any later one was fenced.
	after map[int64][]byte
	// reached means that the database has had one of them. Until then, an attempt may have lost to one from before the log's start.
	reached bool
}

// batchesThrough leaves out any entries that a later leader may have replaced.
func (l raftLog) batchesThrough(applied logfile.Position) loggedBatches {
	logged, committed := loggedBatches{after: map[int64][]byte{}}, false
	for _, entry := range slices.Backward(l.kept) {
		committed = committed || entry.GetIndex() <= applied.Index && entry.GetTerm() == applied.Term
		write := requestIn(entry).GetTxn()
		fence, steps := write.GetCompare(), write.GetSuccess()
		if committed && len(fence) == 1 && fence[0].GetResult() == etcdserverpb.Compare_LESS && len(steps) == 2 {
			logged.after[fence[0].GetModRevision()-1] = steps[1].GetRequestPut().GetValue()
		}
	}
	return logged
}

// mend takes the database's batches in order, and returns each as it was written, if the log can tell.
func (l *loggedBatches) mend(after int64, stored []byte) []byte {
	written, logged := l.after[after]
	l.reached = l.reached || logged && bytes.Equal(written, stored)
	if l.reached && logged {
		return written
	}
	return stored
}
