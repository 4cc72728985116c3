package store

import (
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/link/memnet"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/internal/store/virtualtime"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// virtualShard is a store of local nodes in virtual time.
// It is for tests that count on who leads, on how soon something happens, or on no worker being failed.
type virtualShard struct {
	*shard
	byName map[string]*localNode
}

// onMemnet is a test whose context puts every listener and dialer on a network in memory.
type onMemnet struct {
	*testing.T
	network *memnet.Network
}

func (t onMemnet) Context() context.Context { return link.WithDialer(t.T.Context(), t.network) }

// planInVirtualTime gives a test nodes that have yet to start.
func planInVirtualTime(t *testing.T, size int, test func(*testing.T, *virtualShard)) {
	t.Helper()
	virtualtime.Test(t, func(t *testing.T) {
		s, nodes := planLocal(onMemnet{t, new(memnet.Network)}, size, 0)
		s.punctual.Store(true)
		test(t, &virtualShard{s, nodes})
	})
}

// inVirtualTime gives a test a store whose nodes are all ready.
func inVirtualTime(t *testing.T, size int, test func(*testing.T, *virtualShard)) {
	t.Helper()
	planInVirtualTime(t, size, func(t *testing.T, s *virtualShard) {
		s.found(s.byName)
		s.awaitAll()
		test(t, s)
	})
}

func (s *virtualShard) all() []*localNode { return slices.Collect(maps.Values(s.byName)) }

func (s *virtualShard) leader() *localNode { return s.byName[s.inspect().GetLeader()] }

func (s *virtualShard) followers() []*localNode {
	leader := s.leader()
	return slices.DeleteFunc(s.all(), func(n *localNode) bool { return n == leader })
}

// start waits until the whole store is ready.
func (s *virtualShard) start(nodes ...*localNode) {
	s.Helper()
	for _, n := range nodes {
		n.start(s.TB)
	}
	s.awaitAll()
}

func (s *virtualShard) awaitAll() {
	s.Helper()
	s.await("every node to be ready", func() bool {
		return !slices.ContainsFunc(s.all(), func(n *localNode) bool {
			r := n.replica.Load()
			return r == nil || r.readiness() != nil
		})
	})
}

// dialOnly gives these addresses to a new gateway, and to the workers that start from now on.
func (s *virtualShard) dialOnly(addresses ...string) {
	s.addresses = addresses
	s.gateway = shards.Dial(s.Context(), s.config(credentials.Gateway, &clusterpb.Hello{Gateway: "g2"}))
}
