package member

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/store/replication"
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
	inVirtualTime(t, 3, func(t *testing.T, s *testStore) {
		era := s.era()
		stale, restarted := s.loseQuorumInAReplacement(replace)
		began := time.Now()
		s.eventually("the shard returns, though a node has the old --peers", func() bool { return slices.ContainsFunc(restarted, (*testNode).serves) })
		if took := time.Since(began); took > 3*time.Second {
			t.Errorf("the shard took %v to return", took)
		}
		s.checkWhole(era, append(restarted, stale)...)
	})
}

// The node that is behind has never heard of the new one, so it sees only a peer that runs on without a quorum.
func TestANodeThatRestartsWithTheOldPeersTakesThoseOfOneThatRuns(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	era, runs, behind, oldPeers := s.era(), s.nodes[0], s.nodes[1], maps.Clone(s.addresses)
	kill(s.nodes[2])
	added := underANewName(s.nodes[2])
	s.roll(runs, behind)
	start(added)
	s.awaitOnly(runs, behind, added)

	kill(behind, added)
	start(added)
	s.addresses = oldPeers
	start(behind)
	s.checkWhole(era, runs, behind, added)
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

// Node b has the old --peers, and a has restarted.
func TestARunningNodeCountsForItsListOnceItsQuorumIsLost(t *testing.T) {
	renamed := []string{"a", "b", "d"}
	voters := replication.Members{{ID: 1, Name: "a", Voter: true}, {ID: 2, Name: "b", Voter: true}, {ID: 3, Name: "d", Voter: true}}
	for _, b := range []status{{Phase: waiting, ID: 8}, {Phase: running, ID: 2, Cluster: 7, Members: voters}} {
		b.Name, b.Peers = "b", []string{"a", "b", "c"}
		v := view{
			"a": {Name: "a", Phase: waiting, ID: 9, Peers: renamed},
			"b": b,
			"d": {Name: "d", Phase: running, ID: 3, Peers: renamed, Cluster: 7, Members: voters},
		}
		if adopts := v.mostlyWaitsWith(renamed, b); adopts != (b.Phase == waiting) {
			t.Errorf("b is %s, and takes the new list: %t", b.Phase, adopts)
		}
	}
}
