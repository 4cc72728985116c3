package etcddata

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/store/etcddata/boltfile"
	"github.com/lanternwork/lantern/internal/store/logfile"
)

// database is one reading of etcd's.
type database struct {
	// applied is the last Raft entry that the file reflects.
	applied logfile.Position
	// trimmed is the revision through which it is compacted, or is about to be.
	trimmed int64
	chain   *audit
	logged  loggedBatches
}

// read visits the file's batches, and then those that the log adds. The last of them
// may have been acknowledged, whether or not the log knows them to be committed.
func (db *database) read(file boltfile.File, log raftLog, visit visitor) error {
	if err := file.Walk("meta", db.addMeta); err != nil {
		return err
	}
	db.chain, db.logged = newAudit(db.trimmed, visit), log.batchesThrough(db.applied)
	if err := file.Walk("key", db.addWrite); err != nil {
		return err
	}
	if !db.agreesWith(log) {
		return fmt.Errorf("%w: the database does not match the write-ahead log at index %d", logfile.ErrDamaged, db.applied.Index)
	}
	for _, entry := range log.entries {
		if entry.GetIndex() > db.applied.Index {
			if err := db.replay(requestIn(entry)); err != nil {
				return err
			}
		}
	}
	return db.chain.end()
}

func invalid(key []byte) error {
	return fmt.Errorf("%w: key %.40q of the database is not valid", logfile.ErrDamaged, key)
}

// parseRevision reads the revision, an underscore, and the write's place within the revision.
func parseRevision(key []byte) (revision int64, ok bool) {
	if len(key) != 17 || key[8] != '_' || key[0]|key[9] >= 0x80 {
		return 0, false
	}
	return int64(binary.BigEndian.Uint64(key)), true
}

func (db *database) addMeta(key, value []byte) error {
	revision, isRevision := parseRevision(value)
	switch name := string(key); {
	case name == "consistent_index" && len(value) == 8:
		db.applied.Index = binary.BigEndian.Uint64(value)
	case name == "term" && len(value) == 8:
		db.applied.Term = binary.BigEndian.Uint64(value)
	case (name == "scheduledCompactRev" || name == "finishedCompactRev") && isRevision:
		db.trimmed = max(db.trimmed, revision)
	case name != "confState" && name != "storageVersion":
		return invalid(key)
	}
	return nil
}

func (db *database) addWrite(key, value []byte) error {
	var write mvccpb.KeyValue
	revision, ok := parseRevision(key)
	if !ok || proto.Unmarshal(value, &write) != nil || write.GetModRevision() != revision ||
		len(write.GetKey()) == 0 || write.GetLease() != 0 || len(write.ProtoReflect().GetUnknown()) > 0 {
		return invalid(key)
	}
	if after := db.chain.last.revision; revision == db.chain.revision && revision > db.trimmed && string(write.GetKey()) == batchKey(after) {
		write.Value = db.logged.mend(after, write.GetValue())
	}
	return db.chain.add(revision, string(write.GetKey()), write.GetValue())
}

// replay does what etcd would with the requests that any build made. Their comparisons are all of the head key.
func (db *database) replay(request *etcdserverpb.InternalRaftRequest) error {
	steps, revision := request.GetTxn().GetSuccess(), db.chain.revision+1
	if slices.ContainsFunc(request.GetTxn().GetCompare(), db.fails) {
		steps = request.GetTxn().GetFailure()
	}
	if put := request.GetPut(); put != nil {
		return db.chain.add(revision, string(put.GetKey()), put.GetValue())
	}
	for _, step := range steps {
		if err := db.chain.add(revision, string(step.GetRequestPut().GetKey()), step.GetRequestPut().GetValue()); err != nil {
			return err
		}
	}
	return nil
}

func (db *database) fails(c *etcdserverpb.Compare) bool {
	switch {
	case c.GetTarget() == etcdserverpb.Compare_VALUE:
		return !bytes.Equal(db.chain.head, c.GetValue())
	case c.GetResult() == etcdserverpb.Compare_LESS:
		return db.chain.headRevision >= c.GetModRevision()
	}
	return db.chain.headRevision != c.GetModRevision()
}

// agreesWith checks the database's Raft position, which says which entries of the
// log are still to be applied. A wrong one would skip batches, or repeat them.
func (db *database) agreesWith(log raftLog) bool {
	last := logfile.Position{Term: log.snapshot.GetTerm(), Index: log.snapshot.GetIndex()}
	var applied, next seal
	for _, entry := range log.entries {
		var s seal
		sealed := false
		if failure := requestIn(entry).GetTxn().GetFailure(); len(failure) == 1 {
			s, sealed = parseSeal(failure[0].GetRequestPut().GetValue())
		}
		switch {
		case entry.GetIndex() <= db.applied.Index:
			last = logfile.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
			if sealed {
				applied = s
			}
		case sealed && next == seal{}:
			next = s
		}
	}
	// etcd may apply an entry before it has logged it, so the database can be ahead.
	ahead := db.applied.Index > last.Index && db.applied.Term >= last.Term
	return (db.applied == last || ahead) && (applied == seal{} || db.chain.seals[applied]) && !db.chain.seals[next]
}

func requestIn(entry *raftpb.Entry) *etcdserverpb.InternalRaftRequest {
	request := &etcdserverpb.InternalRaftRequest{}
	if entry.GetType() != raftpb.EntryNormal || proto.Unmarshal(entry.GetData(), request) != nil {
		return nil
	}
	return request
}
