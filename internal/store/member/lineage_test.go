package member

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/store/logfile"
)

type commit struct{ term, index uint64 }

func (s *testStore) commit() (c commit) {
	s.t.Helper()
	s.await(s.nodes...)
	c.index = uint64(s.appendBatches(1, 10))
	s.eventually("the entry is on a disk", func() bool {
		return s.nodes[0].use(func(m *Member) bool { c.term = m.Raft().Status().File.Terms().At(c.index); return c.term != 0 })
	})
	return c
}

func TestALogKnowsFromWhereItLastWentOn(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	kept := s.commit().index
	kill(s.nodes...)
	var saved []string
	for _, n := range s.nodes {
		saved = append(saved, n.saveDisk())
	}
	start(s.nodes...)
	lost := s.commit().index
	kill(s.nodes...)
	for i, n := range s.nodes {
		n.setDisk(saved[i])
	}
	start(s.nodes...)
	s.write(20)
	s.trim(int64(s.commit().index))
	kill(s.nodes[1])
	s.nodes[1].setDisk("")
	start(s.nodes[1])
	s.await(s.nodes...)
	for _, n := range s.nodes {
		if !n.use(func(m *Member) bool { return kept <= m.Kept() && m.Kept() < lost }) {
			t.Errorf("%s does not know that the log went on from %d, without %d", n.cfg.Name, kept, lost)
		}
	}
}

// The log's era is ahead of the clock. No fence commits between the two comparisons.
func TestASecondComparisonKeepsTheEraThatLostDisksCalledFor(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	logged, last := s.era()+86400, s.commit().index
	rises := func() bool {
		s.await(s.nodes...)
		var era uint32
		s.eventually("an era", func() bool {
			return s.nodes[0].use(func(m *Member) bool { era = m.EraOfFence(logged, last); return true })
		})
		return era > logged
	}
	kill(s.nodes...)
	s.nodes[1].setDisk("")
	s.nodes[2].setDisk("")
	start(s.nodes...)
	s.recoverOnceUp(s.nodes[1:]...)
	if !rises() {
		t.Fatal("losing most disks starts no era")
	}
	kill(s.nodes...)
	start(s.nodes...)
	if !rises() {
		t.Error("the fence stays in the old era")
	}
}

// abandonABranch restores every disk from before some power cuts, and returns the last node's disk from after those.
// With a lead, the clocks were ahead by so much until the restore.
func (s *testStore) abandonABranch(lead time.Duration) (abandoned string) {
	kill(s.nodes...)
	var saved []string
	for _, n := range s.nodes {
		saved = append(saved, n.saveDisk())
	}
	copied := slices.Clone(s.acked)
	log, err := logfile.Open(s.nodes[0].logDir())
	must(s.t, err)
	must(s.t, log.Append(logfile.Vote{Term: log.Vote().Term + uint64(lead)}, nil))
	log.Close()
	for range 5 {
		start(s.nodes...)
		s.checkWhole(s.era(), s.nodes...)
		kill(s.nodes...)
	}
	abandoned, s.acked = s.nodes[2].saveDisk(), copied
	for i, n := range s.nodes {
		n.setDisk(saved[i])
	}
	start(s.nodes...)
	s.write(10)
	s.checkWhole(s.era(), s.nodes...)
	return abandoned
}

func TestADiskFromAnAbandonedBranchReplacesNoOther(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	era, abandoned := s.era(), s.abandonABranch(0)
	kill(s.nodes[1:]...)
	s.nodes[2].setDisk(abandoned)
	start(s.nodes[1:]...)
	s.checkWhole(era, s.nodes...)
}

func TestBranchesThatTheClockMisordersWaitForAnOperator(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	era, abandoned := s.era(), s.abandonABranch(time.Hour)
	kill(s.nodes...)
	s.nodes[2].setDisk(abandoned)
	start(s.nodes...)
	s.awaitObstacle("the log of s3 does not follow from that of s1, s2")
	kill(s.nodes[2])
	s.nodes[2].setDisk("")
	start(s.nodes[2])
	s.checkWhole(era, s.nodes...)
}

func TestAStampKeepsItsErasFirstComparisonAndTheLatest(t *testing.T) {
	past := comparisons{{Term: 1}}.with(comparison{Term: 2, NewEra: true})
	for term := range uint64(200) {
		past = past.with(comparison{Term: 3 + term})
	}
	if len(past) != 64 || past[0].Term != 2 || past[1].Term != 140 || past.last().Term != 202 {
		t.Errorf("got %v", past)
	}
}

func TestADiskFromAnAbandonedEraReplacesNoOther(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	era, good, last := s.era(), s.nodes[:2], s.nodes[2]
	kill(s.nodes...)
	saved := last.saveDisk()
	start(last)
	_, err := s.recover("s1", "s2")
	must(t, err)
	kill(last)
	abandoned := last.saveDisk()
	last.setDisk(saved)
	start(s.nodes...)
	s.write(10)
	s.checkWhole(era, s.nodes...)

	kill(last)
	last.setDisk(abandoned)
	var waits atomic.Bool
	last.cfg.OnWaiting = func(obstacle error) { waits.Store(strings.Contains(obstacle.Error(), "runs an earlier era")) }
	start(last)
	s.eventually("the old disk's fate", func() bool { return waits.Load() || last.serves() })
	s.checkWhole(era, good...)
	if t.Failed() {
		return
	}

	kill(good...)
	start(good...)
	s.awaitObstacle("the log of s3 does not follow from that of s1, s2")
	kill(last)
	last.setDisk("")
	start(last)
	s.checkWhole(era, s.nodes...)
}

func TestADiskWhoseStampNamesNoLineageVouchesForTheBestLog(t *testing.T) {
	disk := func(name string, term uint64, lineages ...uint64) status {
		return status{Name: name, Disk: evidence{holding: holding{Holders: []string{"a", "b", "c"}}, Term: term, Index: 9, Lineages: lineages}}
	}
	best, old := disk("a", 302, 100, 300), disk("c", 201, 100, 200)
	for term, vouches := range map[uint64]bool{301: true, 201: false} {
		if err := checkBranch([]status{best, disk("b", term), old}, best); (err == nil) != vouches {
			t.Errorf("with its log at term %d: %v", term, err)
		}
	}
}

// compareBranches compares a's disk with two that are on another branch of era 1, in the lineage 300.
func compareBranches(era uint32, lineage uint64) (verdict, error) {
	names, v := []string{"a", "b", "c"}, view{}
	for _, name := range names {
		v[name] = status{Name: name, Phase: waiting, ID: newID(), Peers: names, Disk: evidence{
			storeEra: storeEra{Store: 1, Era: era}, holding: holding{Holders: names}, Term: lineage, Vote: lineage, Index: 9, Lineages: []uint64{100, lineage},
		}}
		era, lineage = 1, 300
	}
	return compare(v, names, ruling{}, time.Now())
}

func TestAnAbandonedEraStopsNoShard(t *testing.T) {
	knownbug.Expect(t, "the log of a does not follow from that of b, c")
	if _, err := compareBranches(2, 200); err != nil {
		t.Error(err)
	}
}

// All three logs agree, and none names a disk.
func TestMachinesThatWereReplacedBeforeDisksHadIDsRunNoStore(t *testing.T) {
	knownbug.Expect(t, "the old machines run a store")
	if _, err := compareBranches(1, 300); err == nil {
		t.Error("the old machines run a store")
	}
}
