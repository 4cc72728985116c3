package replication

import (
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Raft has one timeout for three waits. A follower's wait for the next heartbeat does not depend on distance. A candidate's
// wait for votes does, and so does a leader's for its first answers. This file makes those two follow the round trip.

const (
	// maxRoundTrip bounds what is believed of a peer's answers.
	maxRoundTrip = time.Second
	// sampleLifetime is how long a peer that has fallen silent still counts toward the round trip.
	sampleLifetime = 2 * time.Second
	// leastContact is how long a leader counts a silent follower at least, before Raft's own wait begins.
	// Together with tickSlack they outlast the pause in answers when a round trip leaps to 400 ms.
	leastContact = 250 * time.Millisecond
	// tickSlack allows for the ticks that a heartbeat and an excuse each wait for.
	tickSlack = 3 * tickEvery
)

// roundTrips has the times that peers took to echo their last two keepalives.
type roundTrips struct {
	mu     sync.Mutex
	byPeer map[uint64]samples
}

type samples struct {
	last, before time.Duration
	at           time.Time
}

func (r *roundTrips) add(peer uint64, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.byPeer[peer] = samples{last: took, before: r.byPeer[peer].last, at: time.Now()}
}

// longest returns the round trip to the furthest peer. One slow echo is taken for a stall.
func (r *roundTrips) longest() (longest time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for peer, s := range r.byPeer {
		if time.Since(s.at) > sampleLifetime {
			delete(r.byPeer, peer)
		} else {
			longest = max(longest, min(s.last, s.before))
		}
	}
	return min(longest, maxRoundTrip)
}

// RoundTrip returns the round trip to the furthest member that answers.
func (n *Node) RoundTrip() time.Duration { return n.links.roundTrips.longest() }

// distanceStretch is how many times slower the clock runs for a node that has no leader, so that votes have time to come.
func (n *Node) distanceStretch() int {
	if n.leader != raft.None {
		return 1
	}
	return 1 + int(n.RoundTrip()*3/2/(electionTicks*tickEvery)) //mutant:election-distance
}

// noteAnswer takes every message from a peer.
func (n *Node) noteAnswer(m *raftpb.Message) {
	kind := m.GetType()
	isAnswer := kind == raftpb.MsgAppResp || kind == raftpb.MsgHeartbeatResp || kind == raftpb.MsgVoteResp
	if isAnswer && m.GetTerm() == n.term && m.GetFrom() != n.id {
		n.answered[m.GetFrom()] = time.Now()
	}
}

func (n *Node) contactLasts() time.Duration { return max(leastContact, 2*n.RoundTrip()) }

// excuseFollowers tells a leader's Raft that those whose answers may be on their way are active. No read relies on that.
func (n *Node) excuseFollowers(r *raft.RawNode) {
	for peer, at := range n.answered {
		if silence := time.Since(at); silence > 3*tickEvery && silence < n.contactLasts()+tickSlack { //mutant:excuse-followers
			_ = r.Step(&raftpb.Message{Type: new(raftpb.MsgHeartbeatResp), From: &peer, To: &n.id, Term: new(n.term)})
		}
	}
}

// HasQuorum reports whether the node follows a leader, or leads and has lately been answered by most voters.
func (n *Node) HasQuorum() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.leader != n.id {
		return n.leader != raft.None
	}
	inTouch := 1
	for peer, at := range n.answered {
		if n.at.Members.Votes(peer) && time.Since(at) < n.contactLasts() {
			inTouch++
		}
	}
	return 2*inTouch > n.at.Members.Voters()
}

// outranks reports whether a request for a pre-vote has crossed this node's own, and should lose. Two that
// are both granted split the vote, and the further apart the nodes are, the more often they cross.
func (n *Node) outranks(m *raftpb.Message) bool {
	crossed := m.GetType() == raftpb.MsgPreVote && n.state == raft.StatePreCandidate && time.Since(n.stood) < n.RoundTrip()
	return crossed && m.GetIndex() <= n.last && m.GetFrom() > n.id
}
