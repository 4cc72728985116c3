package replication

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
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

	// A hurried follower gives its leader leastPatience, of which it must itself have run for leastQuietTicks.
	leastPatience, leastQuietTicks = 80 * time.Millisecond, 3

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
			n.keepTransferring(r)
			n.sparing.tick()
			n.contact.quietTicks++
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
		if peer == n.leader {
			n.standInTurn(r)
		}
	})
}

// contact is a follower's last from its leader.
type contact struct {
	leader     uint64
	at         time.Time
	quietTicks int
	// abandoned is when the node last gave that leader up.
	abandoned time.Time
}

func (n *Node) noteContact(m *raftpb.Message) {
	if n.leader != raft.None && m.GetFrom() == n.leader {
		n.contact = contact{leader: n.leader, at: time.Now()}
	}
}

// Hurry shortens the election timeout, while a verdict waits for a leader. A leader that has fallen silent together with a worker
// has most likely shared its machine, and is given no more patience than that had. As in hungUp, most voters must agree.
func (n *Node) Hurry(patience time.Duration) {
	n.step(func(r *raft.RawNode) {
		c := &n.contact
		isSilent := c.leader != raft.None && c.leader != n.id && c.quietTicks >= leastQuietTicks && time.Since(c.at) >= max(patience, leastPatience)
		isUnreplaced := n.leader == c.leader || n.leader == raft.None && n.term == n.ledTerm
		// Pre-votes are refused by a node that has yet to give the leader up, so they may need repeating.
		isUnderWay := time.Since(c.abandoned) < n.roundOfCandidates()
		if isUnreplaced && !isUnderWay && isSilent { //mutant:hurry-needs-silence
			n.standInTurn(r)
		}
	})
}

// SetStarved says whether the node's machine is too short of CPU for it to lead well.
func (n *Node) SetStarved(starved bool) { n.starved.Store(starved) }

// standInTurn gives the leader up, and has the node stand after those with lower ids. A starved node lets all others go first.
func (n *Node) standInTurn(r *raft.RawNode) {
	former := cmp.Or(n.leader, n.contact.leader)
	n.contact.abandoned = time.Now()
	_ = r.ForgetLeader()
	ahead := slices.DeleteFunc(n.at.Members.confState().GetVoters(), func(id uint64) bool { return id == former || id >= n.id })
	wait := firstStandsAfter + time.Duration(len(ahead))*nextStandsAfter
	if n.starved.Load() { //mutant:starved-stands-last
		wait += n.roundOfCandidates()
	}
	time.AfterFunc(wait, n.Stand)
}

// roundOfCandidates is how long it takes for every voter to have stood, and been answered.
func (n *Node) roundOfCandidates() time.Duration {
	return time.Duration(n.at.Members.Voters())*nextStandsAfter + 2*n.RoundTrip()
}
