package member

import (
	"context"
	"slices"

	"github.com/lanternwork/lantern/internal/store/replication"
)

// Raft's voters follow --peers. A new name joins like any node that restarts. A name that was taken out
// loses its vote once all who stay agree, and are there to vote. Until then it counts, and is shown.

// followPeers runs on the leader, after each look at the others.
func (m *Member) followPeers(ctx context.Context, v view) {
	m.recordDisks(ctx, v) //mutant:record-disks
	self := v[m.cfg.Name]
	if _, ok := surplus(self, self.Members, v); ok {
		ctx, cancel := context.WithTimeout(ctx, reconfigureTimeout)
		defer cancel()
		_ = m.Raft().Reconfigure(ctx, func(current replication.Members) (replication.Change, replication.Member) { // The next look goes on.
			old, ok := surplus(self, current, v)
			if !ok {
				return replication.NoChange, old
			}
			return replication.Remove, old
		})
		m.log.Info("the store's voters follow --peers", "voters", holders(nil, m.status().Members, nil))
		return
	}
	// A node that does not list its leader can neither ask it for a seat nor carry links to it.
	if !v.allList(self.Name) {
		if heir, ok := v.find(func(s status) bool { return self.mayLeaveTo(s) && v.allList(s.Name) }); ok {
			m.log.Info("another node lacks this leader in --peers, so it hands over", "to", heir.Name)
			ctx, cancel := context.WithTimeout(ctx, m.peers.within(handOverTimeout))
			defer cancel()
			_ = m.Raft().Transfer(ctx, heir.ID) // The next look tries again.
		}
	}
}

// surplus returns a member that a leader may remove: one whose name has left --peers, or a learner that its node has abandoned.
// The removal commits among the voters that there are, so most of those who stay then have every earlier write.
func surplus(leader status, current replication.Members, v view) (replication.Member, bool) {
	if len(leader.Peers) == 1 || 2*len(leader.Peers) < current.Voters() {
		return replication.Member{}, false // So few may all have the wrong flag.
	}
	for _, name := range leader.Peers {
		if s := v[name]; !s.canVote(leader.Cluster, current) || s.Follows != leader.ID || !slices.Equal(s.Peers, leader.Peers) {
			return replication.Member{}, false
		}
	}
	for _, s := range current {
		if !slices.Contains(leader.Peers, s.Name) || !s.Voter {
			return s, true
		}
	}
	return replication.Member{}, false
}

// allList reports whether every node that has told its --peers has a name there.
func (v view) allList(name string) bool {
	_, lacks := v.find(func(s status) bool { return len(s.Peers) > 0 && !slices.Contains(s.Peers, name) })
	return !lacks
}

// holders returns the names over which quorums are counted. One that had a vote and is still
// in --peers stays, since it has none for a moment while one of its runs replaces another.
func holders(earlier []string, members replication.Members, peers []string) (names []string) {
	for name := range members.Addresses() {
		names = append(names, name)
	}
	for _, name := range earlier {
		if slices.Contains(peers, name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// voterAddresses returns where Raft dials each voter, if it runs.
func (m *Member) voterAddresses() map[string]string {
	if r := m.running(); r != nil {
		return r.Status().Members.Addresses()
	}
	return nil
}
