package shards

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// roster is a shard's nodes: those that the flags give, and those that they tell of. So nodes that were added or moved
// later are reached without a restart. It is safe to dial a stale address, since every link is held to the store's id.
type roster struct {
	given []*node
	// all is given and then learnt. Its slices never change.
	all atomic.Pointer[[]*node]

	mu sync.Mutex
	// ctx and links are those of the present connection. The ctx is nil if there is none.
	ctx   context.Context
	links sync.WaitGroup
}

func (r *roster) nodes() []*node { return *r.all.Load() }

// connect keeps a link to every node until ctx ends.
func (r *roster) connect(ctx context.Context) {
	r.mu.Lock()
	r.ctx = ctx
	r.all.Store(&r.given)
	for _, n := range r.given {
		r.keep(n)
	}
	r.mu.Unlock()

	<-ctx.Done()
	r.mu.Lock()
	r.ctx = nil
	r.mu.Unlock()
	r.links.Wait()
}

// keep holds a link to a node until the connection ends, or the node is forgotten.
func (r *roster) keep(n *node) {
	ctx, hangUp := context.WithCancel(r.ctx)
	n.hangUp = hangUp
	r.links.Go(func() { n.keep(ctx) })
}

// hear takes what a node says of itself and of the others.
func (r *roster) hear(from *node, state *clusterpb.NodeState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	from.name, from.others = state.GetName(), state.GetOthers()
	r.follow(from)
}

// dialled takes the outcome of an attempt to reach a node.
func (r *roster) dialled(n *node, reached bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n.failing = !reached
	if reached {
		return
	}
	n.others = nil
	for _, other := range r.nodes() {
		r.follow(other)
	}
}

// follow forgets the learnt addresses that are of no more use, and dials those that a node has told of.
func (r *roster) follow(from *node) {
	if r.ctx == nil || !slices.Contains(r.nodes(), from) {
		return
	}
	for _, n := range r.nodes() {
		if n.learnt && (r.isDuplicate(n) || r.isAbandoned(n, from)) {
			n.hangUp()
			r.all.Store(new(slices.DeleteFunc(slices.Clone(r.nodes()), func(other *node) bool { return other == n })))
		}
	}
	// The flags may give a node under another address than the store does. Until each
	// has said its name or failed to, only a longer list shows that one is missing.
	if len(from.others) < len(r.given) && slices.ContainsFunc(r.given, func(n *node) bool { return n.name == "" && !n.failing }) {
		return
	}
	for _, other := range from.others {
		// A node that was replaced may still answer under its name, but it has no quorum.
		covers := func(n *node) bool {
			return n.address == other.GetAddress() || n.answersAs(other.GetName()) && (n.hasQuorum.Load() || !from.hasQuorum.Load())
		}
		if other.GetAddress() != "" && !slices.ContainsFunc(r.nodes(), covers) {
			slog.Info("the store has a node that --store lacks", "shard", from.shard.index, "node", other.GetName(), "address", other.GetAddress())
			n := &node{shard: from.shard, address: other.GetAddress(), learnt: true, listedAs: other.GetName()}
			r.all.Store(new(append(slices.Clone(r.nodes()), n)))
			r.keep(n)
		}
	}
}

func (n *node) answersAs(name string) bool { return n.name == name && !n.failing }

// isDuplicate reports whether an earlier address reaches the same node. Two links to one leader would take turns with every heartbeat.
func (r *roster) isDuplicate(n *node) bool {
	earlier := r.nodes()[:slices.Index(r.nodes(), n)]
	return slices.ContainsFunc(earlier, func(other *node) bool {
		return other.answersAs(cmp.Or(n.name, n.listedAs)) && other.hasQuorum.Load()
	})
}

// isAbandoned reports whether an address has stopped answering, and a node with a quorum shows that the store has left it.
// A node that has restarted has no address for a peer that is down, and that shows nothing.
func (r *roster) isAbandoned(n, witness *node) bool {
	keeps := func(o *clusterpb.NodeAddress) bool {
		return o.GetAddress() == n.address || o.GetAddress() == "" && o.GetName() == cmp.Or(n.name, n.listedAs)
	}
	return n.failing && n != witness && witness.hasQuorum.Load() && len(witness.others) > 0 &&
		!slices.ContainsFunc(r.nodes(), func(other *node) bool { return slices.ContainsFunc(other.others, keeps) })
}
