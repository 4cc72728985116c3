package member

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/disk/boltfile"
	"github.com/lanternwork/lantern/internal/disk/disktest"
	"github.com/lanternwork/lantern/internal/store/batchlog"
)

// withLog runs f on the leader's batch log, placed at its end, until it succeeds.
func (s *testStore) withLog(f func(context.Context, *batchlog.Log) error) {
	s.t.Helper()
	s.eventually("the batch log", func() bool {
		return s.leader().use(func(m *Member) bool {
			ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
			defer cancel()
			log := batchlog.Open(m.Server())
			_, err := readBatches(log)
			return err == nil && f(ctx, log) == nil
		})
	})
}

func readBatches(log *batchlog.Log) (batches []string, err error) {
	for {
		batch, err := log.Next(context.Background())
		if batch == nil {
			return batches, err
		}
		batches = append(batches, string(batch))
	}
}

// appendBatches writes distinct batches, and returns the revision of the last.
func (s *testStore) appendBatches(count, size int) (revision int64) {
	s.t.Helper()
	s.withLog(func(ctx context.Context, log *batchlog.Log) error {
		for ; count > 0; count-- {
			if err := log.Append(ctx, fmt.Appendf(nil, "%0*d", size, log.Revision())); err != nil {
				return err
			}
		}
		revision = log.Revision()
		return nil
	})
	return revision
}

func (s *testStore) trim(revision int64) {
	s.t.Helper()
	s.withLog(func(ctx context.Context, log *batchlog.Log) error {
		trimmed := make(chan error, 1)
		go func() { trimmed <- log.Trim(ctx, revision) }()
		for len(trimmed) == 0 {
			if err := log.Append(ctx, fmt.Append(nil, "trim", log.Revision())); err != nil {
				return err
			}
			time.Sleep(20 * time.Millisecond)
		}
		return <-trimmed
	})
}

// history is what a stopped node would serve, were it to lead.
type history struct {
	trimmed int64
	// batches has those of the database, and then those of the log past it.
	batches []string
	members []string
}

// readHistory trusts every byte, as etcd does.
func readHistory(file boltfile.File, db *database, log raftLog) (h history) {
	isBatch := func(key []byte) bool {
		return len(key) == len("lantern/log/00") && bytes.HasPrefix(key, []byte("lantern/log/"))
	}
	h.trimmed = db.trimmed
	_ = walkSmallBuckets(file, func(r record) error {
		if r.Bucket == schema.Members.String() {
			h.members = append(h.members, strings.ToLower(string(r.Value))) // JSON's keys ignore case.
		}
		return nil
	})
	_ = walkRevisions(file, db.trimmed+1, func(r record) error {
		var write mvccpb.KeyValue
		if proto.Unmarshal(r.Value, &write) == nil && isBatch(write.GetKey()) {
			h.batches = append(h.batches, string(write.GetValue()))
		}
		return nil
	})
	for _, entry := range log.entries {
		var request etcdserverpb.InternalRaftRequest
		if entry.GetIndex() > db.index && proto.Unmarshal(entry.GetData(), &request) == nil && request.GetTxn() != nil {
			h.batches = append(h.batches, string(request.GetTxn().GetSuccess()[1].GetRequestPut().GetValue()))
		}
	}
	return h
}

// crashedDisk returns a data directory whose database is trimmed, and some batches behind its log.
func crashedDisk(t *testing.T) (*dataDir, *stored) {
	s := startStore(t, 1)
	n := s.nodes[0]
	s.trim(s.appendBatches(6, 100))
	s.appendBatches(1, 5000)
	s.appendBatches(12, 100)
	var behind bytes.Buffer
	n.use(func(m *Member) bool {
		must(t, m.running().withDatabase(func(db frozen) error { _, err := db.WriteTo(&behind); return err }))
		return true
	})
	s.appendBatches(5, 100)
	kill(n)
	data, err := openDataDir(n.cfg.Data, zap.NewNop())
	must(t, err)
	t.Cleanup(data.close)
	_, own, err := data.examine()
	must(t, err)
	must(t, os.WriteFile(own.log.dbPath, behind.Bytes(), 0o600))
	_, own, err = data.examine()
	must(t, err)
	return data, own
}

func (own *stored) history(t *testing.T) (h history) {
	must(t, withFile(own.log.dbPath, func(file boltfile.File) error { h = readHistory(file, own.db, own.log); return nil }))
	return h
}

var everyBit = flag.Bool("member.every-bit", false, "flip each bit of a file in turn, and not a sample")

// sampled picks one bit in so many, at changing places within a byte.
func sampled(at, bit, oneIn int) bool { return *everyBit || (8*at+bit)%oneIn == 0 }

