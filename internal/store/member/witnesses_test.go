//go:build linux

package member

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/store/logfile"
	"github.com/lanternwork/lantern/internal/storeid"
)

// goOnElsewhere crashes some nodes, and has copies of their disks go on on other machines. The function that it
// returns crashes those, and leaves the nodes stopped on their first machines, with the disks and the marks that they had.
func (s *testStore) goOnElsewhere(nodes ...*testNode) (comeBack func()) {
	kill(nodes...)
	var disks, runDirs []string
	for _, n := range nodes {
		disks, runDirs = append(disks, n.saveDisk()), append(runDirs, n.cfg.RunDir)
	}
	boot(nodes...)
	start(nodes...)
	s.await(s.nodes...)
	s.write(5)
	return func() {
		kill(nodes...)
		for i, n := range nodes {
			n.setDisk(disks[i])
			n.cfg.RunDir = runDirs[i]
		}
	}
}

func (s *testStore) lineage() (store storeid.ID, lineage uint64) {
	s.t.Helper()
	s.eventually("a lineage", func() bool {
		return s.leader().use(func(m *Member) bool {
			id, name := m.Lineage()
			store, lineage = storeid.ID(id), name
			return true
		})
	})
	return store, lineage
}

// awaitOwnDisk waits until a node has all that was acknowledged, which a quorum without it may have been.
func (n *testNode) awaitOwnDisk() { n.read() }

func TestStaleMarksGiveWayToThePeerThatWentOn(t *testing.T) {
	withMarks(t, func(t *testing.T, s *testStore, a, b, third *testNode) {
		era, comeBack := s.era(), s.goOnElsewhere(a, b)
		third.awaitOwnDisk()
		comeBack()
		start(a, b)
		s.checkWhole(era, s.nodes...)
		for _, n := range s.nodes {
			if (&dataDir{path: n.cfg.Data}).countAside() > 0 {
				t.Errorf("%s has set a log aside, so the old disks have run", n.cfg.Name)
			}
		}
	})
}

func TestAPeerStopsARunThatStaleMarksHaveBegun(t *testing.T) {
	withMarks(t, func(_ *testing.T, s *testStore, a, b, third *testNode) {
		era, comeBack := s.era(), s.goOnElsewhere(a, b)
		third.awaitOwnDisk()
		comeBack()
		kill(third)
		start(a, b)
		s.await(a, b)
		start(third)
		s.checkWhole(era, s.nodes...)
	})
}

func TestANodeFollowsNoLeaderOfAnEarlierLineage(t *testing.T) {
	store := storeEra{Store: 1, Era: 3}
	for name, c := range map[string]struct {
		self    status
		leader  uint64
		follows bool
	}{
		"its own lineage":              {status{Disk: evidence{storeEra: store, Lineages: []uint64{10, 20}}}, 20, true},
		"a later one":                  {status{Disk: evidence{storeEra: store, Lineages: []uint64{10, 20}}}, 30, true},
		"one that its disk has left":   {status{Disk: evidence{storeEra: store, Lineages: []uint64{10, 20}}}, 10, false},
		"one that a server has left":   {status{Disk: evidence{storeEra: store, Lineages: []uint64{10}}, Witnessed: 20}, 10, false},
		"one that its leader conceals": {status{Disk: evidence{storeEra: store, Lineages: []uint64{10, 20}}}, 0, true},
	} {
		if got := c.self.mayFollow(status{Disk: evidence{storeEra: store}, Lineage: c.leader}); got != c.follows {
			t.Errorf("a node follows %s: %v", name, got)
		}
	}
}

func TestAWitnessOfAFastClockCausesOneComparison(t *testing.T) {
	withMarks(t, func(t *testing.T, s *testStore, _, _, _ *testNode) {
		kill(s.nodes...)
		for _, n := range s.nodes {
			n.cfg.Witnesses = NewWitnesses()
		}
		start(s.nodes...)
		s.await(s.nodes...)
		era, witnessed := s.era(), s.leader()
		store, lineage := s.lineage()
		future := lineage + uint64(1000*time.Hour)

		witnessed.cfg.Witnesses.Note(store+2, future)
		time.Sleep(time.Second)
		if _, now := s.lineage(); now != lineage {
			t.Fatal("a witness of another store has stopped the run")
		}

		witnessed.cfg.Witnesses.Note(store, future)
		s.eventually("a later lineage", func() bool { _, now := s.lineage(); return now > future })
		s.checkWhole(era, s.nodes...)
		_, after := s.lineage()
		time.Sleep(5 * time.Second)
		if _, now := s.lineage(); now != after {
			t.Error("the nodes have compared their logs again")
		}
	})
}

// A second power cut within the roll call keeps a longer log than the restore did, and none of what it has gained was served.
func TestALineageEndsAtTheComparisonThatFollowedIt(t *testing.T) {
	past := comparisons{{Term: 10}, {Term: 20, After: logfile.Position{Index: 100}}, {Term: 30, After: logfile.Position{Index: 150}}}
	for lineage, want := range map[uint64]uint64{10: 100, 20: 150, 40: 150} {
		if got := past.after(lineage).After.Index; got != want {
			t.Errorf("lineage %d was kept through %d, want %d", lineage, got, want)
		}
	}
}

// The two have just what they would after a crash of each, with the third node down.
func TestStaleMarksServeNothingBeforeAWitnessIsHeard(t *testing.T) {
	knownbug.Expect(t, "the old disks acknowledge a write")
	withMarks(t, func(t *testing.T, s *testStore, a, b, third *testNode) {
		s.goOnElsewhere(a, b)()
		kill(third)
		start(a, b)
		time.Sleep(10 * time.Second)
		if s.tryWrite() {
			t.Error("the old disks acknowledge a write")
		}
	})
}

// A restore abandoned the lineage 300, and the clock was set back before the present one began.
func TestADiskOfAnAbandonedLineageStopsNoRunAfterAClockWasSetBack(t *testing.T) {
	knownbug.Expect(t, "it stops the run")
	running := run{origin: origin{storeEra: storeEra{Store: 1, Era: 1}, Term: 200}}
	abandoned := status{Disk: evidence{storeEra: running.origin.storeEra, Term: 300, Vote: 300, Index: 9, Lineages: []uint64{100, 300}}}
	if running.isOutdatedBy(abandoned) {
		t.Error("it stops the run")
	}
}
