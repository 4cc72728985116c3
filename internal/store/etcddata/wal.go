package etcddata

import (
	"fmt"
	"math"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/lanternwork/lantern/internal/store/logfile"
)

// raftLog is etcd's write-ahead log, from its last snapshot on.
type raftLog struct {
	snapshot *walpb.Snapshot
	entries  []*raftpb.Entry
	// kept is those, and any from before the snapshot that etcd has yet to delete.
	kept   []*raftpb.Entry
	vote   uint64
	dbPath string
}

func (l raftLog) end() logfile.Position {
	if n := len(l.entries); n > 0 {
		return logfile.Position{Term: l.entries[n-1].GetTerm(), Index: l.entries[n-1].GetIndex()}
	}
	return logfile.Position{Term: l.snapshot.GetTerm(), Index: l.snapshot.GetIndex()}
}

// plausible finds a record that was read as another kind. etcd's checksums cover a
// record's contents and not its kind, and a vote that is read as an entry has a member's ID for its term.
func (l raftLog) plausible() bool {
	term := l.snapshot.GetTerm()
	for _, entry := range l.entries {
		if entry.GetTerm() < term || entry.GetTerm() > math.MaxUint32<<8 {
			return false
		}
		term = entry.GetTerm()
	}
	return true
}

// readLog changes nothing, and ignores a last record that a crash tore.
func readLog(dir string) (log raftLog, err error) {
	defer func() { // etcd panics on some kinds of damage.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s: %v", dir, cause)
		}
	}()
	quiet, walDir := zap.NewNop(), filepath.Join(dir, "member", "wal")
	snapshots, err := wal.ValidSnapshotEntries(quiet, walDir)
	if err != nil {
		return log, err
	}
	if len(snapshots) == 0 {
		return log, fmt.Errorf("%s holds no valid record", walDir)
	}
	log.snapshot = snapshots[len(snapshots)-1]
	state, entries, err := readFrom(walDir, log.snapshot)
	if err != nil {
		return log, err
	}
	log.entries, log.vote = entries, state.GetTerm()
	if !log.plausible() {
		return log, fmt.Errorf("%s holds a record of the wrong kind", walDir)
	}
	for _, earlier := range snapshots {
		if _, log.kept, err = readFrom(walDir, earlier); err == nil {
			break
		}
	}
	// A snapshot from the leader is logged before its database is moved into place.
	log.dbPath = filepath.Join(dir, "member", "snap", fmt.Sprintf("%016x.snap.db", log.snapshot.GetIndex()))
	if _, err = os.Stat(log.dbPath); err != nil {
		log.dbPath = filepath.Join(dir, "member", "snap", "db")
		_, err = os.Stat(log.dbPath)
	}
	return log, err
}

func readFrom(walDir string, snapshot *walpb.Snapshot) (*raftpb.HardState, []*raftpb.Entry, error) {
	w, err := wal.OpenForRead(zap.NewNop(), walDir, snapshot)
	if err != nil {
		return nil, nil, err
	}
	defer w.Close()
	_, state, entries, err := w.ReadAll()
	return state, entries, err
}
