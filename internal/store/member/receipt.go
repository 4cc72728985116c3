package member

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// A new ID needs a quorum to admit it, so with one node down, restarting another
// would halt the store. A node that stops cleanly therefore leaves a receipt for
// its log with one running peer. If its disk still matches that, it has forgotten
// nothing, and may run under its old ID again.
//
// A receipt is given to one peer, in one attempt, and is redeemed before etcd starts.
// So it works at most once, and a disk that is rolled back to it later gains nothing.

// quickSurvey bounds a survey whose silent peers are simply taken for absent.
const quickSurvey = 200 * time.Millisecond

// receipt is all that Raft needs a voter to remember.
type receipt struct {
	ID, Cluster uint64
	// Vote and VotedFor are the highest term that it has heard of, and its vote in that.
	Vote, VotedFor uint64
	// Term and Index are those of its last entry.
	Term, Index uint64
}

func (l raftLog) receipt() receipt {
	term, index := l.end()
	return receipt{ID: l.id, Cluster: l.cluster, Vote: l.vote, VotedFor: l.votedFor, Term: term, Index: index}
}

// leaveReceipt follows the end of a run. If it fails, the next start takes a new ID.
func (m *Member) leaveReceipt(last status, r *run) {
	log, err := readLog(r.etcd.Cfg.DataDir)
	if err != nil || last.Damaged || !last.Seats.votes(last.ID) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*quickSurvey)
	defer cancel()
	stays := func(s status) bool { return s.Cluster == last.Cluster && s.Seats.votes(s.ID) }
	if keeper, ok := m.peers.survey(ctx, m.cfg.Name, stays).find(stays); ok {
		_, _ = m.peers.ask(ctx, quickSurvey, keeper.Name, keepPath, log.receipt())
	}
}

// keep holds a peer's receipt for as long as this run lasts and the peer is a member.
func (r *run) keep(kept receipt) error {
	if kept.Cluster != uint64(r.etcd.Cluster().ID()) {
		return errors.New("that is another cluster's")
	}
	r.receipts.Store(kept, true)
	return nil
}

func (r *run) redeem(claimed receipt) error {
	if _, kept := r.receipts.LoadAndDelete(claimed); !kept {
		return errors.New("no such receipt")
	}
	return nil
}

func (r *run) listReceipts(members raftMembers) (kept []receipt) {
	for key := range r.receipts.Range {
		if one := key.(receipt); members.votes(one.ID) {
			kept = append(kept, one)
		} else {
			r.receipts.Delete(one)
		}
	}
	return kept
}

// lacksQuorum reports whether the cluster that a node is in could admit no new ID.
func (m *Member) lacksQuorum(ctx context.Context, peer status) bool {
	ctx, cancel := context.WithTimeout(ctx, quickSurvey)
	defer cancel()
	return hopeless(peer, m.survey(ctx, nil))
}

// resume starts etcd on the old replica, under the ID in a receipt that a peer keeps.
func (m *Member) resume(ctx context.Context, keeper status, own *stored) error {
	m.setPhase(busy)
	if err := m.data.checkSpace(0); err != nil {
		return err
	}
	claimed := own.log.receipt()
	if _, err := m.peers.ask(ctx, answerTimeout, keeper.Name, redeemPath, claimed); err != nil {
		return fmt.Errorf("redeeming this node's receipt: %w", err)
	}
	m.log.Info("this node's disk is as it left it, and the store needs its vote", "confirmed_by", keeper.Name)
	m.mu.Lock()
	m.self.ID = claimed.ID
	from := origin{lineage: m.self.Disk.lineage, Cluster: claimed.Cluster, Term: claimed.Vote}
	m.mu.Unlock()
	return m.startEtcd(ctx, replica{dir: own.dir, base: own.db.index, last: own.db.index}, from)
}
