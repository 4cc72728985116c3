package member

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/disk/boltfile"
	"github.com/lanternwork/lantern/internal/store/batchlog"
)

// etcd checks nothing that it reads from its database. So no database is opened,
// or allowed to replace another, until every record in it has been checked here.

var errDamaged = errors.New("the database is damaged")

func isDamage(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, boltfile.ErrDamaged) || errors.Is(err, batchlog.ErrDamaged)
}

// revisionsBucket holds every write, in order. The other buckets are small.
var revisionsBucket = schema.Key.String()

// database describes one that has been verified.
type database struct {
	// index and term are those of the last Raft entry that it reflects.
	index, term uint64
	// trimmed is the revision through which it is compacted, or is about to be.
	trimmed int64
	members int
	chain   *batchlog.Audit
}

// withFile reads a database that nothing is writing.
func withFile(path string, read func(boltfile.File) error) error {
	data, err := os.Open(path)
	if err != nil {
		return err
	}
	defer data.Close()
	file, err := boltfile.Open(data)
	if err != nil {
		return err
	}
	return read(file)
}

func verifyPath(path string) (db *database, err error) {
	err = withFile(path, func(file boltfile.File) (err error) {
		db, err = verify(file)
		return err
	})
	return db, err
}

func verify(file boltfile.File) (*database, error) {
	db := &database{}
	if err := walkSmallBuckets(file, db.add); err != nil {
		return nil, err
	}
	db.chain = batchlog.NewAudit(db.trimmed)
	if err := walkRevisions(file, 0, db.add); err != nil {
		return nil, err
	}
	return db, db.end()
}

// record is one key of a database.
type record struct {
	Bucket     string
	Key, Value []byte
}

func walkSmallBuckets(file boltfile.File, visit func(record) error) error {
	return file.Walk(func(bucket string) ([]byte, boltfile.Visitor, error) {
		if bucket == revisionsBucket {
			return nil, nil, nil
		}
		if !slices.ContainsFunc(schema.AllBuckets, func(b backend.Bucket) bool { return b.String() == bucket }) {
			return nil, nil, fmt.Errorf("%w: it has a bucket %q", errDamaged, bucket)
		}
		return nil, func(key, value []byte) error { return visit(record{bucket, key, value}) }, nil
	})
}

func walkRevisions(file boltfile.File, from int64, visit func(record) error) error {
	return file.Walk(func(bucket string) ([]byte, boltfile.Visitor, error) {
		if bucket != revisionsBucket {
			return nil, nil, nil
		}
		return revisionKey(from), func(key, value []byte) error { return visit(record{bucket, key, value}) }, nil
	})
}

func revisionKey(revision int64) []byte {
	return mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes())
}

func parseRevision(key []byte) (revision int64, ok bool) {
	if len(key) != len(mvcc.NewRevBytes()) || key[8] != '_' || key[0]|key[9] >= 0x80 {
		return 0, false
	}
	return mvcc.BytesToRev(key).Main, true
}

// add checks the next record. The small buckets come first.
func (db *database) add(r record) error {
	valid := false
	switch r.Bucket {
	case revisionsBucket:
		revision, ok := parseRevision(r.Key)
		if key, value, modified := parseWrite(r.Value); ok && modified == revision && len(key) > 0 {
			return db.chain.Add(revision, string(key), value)
		}
	case schema.Meta.String():
		valid = db.addMeta(string(r.Key), r.Value)
	case schema.Members.String():
		valid = validMember(string(r.Key), r.Value)
		db.members++
	case schema.MembersRemoved.String():
		_, err := types.IDFromString(string(r.Key))
		valid = err == nil
	case schema.Cluster.String():
		valid = bytes.Equal(r.Key, schema.ClusterClusterVersionKeyName) && validVersion(r.Value, 0)
	case schema.Auth.String():
		valid = bytes.Equal(r.Key, schema.AuthRevisionKeyName) && len(r.Value) == 8
	}
	if !valid {
		return fmt.Errorf("%w: key %.40q in bucket %q is not valid", errDamaged, r.Key, r.Bucket)
	}
	return nil
}

