package member

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/lanternwork/lantern/internal/disk"
	"github.com/lanternwork/lantern/internal/store/etcddata"
	"github.com/lanternwork/lantern/internal/store/logfile"
	"github.com/lanternwork/lantern/internal/store/replication"
)

const (
	lockFile      = "lock"
	stampFile     = "current.json"
	replicaPrefix = "replica-"
)

// dataDir is a node's --data. A new copy of the log gets a new folder, which counts only
// once the stamp names it. So a crash at any step leaves the old log or the new one, whole.
type dataDir struct {
	path string
	lock *fileutil.LockedFile

	// stamping lets one goroutine at a time write the stamp, and none once the directory is closed.
	stamping sync.Mutex
	closed   bool
	// current is the stamp that was last found sound, or written.
	current stamp
}

type stamp struct {
	storeEra
	holding
	Replica string
	// Member is the ID that last ran on the log. Builds that embedded etcd wrote none.
	Member uint64
	// Checksum covers the rest. The first release wrote none.
	Checksum string
	// Past has a checksum of its own, so that builds which do not know it can read the stamp.
	Past         comparisons `json:",omitempty"`
	PastChecksum string      `json:",omitempty"`
	// HeldAt is the index as of which the holding was written. It and Disks have a checksum of their own too.
	HeldAt        uint64 `json:",omitempty"`
	DisksChecksum string `json:",omitempty"`
}

func (s stamp) sum() string {
	text := fmt.Appendf(nil, "%d %d %q %q", s.Store, s.Era, s.Holders, s.Replica)
	if s.Member != 0 {
		text = fmt.Appendf(text, " %d", s.Member)
	}
	return checksum(text)
}

func (s stamp) disksSum() string {
	if s.HeldAt == 0 && len(s.Disks) == 0 {
		return ""
	}
	return checksum(fmt.Append(nil, s.HeldAt, s.Disks))
}

func checksum(text []byte) string {
	return fmt.Sprintf("%08x", crc32.Checksum(text, crc32.MakeTable(crc32.Castagnoli)))
}

// stored is what a disk was found to hold. It has a log or an earlier build's replica only if all of that is whole.
type stored struct {
	evidence
	member  uint64
	past    comparisons
	log     *logfile.File
	earlier *etcddata.Replica
}

// ErrDataInUse means that a data directory is locked.
var ErrDataInUse = errors.New("another process is using")