func TestDamageToADatabaseIsFoundOrHarmless(t *testing.T) {
	t.Parallel()
	_, own := crashedDisk(t)
	want := own.history(t)
	good, err := os.ReadFile(own.log.dbPath)
	must(t, err)
	tried, found := 0, 0
	try := func(what string, at int, contents []byte) {
		tried++
		file, err := boltfile.Open(bytes.NewReader(contents))
		var db *database
		if err == nil {
			db, err = verify(file)
		}
		if err == nil {
			err = db.agreesWith(own.log)
		}
		if err != nil {
			if found++; !isDamage(err) {
				t.Fatalf("%s at %d is not taken for damage: %v", what, at, err)
			}
		} else if got := readHistory(file, db, own.log); got.trimmed != want.trimmed || !slices.Equal(got.batches, want.batches) || !slices.Equal(got.members, want.members) {
			t.Fatalf("%s at %d goes unnoticed, and leaves\n%.60v, not\n%.60v", what, at, got, want)
		}
	}
	contents := bytes.Clone(good)
	for at := range good {
		// Unused space, and the digits that pad the batches, are all alike.
		near := good[max(at-8, 0):min(at+8, len(good))]
		for bit := range 8 {
			if sampled(at, bit, 37) && (bytes.Count(near, near[:1]) < len(near) || at%64 == bit) {
				contents[at] ^= 1 << bit
				try(fmt.Sprint("bit ", bit), at, contents)
				contents[at] ^= 1 << bit
			}
		}
	}
	for _, damage := range disktest.Damages {
		for at := 0; at < len(good); at += 1280 {
			try(damage.Name, at, damage.Do(bytes.Clone(good), at))
		}
	}
	t.Logf("%d of %d damages were found, and the rest were harmless", found, tried)
}

// A log that loses its end looks like an old disk, which the comparison of logs allows for.
// But it must never claim to reach further than it does, or hold anything else.
func TestDamageToAnyFileIsFoundOrLooksLikeAnOldDisk(t *testing.T) {
	t.Parallel()
	data, own := crashedDisk(t)
	want := own.history(t)
	claimed, _, _ := data.examine()
	files := map[string][]byte{}
	for _, path := range disktest.Files(data.path) {
		contents, err := os.ReadFile(path)
		must(t, err)
		files[path] = contents
	}
	random := rand.New(rand.NewPCG(1, 2))
	for _, path := range slices.Sorted(maps.Keys(files)) {
		good := files[path]
		used := len(bytes.TrimRight(good, "\x00"))
		try := func(what string, at int, contents []byte) {
			must(t, disktest.Rewrite(path, good, contents))
			got, kept, err := data.examine()
			switch {
			case err != nil && got.Damaged && got.Index == 0:
			case err != nil || got.lineage != claimed.lineage || !slices.Equal(got.Holders, claimed.Holders) || got.compare(claimed) > 0:
				t.Fatalf("%s at %d of %s makes the disk claim %+v, not %+v (%v)", what, at, path, got, claimed, err)
			default:
				lacks := min(int(claimed.Index-got.Index), len(want.batches))
				if h := kept.history(t); len(h.batches) < len(want.batches)-lacks || !slices.Equal(h.batches, want.batches[:min(len(h.batches), len(want.batches))]) {
					t.Fatalf("%s at %d of %s leaves %.60v", what, at, path, h)
				}
			}
			must(t, disktest.Rewrite(path, contents, good))
		}
		for _, damage := range disktest.Damages {
			for range min(used, 25) {
				at := random.IntN(used)
				try(damage.Name, at, damage.Do(bytes.Clone(good), at))
			}
		}
		// The log's last records decide what the disk claims, and so does all of the stamp.
		for at := max(used-150, 0); at < used && path != own.log.dbPath; at++ {
			for bit := range 8 {
				if sampled(at, bit, 5) {
					contents := bytes.Clone(good)
					contents[at] ^= 1 << bit
					try(fmt.Sprint("bit ", bit), at, contents)
				}
			}
		}
	}
	if _, _, err := data.examine(); err != nil {
		t.Errorf("examining damaged files harmed the good ones: %v", err)
	}
}

func (n *testNode) batches() (batches []string) {
	n.store.t.Helper()
	n.store.eventually("the batches", func() bool {
		return n.use(func(m *Member) bool {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			_, err := m.Server().Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("to catch up")})
			if err == nil {
				batches, err = readBatches(batchlog.Open(m.Server()))
			}
			return err == nil
		})
	})
	return batches
}

func (n *testNode) databasePath() string {
	paths, err := filepath.Glob(filepath.Join(n.cfg.Data, "*", "member", "snap", "db"))
	must(n.store.t, err)
	return paths[0]
}

// damageBatch flips a bit in each copy of a batch that appendBatches wrote.
func (n *testNode) damageBatch(batch string) {
	n.store.t.Helper()
	n.store.eventually("the batch on the disk", func() bool {
		before, err := os.ReadFile(n.databasePath())
		must(n.store.t, err)
		after := bytes.ReplaceAll(before, []byte(batch), []byte("1"+batch[1:]))
		must(n.store.t, disktest.Rewrite(n.databasePath(), before, after))
		return !bytes.Equal(before, after)
	})
}

func (s *testStore) checkSameBatches(want []string) {
	s.t.Helper()
	s.await(s.nodes...)
	for _, n := range s.nodes {
		if got := n.batches(); !slices.Equal(got, want) {
			s.t.Fatalf("%s has %d batches, which are not the %d written", n.cfg.Name, len(got), len(want))
		}
	}
}

func TestReaderFindsDamageAndItsNodeHeals(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	s.appendBatches(50, 5000)
	n, other := s.followers()[0], s.followers()[1]
	want := n.batches()
	n.damageBatch(want[3])
	kill(other)
	n.use(func(m *Member) bool {
		got, err := readBatches(batchlog.Open(m.Server()))
		if len(got) != 3 || !isDamage(err) {
			t.Fatalf("read %d batches, and then %v", len(got), err)
		}
		m.ReportDamage(err)
		return true
	})
	// It stays for as long as the quorum needs its vote.
	time.Sleep(3 * leaderSurveyEvery)
	s.write(1)
	start(other)
	s.eventually("its next run", func() bool { return n.runs.Load() > 1 })
	s.checkSameBatches(want)
}
