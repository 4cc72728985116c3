package etcddata

import (
	"bytes"
	"strings"
)

// visitor takes a batch, which is good only until it returns.
type visitor = func(revision int64, batch []byte) error

// audit follows the chain of batches through etcd's writes.
type audit struct {
	trimmed int64
	visit   visitor
	last    position
	// unsealed means that some batch that is kept has no seal.
	unsealed bool
	seals    map[seal]bool
	// head is the head key's value, which was written at headRevision.
	head         []byte
	headRevision int64

	// revision is the one being read, and written what it has put in the next batch's slot.
	revision int64
	written  slot
}

// newAudit starts on a database that says that it is trimmed through a revision, or 0.
func newAudit(trimmed int64, visit visitor) *audit {
	// etcd's first write is revision 2.
	return &audit{trimmed: trimmed, visit: visit, last: position{revision: trimmed}, seals: map[seal]bool{}, revision: max(trimmed, 1)}
}

// add takes the next write, in etcd's order. A batch is visited before its seal is checked.
func (a *audit) add(revision int64, key string, value []byte) error {
	if revision > a.trimmed && revision != a.revision {
		if err := a.endRevision(); err != nil {
			return err
		}
		a.revision++
		if revision != a.revision {
			return damaged(a.revision, "the revision is missing")
		}
	}
	isSeal := strings.HasSuffix(key, sealSuffix)
	if isSeal {
		if s, ok := parseSeal(value); ok {
			a.seals[s] = true
		}
	}
	switch {
	case key == headKey:
		a.head, a.headRevision = bytes.Clone(value), revision
	case revision <= a.trimmed: // etcd keeps each key's last value, and nothing reads it.
	case key == sealKey(a.last.revision):
		a.written.set(key, value)
	case key == batchKey(a.last.revision):
		a.written.set(key, value)
		return a.visit(revision, value)
	case a.headRevision == revision || strings.HasPrefix(key, slotPrefix) && !isSeal:
		return damaged(revision, "a batch is under the wrong key")
	}
	return nil
}

func (a *audit) endRevision() (err error) {
	written, hasHead := a.written, a.headRevision == a.revision && a.revision > a.trimmed
	a.written = slot{}
	if a.last, err = a.last.step(a.revision, written); err != nil || !written.hasBatch && !hasHead {
		return err
	}
	var want []byte
	if written.hasSeal {
		want = a.last.id.bytes()
	}
	if !written.hasBatch || !hasHead || !bytes.Equal(a.head, want) {
		return damaged(a.revision, "the head and the batch disagree")
	}
	a.unsealed = a.unsealed || !written.hasSeal
	return nil
}

// end follows the last write.
func (a *audit) end() error {
	if err := a.endRevision(); err != nil {
		return err
	}
	// A writer that seals nothing records no trims either.
	if a.trimmed > a.last.trimmable && !a.unsealed {
		return damaged(a.trimmed, "no seal allows the log to be trimmed this far")
	}
	return nil
}
