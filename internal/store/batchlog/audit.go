package batchlog

import (
	"bytes"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Audit checks the chain in a database that no etcd has opened, from its records.
type Audit struct {
	trimmed int64
	last    position
	// unsealed means that some batch that is kept has no seal.
	unsealed bool
	seals    map[Seal]bool

	// The rest is what the revision being read has written.
	revision int64
	head     []byte
	hasHead  bool
	written  slot
}

// NewAudit starts on a database that says that it is trimmed through a revision, or 0.
func NewAudit(trimmed int64) *Audit {
	// etcd's first write is revision 2.
	return &Audit{trimmed: trimmed, last: position{revision: trimmed}, seals: map[Seal]bool{}, revision: max(trimmed, 1)}
}

// Add takes the next write, in etcd's order. It keeps no part of the value.
func (a *Audit) Add(revision int64, key string, value []byte) error {
	if strings.HasSuffix(key, sealSuffix) {
		if s, ok := parseSeal(value); ok {
			a.seals[s] = true
		}
	}
	if revision <= a.trimmed {
		return nil // etcd keeps each key's last value, and nothing reads it.
	}
	if revision != a.revision {
		if err := a.endRevision(); err != nil {
			return err
		}
		if a.revision++; revision != a.revision {
			return damaged(a.revision, "the revision is missing")
		}
	}
	switch {
	case key == headKey:
		a.head, a.hasHead = bytes.Clone(value), true
	case key == batchKey(a.last.revision) || key == sealKey(a.last.revision):
		a.written.set(key, value)
	case a.hasHead || strings.HasPrefix(key, slotPrefix) && !strings.HasSuffix(key, sealSuffix):
		return damaged(revision, "a batch is under the wrong key")
	}
	return nil
}

func (a *Audit) endRevision() (err error) {
	head, hasHead, written := a.head, a.hasHead, a.written
	a.head, a.hasHead, a.written = nil, false, slot{}
	if a.last, err = a.last.step(a.revision, written); err != nil || !written.hasBatch && !hasHead {
		return err
	}
	var want []byte
	if written.hasSeal {
		want = a.last.id.bytes()
	}
	if !written.hasBatch || !hasHead || !bytes.Equal(head, want) {
		return damaged(a.revision, "the head and the batch disagree")
	}
	a.unsealed = a.unsealed || !written.hasSeal
	return nil
}

// End follows the last record, and is told how far the database is trimmed by
// then. Records of later revisions may still be added, with another End.
func (a *Audit) End(trimmed int64) error {
	if err := a.endRevision(); err != nil {
		return err
	}
	// A writer that seals nothing records no trims either.
	if trimmed > a.last.trimmable && !a.unsealed {
		return damaged(trimmed, "no seal allows the log to be trimmed this far")
	}
	return nil
}

// Revision returns the last revision that the database has.
func (a *Audit) Revision() int64 { return a.revision }

// LastBatch returns the revision of the last batch, or 0 if there is none.
func (a *Audit) LastBatch() int64 { return a.last.revision }

// Has reports whether the database holds a seal, of a batch taken or refused.
func (a *Audit) Has(s Seal) bool { return a.seals[s] }

// SealOf returns the seal that a transaction writes, if it is an attempt to commit a batch.
func SealOf(txn *pb.TxnRequest) (Seal, bool) {
	if len(txn.GetFailure()) != 1 {
		return Seal{}, false
	}
	return parseSeal(txn.GetFailure()[0].GetRequestPut().GetValue())
}
