//go:build linux

package member

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/store/logfile"
	"github.com/lanternwork/lantern/internal/store/replication"
)

// boot gives stopped nodes a machine whose memory is empty.
func boot(nodes ...*testNode) {
	for _, n := range nodes {
		dir, err := os.MkdirTemp("/dev/shm", "lantern-test")
		must(n.store.t, err)
		n.store.t.Cleanup(func() { _ = os.RemoveAll(dir) })
		n.cfg.RunDir = dir
	}
}

// withMarks runs a test on three nodes that keep marks. It is given their leader first.
func withMarks(t *testing.T, test func(t *testing.T, s *testStore, leader, follower, other *testNode)) {
	t.Helper()
	inVirtualTime(t, 3, func(t *testing.T, s *testStore) {
		kill(s.nodes...)
		boot(s.nodes...)
		start(s.nodes...)
		s.await(s.nodes...)
		ordered := []*testNode{s.leader()}
		for _, n := range s.nodes {
			if n != ordered[0] {
				ordered = append(ordered, n)
			}
		}
		test(t, s, ordered[0], ordered[1], ordered[2])
	})
}

func TestTwoWholeNodesGoOnThroughCrashes(t *testing.T) {
	withMarks(t, func(t *testing.T, s *testStore, leader, follower, down *testNode) {
		era := s.era()
		kill(down)
		stop := s.keepWriting()
		for _, crashed := range [][]*testNode{{follower}, {leader}, {leader, follower}, {follower}} {
			s.write(3)
			kill(crashed...)
			began := time.Now()
			start(crashed...)
			s.write(1)
			if took := time.Since(began); took > 3*time.Second {
				t.Errorf("changes went on after %v", took)
			}
		}
		stop()
		start(down)
		s.checkWhole(era, s.nodes...)
	})
}

// The third node has stayed up, and lacks the writes that only the dead one still has.
func TestAMarkProvesNoOldDisk(t *testing.T) {
	withMarks(t, func(_ *testing.T, s *testStore, leader, follower, behind *testNode) {
		era := s.era()
		kill(behind, follower)
		old := follower.saveDisk()
		start(follower)
		s.write(10)
		kill(leader, follower)
		follower.setDisk(old)
		start(follower, behind)
		s.checkHalted(follower, behind)
		start(leader)
		s.checkWhole(era, s.nodes...)
	})
}

func TestANodeWhoseMachineHasRebootedWaits(t *testing.T) {
	withMarks(t, func(_ *testing.T, s *testStore, _, follower, down *testNode) {
		era := s.era()
		kill(down, follower)
		boot(follower)
		start(follower)
		s.checkHalted(follower)
		start(down)
		s.checkWhole(era, s.nodes...)
	})
}

// The node runs on under its receipt on another machine, and then returns to the first on the disk that it left with.
func TestANodeThatLeavesAReceiptLeavesNoMark(t *testing.T) {
	withMarks(t, func(_ *testing.T, s *testStore, leader, follower, behind *testNode) {
		era, first := s.era(), follower.cfg.RunDir
		kill(behind)
		stopCleanly(follower)
		old := follower.saveDisk()
		boot(follower)
		start(follower)
		s.write(10)
		kill(leader, follower)
		follower.cfg.RunDir = first
		follower.setDisk(old)
		start(follower, behind)
		s.checkHalted(follower, behind)
		start(leader)
		s.checkWhole(era, s.nodes...)
	})
}

func TestACleanStopAndACrashHaltNoShardWithANodeDown(t *testing.T) {
	for name, restartKeeper := range map[string]func(keeper, stopped *testNode){
		"the keeper crashes":       func(keeper, _ *testNode) { kill(keeper) },
		"the keeper stops cleanly": func(keeper, _ *testNode) { stopCleanly(keeper) },
		"the keeper crashes twice": func(keeper, _ *testNode) {
			kill(keeper)
			start(keeper)
			time.Sleep(5 * time.Second)
			kill(keeper)
		},
		"the other crashes while it awaits the keeper": func(keeper, stopped *testNode) {
			kill(keeper)
			start(stopped)
			time.Sleep(5 * time.Second)
			kill(stopped)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withMarks(t, func(t *testing.T, s *testStore, leader, follower, down *testNode) {
				era := s.era()
				kill(down)
				s.write(3)
				stopCleanly(follower)
				restartKeeper(leader, follower)
				start(leader, follower)
				time.Sleep(10 * time.Second)
				if !s.tryWrite() {
					t.Error("no write is acknowledged")
				}
				start(down)
				s.checkWhole(era, s.nodes...)
			})
		})
	}
}

// The node runs on elsewhere and stops cleanly there too. It then returns to its first machine and disk, whose stub names the same keeper.
func TestAStubIsGoodOnlyForItsOwnReceipt(t *testing.T) {
	withMarks(t, func(_ *testing.T, s *testStore, keeper, n, down *testNode) {
		era, first := s.era(), n.cfg.RunDir
		kill(down)
		stopCleanly(n)
		old := n.saveDisk()
		boot(n)
		start(n)
		s.write(10)
		stopCleanly(n)
		kill(keeper)
		n.cfg.RunDir = first
		n.setDisk(old)
		start(keeper, n)
		s.checkHalted(keeper, n)
		start(down)
		s.checkWhole(era, s.nodes...)
	})
}

// The other two cannot tell whether it has run on elsewhere, with the keeper.
func TestACleanStopHaltsNoShardWhoseKeeperThenStaysDown(t *testing.T) {
	knownbug.Expect(t, "no write is acknowledged")
	withMarks(t, func(t *testing.T, s *testStore, leader, follower, other *testNode) {
		stopCleanly(follower)
		for _, n := range []*testNode{leader, other} {
			if n.use(func(m *Member) bool { return len(m.status().Deposits) > 0 }) {
				kill(n)
			}
		}
		start(follower)
		time.Sleep(10 * time.Second)
		if !s.tryWrite() {
			t.Error("no write is acknowledged")
		}
	})
}

func TestAFolderOnADiskHoldsNoMark(t *testing.T) {
	if _, err := openMarkFile("/proc", 1); err == nil {
		t.Error("a mark is kept outside memory")
	}
}

func TestAMarkProvesOnlyADiskThatHasAllOfIt(t *testing.T) {
	log, err := logfile.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer log.Close()
	vote, end := logfile.Vote{Term: 5, For: 1}, logfile.Position{Term: 5, Index: 2}
	must(t, log.Append(vote, []*raftpb.Entry{{Term: new(uint64(4)), Index: new(uint64(1))}, {Term: &end.Term, Index: &end.Index}}))
	for name, c := range map[string]struct {
		marked receipt
		proves bool
	}{
		"the same":                 {receipt{7, vote, end}, true},
		"the write before":         {receipt{7, logfile.Vote{Term: 5}, logfile.Position{Term: 4, Index: 1}}, true},
		"another run":              {receipt{9, vote, end}, false},
		"a later entry":            {receipt{7, vote, logfile.Position{Term: 5, Index: 3}}, false},
		"another entry at its end": {receipt{7, vote, logfile.Position{Term: 4, Index: 2}}, false},
		"a later term":             {receipt{7, logfile.Vote{Term: 6}, end}, false},
		"a vote for another":       {receipt{7, logfile.Vote{Term: 5, For: 3}, end}, false},
	} {
		last := mark{receipt: c.marked, Checkpoint: replication.Checkpoint{Applied: 1}}
		if got := last.proves(stored{member: 7, log: log}); got != c.proves {
			t.Errorf("a mark of %s proves the disk: %v", name, got)
		}
	}
}
