package store

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/ops"
	"github.com/lanternwork/lantern/internal/store/member"
	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	keepaliveEvery = 250 * time.Millisecond
	// electionGrace is how long a node without a leader still vouches for the quorum.
	// Raft takes up to 400 ms to miss its leader, so the loss is told within 750.
	electionGrace = 250 * time.Millisecond
	// stalledAfter is how long a quorum may commit nothing before it counts as none.
	stalledAfter = 5 * time.Second
)

// nodeState is what a node can say of itself and its shard without waiting for
// the replica, which may be busy or stuck. Any goroutine may read it.
type nodeState struct {
	name string
	// store is the id of the node's store, or 0 while it has no data and was given no id.
	store atomic.Uint64
	// peers has every node's peer address, and ports the uint32 on which each that has been heard serves others.
	peers map[string]string
	ports sync.Map
	// member is nil between runs of the Raft member.
	member atomic.Pointer[member.Member]
	// progress is marked by the replica's loop.
	progress ops.Progress
	// committedUs is the shard's clock at the newest batch that the replica has shown.
	committedUs atomic.Int64
	state       atomic.Pointer[clusterpb.NodeState]
}

func (s *nodeState) belongTo(id storeid.ID) { s.store.Store(uint64(id)) }

// checkStore refuses a process that belongs to another store, and has only been given this node's address.
func (s *nodeState) checkStore(hello *clusterpb.Hello) error {
	if own, theirs := storeid.ID(s.store.Load()), storeid.ID(hello.GetStore()); own.Conflicts(theirs) {
		return fmt.Errorf("this node belongs to store %s, and not to %s", own, theirs)
	}
	return nil
}

// current returns the state that was last published, with an id that the node has learnt since.
func (s *nodeState) current() *clusterpb.NodeState {
	state := s.state.Load()
	if store := s.store.Load(); state.GetStore() != store {
		return &clusterpb.NodeState{Name: s.name, Others: state.GetOthers(), Store: store}
	}
	return state
}

// leader names the node that Raft says leads, or is empty.
func (s *nodeState) leader() string {
	if m := s.member.Load(); m != nil {
		return m.Leader()
	}
	return ""
}

func (s *nodeState) hasQuorum() bool {
	m := s.member.Load()
	return m != nil && m.HasQuorum()
}

// others says where the other nodes serve workers and gateways.
func (s *nodeState) others() (others []*clusterpb.NodeAddress) {
	for _, name := range slices.Sorted(maps.Keys(s.peers)) {
		if name == s.name {
			continue
		}
		other := &clusterpb.NodeAddress{Name: name}
		if port, heard := s.ports.Load(name); heard {
			host, _, _ := net.SplitHostPort(s.peers[name]) // The member refuses to start with a bad one.
			other.Address = net.JoinHostPort(host, fmt.Sprint(port))
		}
		others = append(others, other)
	}
	return others
}

// publish keeps the state up to date until ctx ends. It announces it every
// keepaliveEvery, and at once when the quorum, the store or the list of nodes changes.
func (s *nodeState) publish(ctx context.Context, to *peers) {
	ticker := time.NewTicker(health.RestEvery)
	defer ticker.Stop()
	var quorum quorumWatch
	var announced time.Time
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		now, leader, committedUs := time.Now(), s.leader(), s.committedUs.Load()
		state := &clusterpb.NodeState{HasQuorum: quorum.observe(now, s.hasQuorum(), committedUs), Name: s.name, Others: s.others(), Store: s.store.Load()}
		if leader != "" && leader != s.name {
			state.FollowedUs = committedUs
		}
		was := s.state.Swap(state)
		changed := state.GetHasQuorum() != was.GetHasQuorum() || state.GetStore() != was.GetStore() ||
			!slices.EqualFunc(state.GetOthers(), was.GetOthers(), sameAddress)
		if changed || now.Sub(announced) > keepaliveEvery-health.RestEvery/2 {
			announced = now
			to.keepAlive(state, changed)
		}
		to.standInForHeartbeat(state) //mutant:state-for-heartbeat
	}
}

func sameAddress(a, b *clusterpb.NodeAddress) bool { return a.GetAddress() == b.GetAddress() }

// quorumWatch judges whether a shard has a quorum, from what one node sees.
type quorumWatch struct {
	led, committed time.Time
	committedUs    int64
}

func (q *quorumWatch) observe(now time.Time, hasLeader bool, committedUs int64) bool {
	if hasLeader {
		q.led = now
	}
	if committedUs != q.committedUs {
		q.committed, q.committedUs = now, committedUs
	}
	return now.Sub(q.led) < electionGrace && now.Sub(q.committed) < stalledAfter
}
