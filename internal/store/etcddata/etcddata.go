// Package etcddata reads the data directory of a build that embedded etcd, so that it can be imported.
//
// Those builds kept the batches as etcd's revision history: a database, and a write-ahead
// log with the writes that the database may lack. etcd checks nothing that it reads from the
// database, so every record is checked here.
package etcddata

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternwork/lantern/internal/disk"
	"github.com/lanternwork/lantern/internal/store/etcddata/boltfile"
	"github.com/lanternwork/lantern/internal/store/logfile"
)

// Replica is a directory that has been verified.
type Replica struct {
	// End is the position of the last Raft entry, committed or not, and Vote the highest term heard of.
	End  logfile.Position
	Vote uint64
	// Sums has the checksum of each batch, by revision. The first release stored none, so only
	// another node's can show that one of its batches is damaged.
	Sums map[int64]uint32
	// Size is the bytes in the batches.
	Size int64

	dir string
	log raftLog
}

// condemnedFile marks a replica that other nodes have shown to be damaged.
const condemnedFile = "damaged"

// Holds reports whether a folder is etcd's. One that may not be searched could be, and Open says why it cannot tell.
func Holds(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, "member"))
	return err == nil || errors.Is(err, fs.ErrPermission)
}

// Open changes nothing.
func Open(dir string) (*Replica, error) {
	if _, err := os.Stat(filepath.Join(dir, condemnedFile)); err == nil {
		return nil, fmt.Errorf("%w: the other nodes' copies differ from %s", logfile.ErrDamaged, dir)
	}
	log, err := readLog(dir)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", logfile.ErrDamaged, err)
	}
	r := &Replica{End: log.end(), Sums: map[int64]uint32{}, dir: dir, log: log}
	err = r.walk(func(revision int64, batch []byte) error {
		r.Sums[revision] = checksum(batch)
		r.Size += int64(len(batch))
		return nil
	})
	if err == nil && uint64(len(r.Sums)) >= r.End.Index {
		err = fmt.Errorf("%w: it has more batches than entries", logfile.ErrDamaged)
	}
	r.Vote = max(log.vote, r.End.Term)
	return r, err
}

// Condemn makes every later Open fail.
func (r *Replica) Condemn() error { return disk.Replace(filepath.Join(r.dir, condemnedFile), nil) }

// Entries yields the batches as a log that ends at End, so that it ranks among other
// nodes' logs just as this one does. Every revision took an entry, so later ones will be higher.
func (r *Replica) Entries(visit func(*raftpb.Entry) error) error {
	trimmed := r.End.Index - uint64(len(r.Sums)) - 1
	if len(r.Sums) == 0 { // With no seal to say where it starts, a log starts at 1.
		for index := uint64(1); index < r.End.Index; index++ {
			if err := visit(&raftpb.Entry{Term: new(uint64(logfile.FirstTerm)), Index: new(index)}); err != nil {
				return err
			}
		}
	}
	index := trimmed
	err := r.walk(func(revision int64, batch []byte) error {
		if checksum(batch) != r.Sums[revision] {
			return damaged(revision, "the batch has changed since it was verified")
		}
		index++
		return visit(&raftpb.Entry{Term: new(uint64(logfile.FirstTerm)), Index: new(index), Data: logfile.Seal(batch, trimmed)})
	})
	if err != nil {
		return err
	}
	return visit(&raftpb.Entry{Term: &r.End.Term, Index: &r.End.Index})
}

// walk visits the batches in order.
func (r *Replica) walk(visit visitor) error {
	data, err := os.Open(r.log.dbPath)
	if err != nil {
		return err
	}
	defer data.Close()
	file, err := boltfile.Open(data)
	if err == nil {
		err = new(database).read(file, r.log, visit)
	}
	if errors.Is(err, boltfile.ErrDamaged) {
		err = fmt.Errorf("%w: %w", logfile.ErrDamaged, err)
	}
	return err
}
