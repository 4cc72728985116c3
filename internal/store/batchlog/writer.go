package batchlog

import (
	"github.com/lanternwork/lantern/internal/store/logfile"
	"github.com/lanternwork/lantern/internal/store/replication"
)

// Result says whether a batch was committed. After any error but ErrFenced it may
// still commit, until another has taken its place.
type Result struct {
	Batch    []byte
	Revision int64
	Err      error
}

// Writer keeps several batches in flight. It belongs to its Log's goroutine.
type Writer struct {
	log  *Log
	last replication.Place
	// err is why the Writer has stopped, if it has.
	err error
}

// NewWriter returns a Writer whose first batch follows the Log's last. It stops at its first failure.
func (l *Log) NewWriter() *Writer {
	return &Writer{log: l, last: replication.Place{Index: l.scanned}}
}

// Submit starts to commit a batch directly after the one submitted before it, and
// does not wait. After one failure all later ones fail. The caller bounds how many are outstanding.
func (w *Writer) Submit(batch []byte) <-chan Result {
	result := make(chan Result, 1)
	if w.err == nil {
		sealed := logfile.Seal(batch, max(w.log.toTrim, uint64(w.log.Trimmed())))
		w.last, w.err = w.log.node.Propose(w.last, sealed, func(index uint64, err error) {
			result <- Result{Batch: batch, Revision: int64(index), Err: err}
		})
	}
	if w.err != nil {
		result <- Result{Batch: batch, Err: w.err}
	}
	return result
}
