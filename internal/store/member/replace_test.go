package member

import (
	"slices"
	"testing"
	"time"
)

// loseQuorumInAReplacement leaves the leader running with the old --peers. Of its followers, one has
// restarted with the new list and no receipt, and the other is replaced by the empty node that replace returns.
func (s *testStore) loseQuorumInAReplacement(replace func(old *testNode) *testNode) (stale *testNode, restarted []*testNode) {
	stale, followers := s.roles()
	kill(followers...)
	restarted = []*testNode{followers[0], replace(followers[1])}
	start(restarted...)
	return stale, restarted
}

func atANewAddress(old *testNode) *testNode {
	old.setDisk("")
	old.move()
	return old
}

func underANewName(old *testNode) *testNode {
	s := old.store
	s.drop(old)
	n := s.addNode()
	s.t.Cleanup(func() { kill(n) }) // Ahead of the removal of its disk.
	return n
}

func TestAQuorumLostInAReplacementReturnsByItself(t *testing.T) {
	t.Parallel()
	checkReturnByItself(t, atANewAddress)
}

func TestAQuorumLostInARenamingReturnsByItself(t *testing.T) {
	t.Parallel()
	checkReturnByItself(t, underANewName)
}

func checkReturnByItself(t *testing.T, replace func(old *testNode) *testNode) {
	s := startStore(t, 3)
	era := s.era()
	stale, restarted := s.loseQuorumInAReplacement(replace)
	began := time.Now()
	s.eventually("the shard returns, though a node has the old --peers", func() bool { return slices.ContainsFunc(restarted, (*testNode).serves) })
	if took := time.Since(began); took > 3*time.Second {
		t.Errorf("the shard took %v to return", took)
	}
	s.checkWhole(era, append(restarted, stale)...)
}

// This is the runbook's way out.
func TestAQuorumLostInAReplacementReturnsOnceAllHaveTheNewPeers(t *testing.T) {
	t.Parallel()
	for name, replace := range map[string]func(*testNode) *testNode{"address": atANewAddress, "name": underANewName} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startStore(t, 3)
			era := s.era()
			stale, restarted := s.loseQuorumInAReplacement(replace)
			stopCleanly(stale)
			start(stale)
			s.checkWhole(era, append(restarted, stale)...)
		})
	}
}

func TestANodeThatTookTheOldPeersReturnsToItsOwn(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	era, first := s.era(), slices.Clone(s.nodes)
	kill(first...)
	start(first[1:]...)
	added := underANewName(first[2])
	start(first[0])
	s.checkWhole(era, first...)

	kill(first[2])
	stopCleanly(first[1])
	start(first[1], added)
	s.eventually("it has its own list again", func() bool {
		return first[0].use(func(m *Member) bool { return slices.Contains(m.names, added.cfg.Name) })
	})
	s.checkWhole(era, first[0], first[1], added)
}
