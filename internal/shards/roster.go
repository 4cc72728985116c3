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
// So nodes that were added or moved later are reached without a restart, and whoever gets an address that one has left is not.
type roster struct {
	given []*node
	// all is current and then learnt. Its slices never change.
	all atomic.Pointer[[]*node]

	mu sync.Mutex
	// current has the given nodes whose addresses the store has not given up.
	current []*contact
	learnt  map[string]*learntNode
	// ctx and links are those of the present connection. The ctx is nil if there is none.
	ctx   context.Context
	links sync.WaitGroup
}

// contact is a node that is being dialled.
type contact struct {
	*node
	// listedAs is the name for which the store last gave this very address, if it ever has, and names has all that it had then.
	listedAs string
	names    []string
	hangUp   context.CancelFunc
}

type learntNode struct {
	contact
	began, named time.Time
}

func (r *roster) nodes() []*node { return *r.all.Load() }

// connect keeps a link to every node until ctx ends.
func (r *roster) connect(ctx context.Context) {
	r.mu.Lock()
	r.ctx, r.current, r.learnt = ctx, nil, map[string]*learntNode{}
	for _, n := range r.given {
		r.current = append(r.current, &contact{node: n, hangUp: r.keep(n)})
	}
	r.publish()
	r.mu.Unlock()

	<-ctx.Done()
	r.mu.Lock()
	r.ctx = nil
	r.mu.Unlock()
	r.links.Wait()
}

// keep holds a link to a node until the connection ends, or hangUp is called.
func (r *roster) keep(n *node) (hangUp context.CancelFunc) {
	ctx, hangUp := context.WithCancel(r.ctx)
	r.links.Go(func() { n.keep(ctx) })
	return hangUp
}

// hear takes what a node says of itself and of the others.
func (r *roster) hear(from *node, state *clusterpb.NodeState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(r.nodes(), from) {
		return // Its last dial was under way when it was dropped.
	}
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
	r.markRemoved()
	if r.retire(from); from.removed {
		return
	}
	r.rename(from)
	// The flags may give a node under another address than the store does. Until each
	// has said its name or failed to, only a longer list shows that one is missing.
	missing := len(from.others) >= len(r.given) || !r.gives("")
	for _, other := range from.others {
		switch known := r.learnt[other.GetName()]; {
		case known != nil && (known.address == other.GetAddress() || other.GetAddress() == ""):
			known.named = time.Now()
		case !missing || other.GetAddress() == "" || r.gives(other.GetName()) || r.dials(other.GetAddress()):
		case known == nil || known.failing && time.Since(known.began) > relearnAfter:
			r.learn(from, other)
		}
	}
	for name, n := range r.learnt {
		if r.gives(name) || len(from.others) > 0 && time.Since(n.named) > forgetAfter && n.failsBeside(from) {
			r.forget(name)
		}
	}
}

// markRemoved finds the nodes that still run with the list of a store that no longer names them.
// The mark outlasts an outage, or such a list would then bring back the addresses that the store has left.
func (r *roster) markRemoved() {
	for _, n := range r.nodes() {
		named, disowned := false, false
		for _, other := range r.nodes() {
			if other.speaksForStore() {
				named = named || other == n || other.lists(n.name)
				disowned = disowned || n.lists(other.name)
			}
		}
		n.removed = !named && (disowned || n.removed)
	}
}

// retire stops dialling the addresses that a node shows the store to have left. Whatever answers
// there later is another store or a replaced node. If the store goes back to one, that is learnt like any other.
func (r *roster) retire(from *node) {
	before := len(r.current)
	r.current = slices.DeleteFunc(r.current, func(g *contact) bool {
		if g.note(from); !r.hasLeft(g, from) {
			return false
		}
		slog.Info("the store has left an address that --store has", "shard", from.shard.index, "node", g.listedAs, "address", g.address)
		g.hangUp()
		g.objects.Store(false)
		return true
	})
	if len(r.current) < before {
		r.publish()
	}
	for name, n := range r.learnt {
		if n.note(from); r.hasLeft(&n.contact, from) {
			r.forget(name)
		}
	}
}

// note remembers a list that has this address.
func (c *contact) note(from *node) {
	if name := from.nameAt(c.address); name != "" {
		c.listedAs, c.names = name, from.names()
	}
}

// failsBeside reports whether a node's last dial failed, and it is another that speaks.
// An old link can speak before a dial gets through, and no list has its own node's address.
func (n *node) failsBeside(speaker *node) bool { return n.failing && n != speaker }

// hasLeft reports whether a node shows the store to have left an address.
func (r *roster) hasLeft(c *contact, from *node) bool {
	keeps := func(n *node) bool { return !n.removed && n.nameAt(c.address) != "" }
	return c.failsBeside(from) && slices.Contains(c.names, from.name) && from.displaces(c.listedAs) && !slices.ContainsFunc(r.nodes(), keeps)
}

// rename frees a learnt node's name for another, once both it and a list give it a new one.
func (r *roster) rename(from *node) {
	for was, n := range r.learnt {
		taken := r.learnt[n.name]
		if n.name != was && n.name != "" && n.name == from.nameAt(n.address) && (taken == nil || taken.failing) {
			r.forget(n.name)
			delete(r.learnt, was)
			r.learnt[n.name] = n
		}
	}
}

func (n *node) names() []string {
	names := []string{n.name}
	for _, other := range n.others {
		names = append(names, other.GetName())
	}
	return names
}

func (n *node) lists(name string) bool {
	return slices.ContainsFunc(n.others, func(o *clusterpb.NodeAddress) bool { return o.GetName() == name })
}

// speaksForStore reports whether a node has a quorum and a list. A failed dial takes its list away.
func (n *node) speaksForStore() bool { return n.hasQuorum.Load() && len(n.others) > 0 }

// nameAt returns which of the others a node has at an address, if any.
func (n *node) nameAt(address string) string {
	if i := slices.IndexFunc(n.others, func(o *clusterpb.NodeAddress) bool { return o.GetAddress() == address }); i >= 0 {
		return n.others[i].GetName()
	}
	return ""
}

// displaces reports whether a node's list, in lacking an address, shows that a name has left it. One that has restarted has none for a peer that is down.
func (n *node) displaces(name string) bool {
	unheard := func(o *clusterpb.NodeAddress) bool { return o.GetName() == name && o.GetAddress() == "" }
	return n.speaksForStore() && !slices.ContainsFunc(n.others, unheard)
}

// gives reports whether the flags have an address for a name that has not stopped working.
func (r *roster) gives(name string) bool {
	return slices.ContainsFunc(r.current, func(n *contact) bool { return n.name == name && !n.failing })
}

func (r *roster) dials(address string) bool {
	return slices.ContainsFunc(r.nodes(), func(n *node) bool { return n.address == address })
}

func (r *roster) learn(from *node, other *clusterpb.NodeAddress) {
	slog.Info("the store has a node that --store lacks", "shard", from.shard.index, "node", other.GetName(), "address", other.GetAddress())
	r.forget(other.GetName())
	n := &node{shard: from.shard, address: other.GetAddress(), learnt: true}
	r.learnt[other.GetName()] = &learntNode{contact{node: n, hangUp: r.keep(n)}, time.Now(), time.Now()}
	r.learnt[other.GetName()].note(from)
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
	var all []*node
	for _, n := range r.current {
		all = append(all, n.node)
	}
	for _, n := range r.learnt {
		all = append(all, n.node)
	}
	r.all.Store(&all)
}
