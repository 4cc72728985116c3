package member

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.uber.org/zap"

	"github.com/lanternwork/lantern/internal/disk"
)

const (
	lockFile      = "lock"
	stampFile     = "current.json"
	replicaPrefix = "replica-"
)

// dataDir is a node's --data. Each run of etcd gets a replica in a new folder,
// which counts only once the stamp names it. So a crash at any step leaves the
// old log or the new one, whole.
type dataDir struct {
	path string
	lock *fileutil.LockedFile
	// logger is for etcd, and its packages that write here.
	logger *zap.Logger
}

type stamp struct {
	lineage
	Holders []string
	Replica string
	// Checksum covers the rest. Builds before it wrote none.
	Checksum string `json:",omitempty"`
}

func (s stamp) sum() string {
	return fmt.Sprintf("%08x", checksumOf(fmt.Appendf(nil, "%d %d %q %q", s.Store, s.Era, s.Holders, s.Replica)))
}

// stored is a stopped replica that has been verified.
type stored struct {
	dir string
	log raftLog
	db  *database
}

func openDataDir(path string, logger *zap.Logger) (*dataDir, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("--data: %w", err)
	}
	lock, err := fileutil.TryLockFile(filepath.Join(path, lockFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if errors.Is(err, fileutil.ErrLocked) {
		return nil, fmt.Errorf("--data: another process is using %s", path)
	}
	if err != nil {
		return nil, fmt.Errorf("--data: %w", err)
	}
	return &dataDir{path: path, lock: lock, logger: logger}, nil
}

func (d *dataDir) close() { _ = d.lock.Close() }

// readStamp returns a zero stamp for a directory with no data.
func (d *dataDir) readStamp() (stamp, error) {
	var s stamp
	text, err := os.ReadFile(filepath.Join(d.path, stampFile))
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	if err != nil {
		return s, err
	}
	if json.Unmarshal(text, &s) != nil || s.Store == 0 || s.Checksum != "" && s.Checksum != s.sum() {
		return stamp{}, fmt.Errorf("%w: %s is not valid", errDamaged, stampFile)
	}
	return s, nil
}

// examine returns as much as it could learn, even with an error. A disk with any
// damage counts as lost, so it has no position and no stored replica.
func (d *dataDir) examine() (evidence, *stored, error) {
	s, err := d.readStamp()
	if err != nil {
		return evidence{Damaged: true}, nil, err
	}
	found := evidence{lineage: s.lineage, Holders: s.Holders}
	if s.Store == 0 {
		d.sweep("")
		return found, nil, nil
	}
	own, err := readStored(filepath.Join(d.path, s.Replica))
	if err != nil {
		found.Damaged = true
		return found, nil, err
	}
	d.sweep(s.Replica)
	found.Term, found.Index = own.log.end()
	found.Vote = max(own.log.vote, found.Term, own.db.term)
	return found, own, nil
}

// receipt returns what would let this replica run again, or else one that no peer keeps.
func (s *stored) receipt() receipt {
	if s == nil {
		return receipt{}
	}
	// An attempt to join may have extended the database past the log.
	if r := s.log.receipt(); s.db.index <= r.Index {
		return r
	}
	return receipt{}
}

func readStored(dir string) (own *stored, err error) {
	own = &stored{dir: dir}
	if own.log, err = readLog(dir); err != nil {
		return nil, err
	}
	if own.db, err = verifyPath(own.log.dbPath); err != nil {
		return nil, err
	}
	return own, own.db.agreesWith(own.log)
}

// reseat makes a replica with this disk's whole log, if it has one, and new members.
func (d *dataDir) reseat(id uint64, from origin, holders []string, members []*etcdMember, own *stored) (replica, error) {
	if err := d.checkSpace(0); err != nil {
		return replica{}, err
	}
	r, err := d.newReplica(id)
	if err != nil {
		return r, err
	}
	var log raftLog
	if own != nil {
		log = own.log
		// The two replicas share the file. Only its members change, and those of a
		// replica that has stopped are never used again.
		if err := os.Link(log.dbPath, r.dbPath()); err != nil {
			return r, err
		}
	}
	if err := r.prepare(d.logger, id, from, members, log.entries); err != nil {
		return r, err
	}
	return r, d.commit(r, from.lineage, holders)
}

func (d *dataDir) newReplica(id uint64) (replica, error) {
	r := replica{dir: filepath.Join(d.path, fmt.Sprintf("%s%016x", replicaPrefix, id))}
	return r, os.MkdirAll(filepath.Dir(r.dbPath()), 0o700)
}

func (d *dataDir) commit(r replica, l lineage, holders []string) error {
	for dir := filepath.Dir(r.dbPath()); dir != filepath.Dir(r.dir); dir = filepath.Dir(dir) {
		if err := disk.SyncDir(dir); err != nil {
			return err
		}
	}
	s := stamp{lineage: l, Holders: holders, Replica: filepath.Base(r.dir)}
	s.Checksum = s.sum()
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	if err := disk.Replace(filepath.Join(d.path, stampFile), text); err != nil {
		return err
	}
	d.sweep(s.Replica)
	return nil
}

// discard leaves the directory with no data.
func (d *dataDir) discard() error {
	if err := os.Remove(filepath.Join(d.path, stampFile)); err != nil {
		return err
	}
	d.sweep("")
	return nil
}

// sweep deletes every replica but one. What it cannot delete only takes room.
func (d *dataDir) sweep(keep string) {
	entries, _ := os.ReadDir(d.path)
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, replicaPrefix) && name != keep {
			_ = os.RemoveAll(filepath.Join(d.path, name))
		}
	}
}
