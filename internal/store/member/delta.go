package member

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/lanternwork/lantern/internal/disk/boltfile"
)

// A delta brings a database up to date with a later one. It is a stream of records:
// all the small buckets, then the revisions that the earlier one lacks, then an empty record.

// maxDelta is how many revisions a delta may have, since its reader holds them in memory.
const maxDelta = 8192

// tail identifies a database's history by its last batch and the writes since.
// A batch has a random term or the time in it, so no other history has the same.
type tail struct {
	From, Through int64
	Checksum      uint32
}

var errPastTail = errors.New("past the tail")

func readTail(file boltfile.File, from, through int64) (tail, error) {
	sum, end := newChecksum(), revisionKey(through+1)
	err := walkRevisions(file, from, func(r record) error {
		if bytes.Compare(r.Key, end) >= 0 {
			return errPastTail
		}
		sum.Write(r.Key)
		sum.Write(r.Value)
		return nil
	})
	if errors.Is(err, errPastTail) {
		err = nil
	}
	return tail{from, through, sum.Sum32()}, err
}

// tailOf returns nil if the database has no batch to be known by.
func (db *database) tailOf(path string) (own *tail) {
	if db == nil || db.chain.LastBatch() == 0 {
		return nil
	}
	_ = withFile(path, func(file boltfile.File) error {
		found, err := readTail(file, db.chain.LastBatch(), db.chain.Revision())
		if err == nil {
			own = &found
		}
		return err
	})
	return own
}

// continues reports whether a delta can bring the database with that tail up to this one.
func (db frozen) continues(other tail) bool {
	var small database
	if walkSmallBuckets(db.file, small.add) != nil || small.trimmed > other.From || db.revision-other.Through > maxDelta {
		return false
	}
	own, err := readTail(db.file, other.From, other.Through)
	return err == nil && own == other
}

func writeDelta(w io.Writer, file boltfile.File, have tail) error {
	encoder := gob.NewEncoder(w)
	send := func(r record) error { return encoder.Encode(r) }
	if err := walkSmallBuckets(file, send); err != nil {
		return err
	}
	if err := walkRevisions(file, have.Through+1, send); err != nil {
		return err
	}
	return send(record{})
}

// merge applies a delta to the file at path, which db describes. The file changes
// in one transaction, and only if all of the delta is valid. After an error db is useless.
func (db *database) merge(path string, delta *image, checkSpace func(int64) error) error {
	file, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true, FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return err
	}
	err = file.Update(func(tx *bbolt.Tx) error {
		// The sender has finished compactions that this copy has yet to make.
		finished := bytes.Clone(tx.Bucket(schema.Meta.Name()).Get(schema.FinishedCompactKeyName))
		if err := emptySmallBuckets(tx); err != nil {
			return err
		}
		db.members = 0
		size, err := db.putRecords(tx, delta.rest)
		if err != nil {
			return err
		}
		return errors.Join(db.end(), delta.checkRevision(db), checkSpace(size), db.scheduleCompaction(tx, finished))
	})
	return errors.Join(err, file.Close())
}

func emptySmallBuckets(tx *bbolt.Tx) error {
	for _, bucket := range schema.AllBuckets {
		if bucket.String() == revisionsBucket || tx.Bucket(bucket.Name()) == nil {
			continue
		}
		if err := tx.DeleteBucket(bucket.Name()); err != nil {
			return err
		}
		if _, err := tx.CreateBucket(bucket.Name()); err != nil {
			return err
		}
	}
	return nil
}

func (db *database) putRecords(tx *bbolt.Tx, stream io.Reader) (size int64, err error) {
	for decoder := gob.NewDecoder(stream); ; {
		var r record
		if err := decoder.Decode(&r); err != nil {
			return size, fmt.Errorf("the delta is incomplete: %w", err)
		}
		if r.Bucket == "" {
			return size, nil
		}
		if err := db.add(r); err != nil {
			return size, err
		}
		bucket, err := tx.CreateBucketIfNotExists([]byte(r.Bucket))
		if err != nil {
			return size, err
		}
		if err := bucket.Put(r.Key, r.Value); err != nil {
			return size, err
		}
		size += int64(len(r.Value))
	}
}

// scheduleCompaction leaves etcd, when it starts, to compact from finished to db.trimmed.
func (db *database) scheduleCompaction(tx *bbolt.Tx, finished []byte) error {
	meta := tx.Bucket(schema.Meta.Name())
	if db.trimmed == 0 {
		return nil
	}
	err := meta.Put(schema.ScheduledCompactKeyName, revisionKey(db.trimmed))
	if finished == nil {
		return errors.Join(err, meta.Delete(schema.FinishedCompactKeyName))
	}
	return errors.Join(err, meta.Put(schema.FinishedCompactKeyName, finished))
}
