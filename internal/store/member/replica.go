package member

import (
	"errors"
	"fmt"
	"math"
	"os"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// replica is an etcd data directory.
type replica struct {
	dir string
	// The database has the log through base, and the write-ahead log goes on to last.
	base, last uint64
	// fetched is how many bytes of it came from a peer.
	fetched int64
}

func (r *replica) dbPath() string { return datadir.ToBackendFileName(r.dir) }

// raftLog is a stopped replica's log, from its last snapshot on.
type raftLog struct {
	snapshot *walpb.Snapshot
	entries  []*raftpb.Entry
	// id and cluster say whose it is, and vote and votedFor are as in a receipt.
	id, cluster, vote, votedFor uint64
	dbPath                      string
}

func (l raftLog) end() (term, index uint64) {
	if n := len(l.entries); n > 0 {
		return l.entries[n-1].GetTerm(), l.entries[n-1].GetIndex()
	}
	return l.snapshot.GetTerm(), l.snapshot.GetIndex()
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
	quiet, walDir := zap.NewNop(), datadir.ToWALDir(dir)
	snapshots, err := wal.ValidSnapshotEntries(quiet, walDir)
	if err != nil {
		return log, err
	}
	if len(snapshots) == 0 {
		return log, fmt.Errorf("%s holds no valid record", walDir)
	}
	log.snapshot = snapshots[len(snapshots)-1]
	w, err := wal.OpenForRead(quiet, walDir, log.snapshot)
	if err != nil {
		return log, err
	}
	defer w.Close()
	encoded, state, entries, err := w.ReadAll()
	var metadata etcdserverpb.Metadata
	if err := errors.Join(err, proto.Unmarshal(encoded, &metadata)); err != nil {
		return log, err
	}
	log.id, log.cluster = metadata.GetNodeID(), metadata.GetClusterID()
	log.entries, log.vote, log.votedFor = entries, state.GetTerm(), state.GetVote()
	if !log.plausible() {
		return log, fmt.Errorf("%s holds a record of the wrong kind", walDir)
	}
	// A snapshot from the leader is logged before its database is moved into place.
	if log.dbPath, err = snap.New(quiet, datadir.ToSnapDir(dir)).DBFilePath(log.snapshot.GetIndex()); err != nil {
		log.dbPath = datadir.ToBackendFileName(dir)
	}
	_, err = os.Stat(log.dbPath)
	return log, err
}

// prepare writes a write-ahead log with which etcd starts from the replica's
// database, as the given member. Any members replace those in the database. Any
// entries that it lacks are committed: the last of them may have been
// acknowledged, and no other node can say that they were not.
func (r *replica) prepare(logger *zap.Logger, id uint64, from origin, members []*etcdMember, entries []*raftpb.Entry) error {
	snapshot, err := prepareDatabase(logger, r.dbPath(), members)
	if err != nil {
		return err
	}
	r.base, r.last = snapshot.GetIndex(), snapshot.GetIndex()
	var tail []*raftpb.Entry
	for _, entry := range entries {
		if entry.GetIndex() <= r.base {
			continue
		}
		if r.last++; entry.GetIndex() != r.last {
			return fmt.Errorf("the database ends at %d and the log goes on from %d; empty this node's --data", r.base, entry.GetIndex())
		}
		if aboutMembers(entry) {
			entry = &raftpb.Entry{Term: entry.Term, Index: entry.Index}
		}
		tail = append(tail, entry)
	}

	metadata, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: &id, ClusterID: &from.Cluster})
	if err != nil {
		return err
	}
	w, err := wal.Create(zap.NewNop(), datadir.ToWALDir(r.dir), metadata)
	if err != nil {
		return err
	}
	state := &raftpb.HardState{Term: new(max(from.Term, snapshot.GetTerm())), Commit: &r.last}
	return errors.Join(w.SaveSnapshot(snapshot), w.Save(state, tail), w.Close())
}

// aboutMembers reports whether an entry names members, who are now gone.
func aboutMembers(entry *raftpb.Entry) bool {
	var request etcdserverpb.InternalRaftRequest
	return entry.GetType() != raftpb.EntryNormal ||
		proto.Unmarshal(entry.GetData(), &request) == nil && request.GetClusterMemberAttrSet() != nil
}

// prepareDatabase creates the database if need be, and describes it as a snapshot.
func prepareDatabase(logger *zap.Logger, path string, members []*etcdMember) (*walpb.Snapshot, error) {
	db := backend.NewDefaultBackend(logger, path)
	index, term := schema.ReadConsistentIndex(db.ReadTx())
	stored := schema.NewMembershipBackend(logger, db)
	if members != nil {
		schema.CreateMetaBucket(db.BatchTx())
		stored.MustCreateBackendBuckets()
		if err := stored.TrimMembershipFromBackend(); err != nil {
			return nil, errors.Join(err, db.Close())
		}
		for _, member := range members {
			stored.MustSaveMemberToBackend(member)
		}
		db.ForceCommit()
	}
	var roles raftpb.ConfState
	current, _ := stored.MustReadMembersFromBackend()
	for id, member := range current {
		if member.IsLearner {
			roles.Learners = append(roles.Learners, uint64(id))
		} else {
			roles.Voters = append(roles.Voters, uint64(id))
		}
	}
	if members != nil {
		index, term = max(index, 1), max(term, 1) // Raft takes index 0 for no snapshot.
		tx := db.BatchTx()
		tx.LockOutsideApply()
		schema.UnsafeUpdateConsistentIndex(tx, index, term)
		schema.MustUnsafeSaveConfStateToBackend(logger, tx, &roles)
		tx.Unlock()
	}
	return &walpb.Snapshot{Index: &index, Term: &term, ConfState: &roles}, db.Close()
}