// parseWrite reads an mvccpb.KeyValue without copying its value, which would take most of
// the time. It returns no key unless the fields are in order, and have no lease among them.
func parseWrite(encoded []byte) (key, value []byte, modified int64) {
	const keyField, modRevisionField, valueField = 1, 3, 5
	for last := protowire.Number(0); len(encoded) > 0; {
		number, kind, tagSize := protowire.ConsumeTag(encoded)
		size, isBytes := -1, number == keyField || number == valueField
		switch rest := encoded[max(tagSize, 0):]; {
		case number <= last || number > valueField:
		case isBytes && kind == protowire.BytesType:
			if value, size = protowire.ConsumeBytes(rest); number == keyField {
				key, value = value, nil
			}
		case !isBytes && kind == protowire.VarintType:
			var n uint64
			if n, size = protowire.ConsumeVarint(rest); number == modRevisionField {
				modified = int64(n)
			}
		}
		if size < 0 {
			return nil, nil, 0
		}
		last, encoded = number, encoded[tagSize+size:]
	}
	return key, value, modified
}

func (db *database) addMeta(key string, value []byte) (valid bool) {
	switch key {
	case string(schema.MetaConsistentIndexKeyName):
		n, err := binary.Decode(value, binary.BigEndian, &db.index)
		return err == nil && n == len(value)
	case string(schema.MetaTermKeyName):
		n, err := binary.Decode(value, binary.BigEndian, &db.term)
		return err == nil && n == len(value)
	case string(schema.ScheduledCompactKeyName), string(schema.FinishedCompactKeyName):
		revision, ok := parseRevision(value)
		db.trimmed = max(db.trimmed, revision)
		return ok
	case string(schema.MetaConfStateName):
		return decodeStrictly(value, &raftpb.ConfState{})
	case string(schema.MetaStorageVersionName):
		return validVersion(value, 5) // It cannot read older files.
	}
	return false
}

func (db *database) end() error {
	if db.index == 0 || db.term == 0 || db.members == 0 {
		return fmt.Errorf("%w: it has no Raft position, or no members", errDamaged)
	}
	return db.chain.End(db.trimmed)
}

func validMember(key string, value []byte) bool {
	var member etcdMember
	return decodeStrictly(value, &member) && member.ID.String() == key && len(member.PeerURLs) == 1 && addressIntact(&member)
}

// validVersion takes the versions that etcd does not panic on: up to its own, from a minor version on.
func validVersion(value []byte, oldest int) bool {
	var major, newest int
	_, _ = fmt.Sscanf(version.Version, "%d.%d", &major, &newest)
	for minor := oldest; minor <= newest; minor++ {
		if string(value) == fmt.Sprintf("%d.%d.0", major, minor) {
			return true
		}
	}
	return false
}

func decodeStrictly(text []byte, into any) bool {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return json.Valid(text) && decoder.Decode(into) == nil
}

// agreesWith checks the database's Raft position, which says which entries of the
// log are still to be applied. A wrong one would skip batches, or repeat them.
func (db *database) agreesWith(log raftLog) error {
	lastTerm, lastIndex := log.snapshot.GetTerm(), log.snapshot.GetIndex()
	var applied, next batchlog.Seal
	for _, entry := range log.entries {
		seal, sealed := sealOf(entry)
		switch {
		case entry.GetIndex() <= db.index:
			lastTerm, lastIndex = entry.GetTerm(), entry.GetIndex()
			if sealed {
				applied = seal
			}
		case sealed && next == batchlog.Seal{}:
			next = seal
		}
	}
	// etcd may apply an entry before it has logged it, so the database can be ahead.
	if db.index < lastIndex || db.term < lastTerm || db.index == lastIndex && db.term != lastTerm ||
		applied != (batchlog.Seal{}) && !db.chain.Has(applied) || db.chain.Has(next) {
		return fmt.Errorf("%w: it does not match the write-ahead log at index %d", errDamaged, db.index)
	}
	return nil
}

func sealOf(entry *raftpb.Entry) (batchlog.Seal, bool) {
	var request etcdserverpb.InternalRaftRequest
	if entry.GetType() != raftpb.EntryNormal || proto.Unmarshal(entry.GetData(), &request) != nil {
		return batchlog.Seal{}, false
	}
	return batchlog.SealOf(request.GetTxn())
}
