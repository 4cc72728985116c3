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

// forgetAfter is how long a learnt node is kept once no other names it.
const forgetAfter = 30 * time.Second

// roster is a shard's nodes: those that the flags give, and those that they tell of.
// So nodes that were added later are reached without a restart.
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
	named  time.Time
	hangUp context.CancelFunc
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
	if r.ctx == nil {
		return
	}
	from.name = state.GetName()
	// The flags may give a node under another address than the store does. Until each
	// has said its name, only a longer list shows that one is missing.
	missing := len(state.GetOthers()) >= len(r.given) || !r.gives("")
	now := time.Now()
	for _, other := range state.GetOthers() {
		switch known := r.learnt[other.GetName()]; {
		case known != nil && known.address == other.GetAddress():
			known.named = now
		case missing && other.GetAddress() != "" && !r.gives(other.GetName()) && (known == nil || silent(known.conn.Load())):
			r.learn(from.shard, other, now)
		}
	}
	for name, n := range r.learnt {
		if r.gives(name) || now.Sub(n.named) > forgetAfter && silent(n.conn.Load()) {
			r.forget(name)
		}
	}
}

func (r *roster) gives(name string) bool {
	return slices.ContainsFunc(r.given, func(n *node) bool { return n.name == name })
}

func (r *roster) learn(s *shard, other *clusterpb.NodeAddress, now time.Time) {
	slog.Info("the store has a node that --store lacks", "shard", s.index, "node", other.GetName(), "address", other.GetAddress())
	r.forget(other.GetName())
	ctx, hangUp := context.WithCancel(r.ctx)
	n := &learntNode{&node{shard: s, address: other.GetAddress(), learnt: true}, now, hangUp}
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
