package replication

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// A follower stands for election after 10 to 19 ticks without a word from its leader.
	tickEvery     = 20 * time.Millisecond
	electionTicks = 10
	// maxDoublings bounds how far failed elections slow the clock.
	maxDoublings = 4

	// Followers whose leader has hung up stand in turn, so that they do not split the vote.
	// The first waits for the others to notice.
	firstStandsAfter = 5 * time.Millisecond
	nextStandsAfter  = 25 * time.Millisecond

	// SlowWrite is how long a write may have waited for the disk of a node that is to take the lead.
	SlowWrite = 100 * time.Millisecond
)

// tick drives Raft's clock. A process that stalls loses ticks, and so holds no stall of its own against a peer.
func (n *Node) tick(ctx context.Context) {
	ticker := time.NewTicker(tickEvery)
	defer ticker.Stop()
	for ticks := 0; ; ticks++ {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		n.step(func(r *raft.RawNode) {
			if n.leader == n.id {
				n.excuseFollowers(r)
			}
			if ticks%max(n.stretch(), n.distanceStretch()) == 0 && !n.awaitsDisk() {
				r.Tick()
			}
			n.sparing.tick()
		})
	}
}

// stretch is how many times slower the clock runs. A term begins only if a quorum is in touch,
// so several without a leader mean that votes come too late, as each waits for a sync.
func (n *Node) stretch() int {
	return 1 << min(max(n.term-n.ledTerm, 1)-1, maxDoublings)
}

// awaitsDisk reports whether the node must not stand yet. Among five, the others' votes
// would elect it without its own, and it could then commit nothing.
func (n *Node) awaitsDisk() bool { return n.leader != n.id && n.disk.waited() > SlowWrite }

// Stand asks for pre-votes now, unless the node has a leader or an election is under way.
func (n *Node) Stand() {
	n.step(func(r *raft.RawNode) {
		switch {
		case n.leader != raft.None || n.term != n.ledTerm:
		case n.awaitsDisk():
			time.AfterFunc(nextStandsAfter, n.Stand)
		default:
			_ = r.Campaign() // A learner's is ignored.
		}
	})
}

// hungUp saves the election timeout when a leader's process has ended. If only this
// node's link broke, the others still have their leader, and refuse the pre-vote.
func (n *Node) hungUp(peer uint64) {
	n.step(func(r *raft.RawNode) {
		if peer != n.leader {
			return
		}
		_ = r.ForgetLeader()
		ahead := slices.DeleteFunc(n.at.Members.confState().GetVoters(), func(id uint64) bool { return id == peer || id >= n.id })
		time.AfterFunc(firstStandsAfter+time.Duration(len(ahead))*nextStandsAfter, n.Stand)
	})
}