func openDataDir(path string) (*dataDir, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("--data: %w", err)
	}
	lock, err := fileutil.TryLockFile(filepath.Join(path, lockFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if errors.Is(err, fileutil.ErrLocked) {
		return nil, fmt.Errorf("--data: %w %s", ErrDataInUse, path)
	}
	if err != nil {
		return nil, fmt.Errorf("--data: %w", err)
	}
	return &dataDir{path: path, lock: lock}, nil
}

func (d *dataDir) close() {
	d.stamping.Lock()
	defer d.stamping.Unlock()
	d.closed = true
	d.restoreOwner()
	_ = d.lock.Close()
}

var errNoStamp = fmt.Errorf("%w: %s is missing", logfile.ErrDamaged, stampFile)

// readStamp returns a zero stamp for a directory with no data.
func (d *dataDir) readStamp() (stamp, error) {
	var s stamp
	text, err := os.ReadFile(filepath.Join(d.path, stampFile))
	if errors.Is(err, fs.ErrNotExist) {
		if len(d.replicas()) > 0 {
			return s, errNoStamp
		}
		return s, nil
	}
	if err != nil {
		return s, err
	}
	if json.Unmarshal(text, &s) != nil || s.Store == 0 || s.DisksChecksum != s.disksSum() || s.PastChecksum != s.Past.sum() ||
		s.Checksum != s.sum() && (s.Checksum != "" || !etcddata.Holds(filepath.Join(d.path, s.Replica))) {
		return stamp{}, fmt.Errorf("%w: %s is not valid", logfile.ErrDamaged, stampFile)
	}
	return s, nil
}

// examine returns as much as it could learn, even with an error. A disk with any
// damage counts as lost, so it has no position. After any other error nothing is known of it.
func (d *dataDir) examine(peers []string) (stored, error) {
	s, err := d.readStamp()
	own := stored{evidence: evidence{storeEra: s.storeEra, holding: s.holding}, member: s.Member, past: s.Past}
	var end logfile.Position
	switch dir := filepath.Join(d.path, s.Replica); {
	case s.Store == 0:
	case etcddata.Holds(dir):
		if own.earlier, err = etcddata.Open(dir); err == nil {
			end, own.Vote = own.earlier.End, own.earlier.Vote
		}
	default:
		if own.log, err = logfile.Open(dir); err == nil {
			end, own.Vote = own.log.Terms().End(), own.log.Vote().Term
		}
		if err == nil && s.HeldAt != 0 {
			own.holding, err = s.through(own.log, s.HeldAt, peers)
		}
	}
	if err != nil {
		return stored{evidence: evidence{storeEra: s.storeEra, holding: s.holding, Damaged: true}, past: s.Past}, err
	}
	own.Term, own.Index, own.Lineages = end.Term, end.Index, s.Past.lineages()
	d.stamping.Lock()
	defer d.stamping.Unlock()
	d.current = s
	d.sweep(s.Replica)
	return own, nil
}

func (d *dataDir) free() (bytes int64, err error) {
	var disk syscall.Statfs_t
	err = syscall.Statfs(d.path, &disk)
	return int64(disk.Bavail * uint64(disk.Bsize)), err
}

// checkSpace fails unless the disk has space for a log to run, and to gain some bytes first.
func (d *dataDir) checkSpace(bytes int64) error {
	free, err := d.free()
	if err != nil {
		return err
	}
	if needed := bytes + logfile.SpareSpace(); free < needed {
		return fmt.Errorf("%w: %s has %d MB free, and needs %d", syscall.ENOSPC, d.path, free/1e6, needed/1e6)
	}
	return nil
}

// newLog makes an empty one that is to gain some bytes. Either commit or abandon must follow.
func (d *dataDir) newLog(bytes int64) (*logfile.File, error) {
	if err := d.checkSpace(bytes); err != nil {
		return nil, err
	}
	return logfile.Create(filepath.Join(d.path, fmt.Sprintf("%s%016x", replicaPrefix, newID())))
}

func abandon(log *logfile.File) {
	log.Close()
	_ = os.RemoveAll(log.Dir()) // The next start sweeps up.
}

// commit makes a log the one that counts, and deletes any other.
func (d *dataDir) commit(log *logfile.File, id uint64, from origin, held holding, at uint64) error {
	s := stamp{storeEra: from.storeEra, holding: held, HeldAt: at, Replica: filepath.Base(log.Dir()), Member: id, Past: from.Past, PastChecksum: from.Past.sum()}
	d.stamping.Lock()
	defer d.stamping.Unlock()
	if err := d.writeStamp(s); err != nil {
		return err
	}
	d.sweep(s.Replica)
	return d.clearRestored()
}

// reviseHolding brings that of the log that counts up to a checkpoint, and changes nothing else.
// It puts back a stamp that has been deleted, so the caller must have seen that the log is there.
func (d *dataDir) reviseHolding(at replication.Checkpoint, peers []string) error {
	d.stamping.Lock()
	defer d.stamping.Unlock()
	s, err := d.readStamp()
	missing := errors.Is(err, errNoStamp)
	if missing {
		damageFound.Inc()
		s, err = d.current, nil
	}
	if err != nil || s.Store == 0 || d.closed {
		return err
	}
	held := s.under(at.Members, peers)
	if held.equal(s.holding) && !missing {
		return nil
	}
	s.holding, s.HeldAt = held, at.Applied
	return d.writeStamp(s)
}

func (d *dataDir) writeStamp(s stamp) error {
	s.Checksum, s.DisksChecksum = s.sum(), s.disksSum()
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	defer d.restoreOwner()
	if err := disk.Replace(filepath.Join(d.path, stampFile), text); err != nil {
		return err
	}
	d.current = s
	return nil
}

// discard leaves the directory with no data.
func (d *dataDir) discard() error {
	if err := os.Remove(filepath.Join(d.path, stampFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.sweep("")
	return nil
}

// sweep deletes every replica but one, unless it is to be set aside. What it cannot delete only takes room.
func (d *dataDir) sweep(keep string) {
	for _, name := range d.replicas() {
		switch {
		case name == keep:
		case d.hasAsideFor(name):
			d.moveAside(name)
		default:
			_ = os.RemoveAll(filepath.Join(d.path, name))
		}
	}
}

// replicas names the folders that hold a log, or part of one.
func (d *dataDir) replicas() []string {
	names, _ := fs.Glob(os.DirFS(d.path), replicaPrefix+"*") // The pattern is valid.
	return names
}

// size returns the bytes that deleting every replica would free.
func (d *dataDir) size() (bytes int64) {
	const blockSize = 512
	for _, name := range d.replicas() {
		_ = filepath.Walk(filepath.Join(d.path, name), func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				bytes += info.Sys().(*syscall.Stat_t).Blocks * blockSize
			}
			return nil
		})
	}
	return bytes
}

// isDiskFull goes by the text too, since the write-ahead log does not wrap every error.
func isDiskFull(err error) bool {
	return err != nil && (strings.Contains(err.Error(), syscall.ENOSPC.Error()) || strings.Contains(err.Error(), syscall.EDQUOT.Error()))
}
