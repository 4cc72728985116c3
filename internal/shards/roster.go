package shards

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// forgetAfter is how long a learnt node is kept once no other names it.
	forgetAfter = 30 * time.Second
	// relearnAfter is how long a learnt address is kept against another. Nodes disagree while --peers is being changed.
	relearnAfter = time.Second
)

// roster is a shard's nodes: those that the flags give, and those that they tell of.
// So nodes that were added or moved later are reached without a restart.
type roster struct {
	given []*node
	// all is given and then learnt. Its slices never change.
	all atomic.Pointer[[]*node]

	mu     sync.Mutex
	learnt map[string]*learntNode
	// ctx and links are those of the present connection. The ctx is nil if there is none.
	ctx   context.Context
	links sync.WaitGroup
}

type learntNode struct {
	*node
	began, named time.Time
	hangUp       context.CancelFunc
}

func (r *roster) nodes() []*node { return *r.all.Load() }

// connect keeps a link to every node until ctx ends.
func (r *roster) connect(ctx context.Context) {
	r.mu.Lock()
	r.ctx, r.learnt = ctx, map[string]*learntNode{}
	r.publish()
	for _, n := range r.given {
		r.links.Go(func() { n.keep(ctx) })
	}
	r.mu.Unlock()

	<-ctx.Done()
	r.mu.Lock()
	r.ctx = nil
	r.mu.Unlock()
	r.links.Wait()
}

// hear takes what a node says of itself and of the others.
func (r *roster) hear(from *node, state *clusterpb.NodeState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	from.name, from.others = state.GetName(), state.GetOthers()
	r.follow(from)
}

// dialled takes the outcome of an attempt to reach a node, and the name that it gave.
func (r *roster) dialled(n *node, name string, reached bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n.failing = !reached; reached {
		n.name = name
		return
	}
	n.others = nil
	for _, other := range r.nodes() {
		r.follow(other)
	}
}

// follow dials the nodes that one has told of, where no address that works is known for them.
func (r *roster) follow(from *node) {
	if r.ctx == nil {
		return
	}
	// The flags may give a node under another address than the store does. Until each
	// has said its name or failed to, only a longer list shows that one is missing.
	missing := len(from.others) >= len(r.given) || !r.gives("")
	for _, other := range from.others {
		switch known := r.learnt[other.GetName()]; {
		case known != nil && known.address == other.GetAddress():
			known.named = time.Now()
		case !missing || other.GetAddress() == "" || r.gives(other.GetName()) || r.dials(other.GetAddress()):
		case known == nil || known.failing && time.Since(known.began) > relearnAfter:
			r.learn(from.shard, other)
		}
	}
	for name, n := range r.learnt {
		if r.gives(name) || time.Since(n.named) > forgetAfter && n.failing {
			r.forget(name)
		}
	}
}

// gives reports whether the flags have an address for a name that has not stopped working.
func (r *roster) gives(name string) bool {
	return slices.ContainsFunc(r.given, func(n *node) bool { return n.name == name && !n.failing })
}

func (r *roster) dials(address string) bool {
	return slices.ContainsFunc(r.nodes(), func(n *node) bool { return n.address == address })
}

func (r *roster) learn(s *shard, other *clusterpb.NodeAddress) {
	slog.Info("the store has a node that --store lacks", "shard", s.index, "node", other.GetName(), "address", other.GetAddress())
	r.forget(other.GetName())
	ctx, hangUp := context.WithCancel(r.ctx)
	n := &learntNode{&node{shard: s, address: other.GetAddress(), learnt: true}, time.Now(), time.Now(), hangUp}
	r.learnt[other.GetName()] = n
	r.links.Go(func() { n.keep(ctx) })
	r.publish()
}

func (r *roster) forget(name string) {
	if n := r.learnt[name]; n != nil {
		n.hangUp()
		delete(r.learnt, name)
		r.publish()
	}
}

func (r *roster) publish() {
	all := slices.Clone(r.given)
	for _, n := range r.learnt {
		all = append(all, n.node)
	}
	r.all.Store(&all)
}
