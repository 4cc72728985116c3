package member

import (
	"testing"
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
	if start(s.nodes...); !rises() {
		t.Error("the fence stays in the old era")
	}
}
