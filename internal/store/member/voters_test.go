package member

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// roles looks once, since the lead may change at any moment.
func (s *testStore) roles() (leader *testNode, followers []*testNode) {
	leader = s.leader()
	return leader, slices.DeleteFunc(slices.Clone(s.nodes), func(n *testNode) bool { return n == leader })
}

// drop takes nodes out of the list that the others get at their next start.
func (s *testStore) drop(nodes ...*testNode) {
	for _, n := range nodes {
		delete(s.addresses, n.cfg.Name)
	}
}

// roll restarts nodes in turn, as the runbook says.
func (s *testStore) roll(nodes ...*testNode) {
	for _, n := range nodes {
		stopCleanly(n)
		start(n)
		s.await(n)
		s.write(1)
	}
}

// awaitOnly waits until Raft and every stamp count these nodes and no others.
func (s *testStore) awaitOnly(nodes ...*testNode) {
	s.t.Helper()
	var names []string
	for _, n := range nodes {
		names = append(names, n.cfg.Name)
	}
	slices.Sort(names)
	s.eventually("the voters are those in --peers", func() bool {
		return !slices.ContainsFunc(nodes, func(n *testNode) bool {
			var on stamp
			text, _ := os.ReadFile(filepath.Join(n.cfg.Data, stampFile))
			return json.Unmarshal(text, &on) != nil || !slices.Equal(on.Holders, names) ||
				!n.use(func(m *Member) bool { return m.settled() && len(m.status().Members) == len(nodes) })
		})
	})
}

func TestShrinkToThree(t *testing.T) {
	t.Parallel()
	s := startStore(t, 5)
	leader, followers := s.roles()
	era, stay, leave := s.era(), followers[:3], []*testNode{leader, followers[3]}
	defer s.keepWriting()()
	s.drop(leave...)
	s.roll(stay[:2]...)
	s.eventually("the leader shows all five voters", func() bool {
		return s.leader().use(func(m *Member) bool {
			return len(slices.DeleteFunc(m.Nodes(), func(n Node) bool { return !n.Voting })) == 5
		})
	})
	s.roll(stay[2])
	kill(leave...)
	s.awaitOnly(stay...)

	kill(stay[0])
	s.checkWhole(era, stay[1:]...)
	// One empty disk of three is no reason for an era.
	kill(stay...)
	stay[0].setDisk("")
	start(stay...)
	s.checkWhole(era, stay...)
}

func TestReplaceANodeUnderANewName(t *testing.T) {
	t.Parallel()
	for name, lostFirst := range map[string]bool{"the old one leads": false, "the old one is lost": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startStore(t, 3)
			old, stay := s.roles()
			era, fresh := s.era(), s.addNode()
			t.Cleanup(func() { kill(s.nodes...) }) // Ahead of the removal of the new disk.
			defer s.keepWriting()()
			if lostFirst {
				kill(old)
			}
			s.drop(old)
			s.roll(stay...)
			kill(old)
			start(fresh)
			s.awaitOnly(stay[0], stay[1], fresh)
			kill(stay[0])
			s.checkWhole(era, stay[1], fresh)
		})
	}
}

// Workers are failed by a majority of the nodes that vote, which a longer list of peers must not raise.
func TestTheQuorumIsOfVotersAndNotOfNames(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	n := s.followers()[0]
	stopCleanly(n)
	s.addNode()
	s.addNode()
	start(n)
	s.await(s.nodes[:3]...)
	n.use(func(m *Member) bool {
		if m.Quorum() != 2 {
			t.Errorf("the quorum of three voters is %d", m.Quorum())
		}
		return true
	})
}

// The recovered node restarts beside two empty ones, as the runbook's way to a new name has it.
func TestNewNamesReplaceALostMajority(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	left, gone := s.roles()
	kill(gone...)
	_, err := s.recover(gone[0].cfg.Name, gone[1].cfg.Name)
	must(t, err)
	era := s.era()
	s.write(10)
	kill(left)
	nodes := []*testNode{left, underANewName(gone[0]), underANewName(gone[1])}
	start(nodes...)
	s.checkWhole(era, nodes...)
}
