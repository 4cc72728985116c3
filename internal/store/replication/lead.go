package replication

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
)

// maxAhead is how many entries a leader answers for before its own disk has them. A quorum
// of the others has, so a stall of its disk delays nobody. The bound is for its memory.
const maxAhead = 512

// ErrFenced means that the log has an entry that the writer has not seen.
var ErrFenced = errors.New("another batch was committed first")

// leadership is a leader's state within one term.
type leadership struct {
	// tip is the index that a writer must have reached: the term's last batch, or else its first entry.
	tip uint64
	// configured is the index of the term's last change of members, or else of its first entry.
	configured uint64
	// proposals are the batches that have yet to commit, in order.
	proposals []proposal
	// heir is the node that a Transfer is waiting for, or 0.
	heir uint64
}

type proposal struct {
	index uint64
	done  func(index uint64, err error)
}

func (l *leadership) answer(through uint64, err error) {
	for len(l.proposals) > 0 && l.proposals[0].index <= through {
		l.proposals[0].done(l.proposals[0].index, err)
		l.proposals[0] = proposal{}
		l.proposals = l.proposals[1:]
	}
}

// Place is the end of what a writer has read or proposed.
type Place struct {
	Index uint64
	// term is that in which the entry was proposed, or 0 if it is known to be committed.
	term uint64
}

func (n *Node) leads() bool { return n.live() && n.leader == n.id }

// Propose puts an entry in the log, if no batch is there after a place, and returns the entry's own place.
// Unless it fails, done is called once, in the order of the log, and must not block. After an error there the entry may still commit.
func (n *Node) Propose(after Place, data []byte, done func(index uint64, err error)) (Place, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case !n.leads(), after.term != 0 && after.term != n.term:
		return after, ErrNotLeading
	case after.Index < n.lead.tip:
		return after, ErrFenced
	}
	if err := n.raft.Propose(data); err != nil {
		return after, fmt.Errorf("%w: %w", ErrNotLeading, err)
	}
	n.advance()
	n.lead.tip = n.last
	n.lead.proposals = append(n.lead.proposals, proposal{index: n.last, done: done})
	return Place{Index: n.last, term: n.term}, nil
}

// AwaitTip returns once a writer could read all that Propose wants it to have seen.
func (n *Node) AwaitTip(ctx context.Context) error {
	return n.await(ctx, func() (bool, error) {
		if !n.leads() {
			return false, ErrNotLeading
		}
		return n.at.Applied >= n.lead.tip, nil
	})
}

// AwaitsQuorum reports whether a proposal has yet to reach a quorum of disks.
func (n *Node) AwaitsQuorum() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.lead.proposals) > 0 && n.lead.proposals[0].index > n.committed
}

// Reconfigure makes the changes that decide asks for, until it asks for none. decide
// is only ever shown the members with no change under way, so callers may overlap.
func (n *Node) Reconfigure(ctx context.Context, decide func(Members) (Change, Member)) error {
	return n.await(ctx, func() (bool, error) {
		if !n.leads() {
			return false, ErrNotLeading
		}
		if n.at.Applied < n.lead.configured || ctx.Err() != nil {
			return false, nil
		}
		change, m := decide(n.at.Members)
		if change == NoChange {
			return true, nil
		}
		if err := n.raft.ProposeConfChange(n.at.Members.confChange(change, m)); err != nil {
			return false, fmt.Errorf("%w: %w", ErrNotLeading, err)
		}
		n.advance()
		n.lead.configured = n.last
		return false, nil
	})
}

// Transfer asks the leader to pass the lead to a voter, and waits until that has it.
func (n *Node) Transfer(ctx context.Context, to uint64) error {
	n.step(func(r *raft.RawNode) {
		n.lead.heir = to
		r.TransferLeader(to)
	})
	defer n.step(func(*raft.RawNode) { n.lead.heir = raft.None })
	return n.await(ctx, func() (bool, error) { return n.leader == to, nil })
}

// keepTransferring follows each tick. Raft gives a transfer up after one election timeout, which is less than
// a slow or distant leader takes to bring its heir up to date. The term that it would begin then makes the heir lag again.
func (n *Node) keepTransferring(r *raft.RawNode) {
	heir := n.lead.heir
	if heir != raft.None && n.leader == n.id && time.Since(n.answered[heir]) < n.contactLasts() {
		r.TransferLeader(heir) //mutant:keep-transferring
	}
}
