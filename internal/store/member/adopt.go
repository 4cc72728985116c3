package member

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Nodes compare logs only if they have the same names in --peers. If the quorum is lost while an operator is changing
// those, the nodes that are behind go on with the others' list, just as if they had been restarted with it.

// otherPeersError ends an attempt to join, or a run, in favour of another list of nodes.
type otherPeersError struct{ peers map[string]string }

func (e otherPeersError) Error() string {
	return fmt.Sprintf("most nodes wait with %s in --peers", strings.Join(slices.Sorted(maps.Keys(e.peers)), ", "))
}

// checkPeers returns an otherPeersError if this node's --peers is all that keeps its peers from comparing logs.
func (m *Member) checkPeers(ctx context.Context, v view) error {
	for _, s := range v {
		differs := s.Phase != busy && s.Follows == 0 && !slices.Equal(s.Peers, m.names)
		_, dropsLiveNode := v.find(func(other status) bool { return s.Addresses[other.Name] == "" })
		if differs && !dropsLiveNode && m.peers.at(s.Addresses).survey(ctx, "", nil).mostlyWaitsWith(s.Peers, v[m.cfg.Name]) {
			return otherPeersError{s.Addresses}
		}
	}
	return nil
}

// mostlyWaitsWith reports whether the nodes of some names have all answered, and most wait with just those names.
// They must include self and most of its peers, or else no comparison would go on without an operator.
func (v view) mostlyWaitsWith(names []string, self status) bool {
	count, kept := 0, 0
	for _, s := range v {
		if s.Leading || s.store().Conflicts(self.store()) {
			return false
		}
		stranded := s.Phase == running && hopeless(s, v) // It stops only once all have its list.
		if (s.Phase == waiting || stranded) && slices.Equal(s.Peers, names) {
			count++
		}
		if slices.Contains(self.Peers, s.Name) {
			kept++
		}
	}
	complete := len(v) == len(names) && v[self.Name].ID == self.ID
	return complete && count >= majority(len(names)) && kept >= majority(len(self.Peers))
}

var errOwnPeers = errors.New("another node now runs with this node's --peers")

// mayUseOwnPeers reports whether a node that has taken a peer's list should go back to its own, which may be the newer.
func (m *Member) mayUseOwnPeers(ctx context.Context, self status) bool {
	if slices.Equal(m.given, m.names) {
		return false
	}
	shares := func(s status) bool { return s.Cluster == self.Cluster && s.settled() && slices.Equal(s.Peers, m.given) }
	_, found := m.glance(ctx, shares).find(shares)
	return found
}
