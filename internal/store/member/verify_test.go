package member

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternwork/lantern/internal/disk/disktest"
	"github.com/lanternwork/lantern/internal/store/batchlog"
	"github.com/lanternwork/lantern/internal/store/logfile"
)

// crashedDisk returns a data directory whose log is trimmed, and has several segments.
func crashedDisk(t *testing.T) *dataDir {
	s := startStore(t, 1)
	n := s.nodes[0]
	early := s.appendBatches(6, 200_000)
	s.trim(s.appendBatches(1, 100))
	s.appendBatches(1, 5000)
	s.appendBatches(1, 900_000)
	s.appendBatches(17, 100)
	s.eventually("the trim", func() bool {
		return n.use(func(m *Member) bool { return m.Raft().Status().File.Terms().First() > uint64(early) })
	})
	kill(n)
	data, err := openDataDir(n.cfg.Data)
	must(t, err)
	t.Cleanup(data.close)
	return data
}

// lineage is what a stopped node would serve, were it to lead.
func (s stored) history(t *testing.T) (batches []string) {
	entries, err := s.log.Read(s.log.Trimmed()+1, s.Index)
	must(t, err)
	must(t, entries.Each(func(entry *raftpb.Entry) error {
		batches = append(batches, fmt.Sprint(entry.GetTerm(), entry.GetIndex(), entry.GetType())+string(entry.GetData()))
		return nil
	}))
	return batches
}

var everyBit = flag.Bool("member.every-bit", false, "flip each bit of a file's end in turn, and not a sample")

// sampled picks one bit in so many, at changing places within a byte.
func sampled(at, bit, oneIn int) bool { return *everyBit || (8*at+bit)%oneIn == 0 }

// A log that loses its end looks like an old disk, which the comparison of logs allows for.
// But it must never claim to reach further than it does, or hold anything else.
func TestDamageToAnyFileIsFoundOrLooksLikeAnOldDisk(t *testing.T) {
	t.Parallel()
	data := crashedDisk(t)
	claimed, err := data.examine(nil)
	must(t, err)
	want := claimed.history(t)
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
			got, err := data.examine(nil)
			switch {
			case err != nil && got.Damaged && got.Index == 0:
			case err != nil || got.storeEra != claimed.storeEra || !slices.Equal(got.Holders, claimed.Holders) || got.compare(claimed.evidence) > 0 || got.Vote > claimed.Vote:
				t.Fatalf("%s at %d of %s makes the disk claim %+v, not %+v (%v)", what, at, path, got, claimed, err)
			default:
				if h := got.history(t); !slices.Equal(h, want[:len(want)-int(claimed.Index-got.Index)]) {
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
		for at := max(used-150, 0); at < used; at++ {
			for bit := range 8 {
				if sampled(at, bit, 5) {
					contents := bytes.Clone(good)
					contents[at] ^= 1 << bit
					try(fmt.Sprint("bit ", bit), at, contents)
				}
			}
		}
	}
	if _, err := data.examine(nil); err != nil {
		t.Errorf("examining damaged files harmed the good ones: %v", err)
	}
}

func (n *testNode) logDir() string {
	dirs, err := filepath.Glob(filepath.Join(n.cfg.Data, replicaPrefix+"*"))
	must(n.store.t, err)
	return dirs[0]
}

// damageBatch flips a bit in a batch that appendBatches wrote.
func (n *testNode) damageBatch(batch string) {
	n.store.t.Helper()
	n.store.eventually("the batch on the disk", func() bool {
		return slices.ContainsFunc(disktest.Files(n.logDir()), func(path string) bool {
			before, _ := os.ReadFile(path) // A segment that is made ahead of need may get its name meanwhile.
			after := bytes.ReplaceAll(before, []byte(batch), []byte("1"+batch[1:]))
			return !bytes.Equal(before, after) && disktest.Rewrite(path, before, after) == nil
		})
	})
}

func TestReaderFindsDamageAndItsNodeHeals(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	s.appendBatches(50, 5000)
	s.outrunMemory()
	n, other := s.followers()[0], s.followers()[1]
	want := n.batches()
	n.damageBatch(want[3])
	kill(other)
	n.use(func(m *Member) bool {
		got, err := readBatches(batchlog.Open(m.Raft()))
		if !slices.Equal(got[len(got)-3:], want[:3]) || !errors.Is(err, logfile.ErrDamaged) {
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

// remove deletes what matches a pattern in a node's data directory.
func (n *testNode) remove(pattern string) {
	paths, err := filepath.Glob(filepath.Join(n.cfg.Data, pattern))
	must(n.store.t, err)
	for _, path := range paths {
		must(n.store.t, os.Rename(path, filepath.Join(n.store.t.TempDir(), "removed"))) // One step, since the node may be writing.
	}
}

func TestANodeWhoseFilesAreDeletedTakesANewCopy(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"log": replicaPrefix + "*", "segment": "*/*.wal", "directory": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startStore(t, 3)
			era, n := s.era(), s.followers()[0]
			n.remove(pattern)
			s.eventually("its next run", func() bool { return n.runs.Load() > 1 })
			s.checkWhole(era, s.nodes...)

			other := s.nodes[(slices.Index(s.nodes, n)+1)%3]
			kill(s.nodes...)
			other.setDisk("")
			start(s.nodes...)
			s.checkWhole(era, s.nodes...)
		})
	}
}

// Its vote would acknowledge writes that only one disk has.
func TestANodeWhoseFilesAreDeletedLeavesThoughTheQuorumNeedsIt(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	era, followers := s.era(), s.followers()
	kill(followers[0])
	followers[1].remove(replicaPrefix + "*")
	s.eventually("it leaves", func() bool { return !followers[1].serves() })
	s.checkHalted(followers...)
	start(followers[0])
	s.checkWhole(era, s.nodes...)
}

func TestRunningNodesPutTheirStampsBack(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	era := s.era()
	for _, n := range s.nodes {
		n.remove(stampFile)
	}
	for _, n := range s.nodes {
		s.eventually("a stamp", func() bool { _, err := os.Stat(filepath.Join(n.cfg.Data, stampFile)); return err == nil })
	}
	kill(s.nodes...)
	start(s.nodes...)
	s.checkWhole(era, s.nodes...)
}

func TestALogWithoutAStampIsKept(t *testing.T) {
	t.Parallel()
	data := crashedDisk(t)
	before, err := data.examine(nil)
	must(t, err)
	must(t, os.Remove(filepath.Join(data.path, stampFile)))
	if own, _ := data.examine(nil); !own.Damaged {
		t.Error("the disk passes for an empty one")
	}
	if _, err := logfile.Open(before.log.Dir()); err != nil {
		t.Errorf("the log is gone: %v", err)
	}
}
