package member

import (
	"path/filepath"
	"slices"
	"testing"
)

func (n *testNode) asides() []string {
	folders, err := filepath.Glob(filepath.Join(n.cfg.Data, asidePrefix+"*"))
	must(n.store.t, err)
	return folders
}

// checkAsideHas runs the store from the one log that a node has set aside, and looks for some writes in it.
func (s *testStore) checkAsideHas(n *testNode, writes []string) {
	s.t.Helper()
	kill(s.nodes...)
	if len(n.asides()) != 1 {
		s.t.Fatalf("%s has set aside %q", n.cfg.Name, n.asides())
	}
	n.cfg.Data, s.acked = n.asides()[0], writes
	start(n)
	var others []string
	for _, other := range s.nodes {
		if other != n {
			others = append(others, other.cfg.Name)
		}
	}
	_, err := s.recover(others...)
	must(s.t, err)
	if lost := s.lost(n); lost > 0 {
		s.t.Errorf("what %s has set aside lacks %d of its writes", n.cfg.Name, lost)
	}
}

func (s *testStore) saveDisks() (saved []string) {
	kill(s.nodes...)
	for _, n := range s.nodes {
		saved = append(saved, n.saveDisk())
	}
	return saved
}

func (s *testStore) startOn(disks ...string) {
	kill(s.nodes...)
	for i, n := range s.nodes {
		n.setDisk(disks[i])
	}
	start(s.nodes...)
}

// The branch of the two disks has the later name, as an abandoned one has if the clock was set back.
func TestMostDisksOfAnAbandonedBranchDestroyNoOther(t *testing.T) {
	inVirtualTime(t, 3, func(_ *testing.T, s *testStore) {
		era, fork, atFork := s.era(), s.saveDisks(), slices.Clone(s.acked)
		s.startOn(fork...)
		s.write(10)
		s.checkWhole(era, s.nodes...)
		live, onlyLive := s.saveDisks(), s.acked
		s.acked = atFork
		s.startOn(fork...)
		s.checkWhole(era, s.nodes...)
		abandoned := s.saveDisks()

		s.startOn(live[0], abandoned[1], abandoned[2])
		s.checkWhole(era, s.nodes...)
		s.checkAsideHas(s.nodes[0], onlyLive)
	})
}

func TestANodeThatWasRuledGoneKeepsWhatOnlyItHas(t *testing.T) {
	inVirtualTime(t, 3, func(t *testing.T, s *testStore) {
		gone := s.nodes[2]
		kill(s.nodes[1])
		early := slices.Clone(s.acked)
		s.write(10)
		s.checkWhole(s.era(), s.nodes[0], gone)
		all := s.acked
		kill(s.nodes...)
		s.nodes[0].setDisk("")
		s.acked = early
		start(s.nodes[1])
		_, err := s.recover("s1", "s3")
		must(t, err)
		start(s.nodes[0], gone)
		s.checkWhole(s.era(), s.nodes...)
		s.checkAsideHas(gone, all)
	})
}

func TestOrdinaryFaultsSetNoLogAside(t *testing.T) {
	inVirtualTime(t, 3, func(t *testing.T, s *testStore) {
		era, old := s.era(), s.saveDisks()
		start(s.nodes...)
		s.keepWriting()
		for range 3 {
			s.checkWhole(era, s.nodes...)
			leader := s.leader()
			kill(leader)
			s.write(3)
			kill(s.nodes...)
			start(s.nodes...)
		}
		s.await(s.nodes...)
		kill(s.nodes[0])
		s.nodes[0].setDisk(old[0])
		start(s.nodes[0])
		s.checkWhole(era, s.nodes...)
		for _, n := range s.nodes {
			if len(n.asides()) > 0 {
				t.Errorf("%s has set aside %q", n.cfg.Name, n.asides())
			}
		}
	})
}
