package shards

import (
	"cmp"
	"slices"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Nodes lists a shard's nodes as this process finds them, for when there is no leader to ask.
// One that it has never heard goes by its address. None is said to vote.
func (s *Set) Nodes(shard int) (nodes []*clusterpb.NodeStatus) {
	r := &s.shard(shard).roster
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, n := range r.nodes() {
		if n.name != "" && slices.ContainsFunc(r.nodes()[i+1:], func(later *node) bool { return later.learnt && later.answersAs(n.name) }) {
			continue // It has moved.
		}
		conn := n.conn.Load()
		nodes = append(nodes, &clusterpb.NodeStatus{Name: cmp.Or(n.name, n.listedAs, n.address), Reachable: conn != nil && conn.Quiet() < freshFor})
	}
	return nodes
}
