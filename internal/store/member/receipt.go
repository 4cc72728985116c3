package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/store/logfile"
	"github.com/lanternwork/lantern/internal/store/replication"
)

// A new ID needs a quorum to admit it, so with one node down, restarting another
// would halt the store. A node that stops cleanly therefore leaves a receipt for
// its log with one running peer. If its disk still matches that, it has forgotten
// nothing, and runs under its old ID again. It so has its vote throughout, whenever another node fails.
//
// A receipt is given to one peer, in one attempt, and is redeemed before Raft starts.
// So it works at most once, and a disk that is rolled back to it later gains nothing.
// Only the process that has asked for it, and has heard no answer, may ask again.
//
// A keeper that crashes inherits its receipts from its own mark. That mark may be stale, if the keeper has waited on
// another machine meanwhile. So only a node that has never waited since it left the receipt may redeem it, and a stub in its own mark shows that.

const (
	// quickSurvey bounds a survey whose silent peers are simply taken for absent.
	quickSurvey = 200 * time.Millisecond
	// keeperSurveys is how often a node looks for a keeper. A dial that outlasts one survey serves the next.
	keeperSurveys = 3
	// keepTimeout bounds the one attempt to hand a receipt over.
	keepTimeout = 3 * time.Second
	// admitWithin is how long a node with a receipt and a new address tries for a new ID. Voters that
	// all answer may still be no quorum, as when a link between two of them is broken.
	admitWithin = time.Second
)

// receipt is all that Raft needs a voter's disk to remember.
type receipt struct {
	ID   uint64
	Vote logfile.Vote
	End  logfile.Position
}

// deposit is a receipt, and what its node had in memory.
type deposit struct {
	Receipt    receipt
	Origin     origin
	Checkpoint replication.Checkpoint
}

// stub is what a node's mark keeps of its deposit.
type stub struct {
	Keeper string
	Left   mark
}

// claim asks a keeper for a receipt. Marked says that the node has its stub.
type claim struct {
	redemption
	Marked bool `json:",omitempty"`
}

// redemption is a claim and its repeats, which have the same Claimant.
type redemption struct {
	receipt
	Claimant uint64
}

// openRedemption is one that its keeper may have granted, though no answer came.
type openRedemption struct {
	keeper, claimant uint64
	kept             deposit
}

func receiptFor(id uint64, log *logfile.File) receipt {
	if log == nil {
		return receipt{} // No peer keeps this one.
	}
	return receipt{ID: id, Vote: log.Vote(), End: log.Terms().End()}
}

// leaveReceipt follows the end of a run. If it fails, the next start takes a new ID.
func (m *Member) leaveReceipt(r *run) {
	at := r.Status()
	if !at.Members.Votes(r.id) {
		return
	}
	keeper, err := m.chooseKeeper(r.origin.Cluster)
	left := mark{receipt: receiptFor(r.id, at.File), Cluster: r.origin.Cluster, Term: r.origin.Term, Checkpoint: at.Checkpoint}
	if err == nil {
		err = m.mark.write(mark{Stub: &stub{Keeper: keeper, Left: left}}) //mutant:receipt-erases-mark
	}
	if err == nil {
		_, err = m.peers.ask(context.Background(), keepTimeout, keeper, keepPath, deposit{left.receipt, r.origin, at.Checkpoint})
	}
	if err != nil {
		m.log.Info("this node left no receipt, so without its mark its next start needs a quorum of the others, or all of them", "cause", err)
	}
}

// chooseKeeper prefers a peer that is in good order, since the operator is likely to restart any other.
func (m *Member) chooseKeeper(cluster uint64) (string, error) {
	votes := func(s status) bool { return s.Cluster == cluster && s.Members.Votes(s.ID) }
	works := func(s status) bool { return s.canVote(cluster, s.Members) && !s.Damaged }
	follows := func(s status) bool { return works(s) && s.Follows != 0 }
	look := func() view { return m.survey(context.Background(), follows) }
	if keeper, ok := m.findKeeper(look, follows, works, votes); ok {
		return keeper.Name, nil
	}
	return "", errors.New("no other voter answers")
}

// findKeeper takes its tests in order of preference. It looks again while any peer is silent, since a survey may also have to dial.
func (m *Member) findKeeper(look func() view, tests ...func(status) bool) (keeper status, found bool) {
	for range keeperSurveys {
		v := look()
		keeper, found = v.prefer(tests...)
		if found || len(v.missing(m.names, ruling{})) == 0 {
			break
		}
	}
	return keeper, found
}

// depositFor returns what a node keeps for a disk, or a zero deposit.
func (m *Member) depositFor(s status, own stored) deposit {
	if open := m.redemption; open.claimant != 0 && open.keeper == s.ID && open.kept.Receipt == receiptFor(own.member, own.log) {
		return open.kept
	}
	for _, kept := range s.Deposits {
		if kept.Receipt == receiptFor(own.member, own.log) {
			return kept
		}
	}
	return deposit{}
}

// keptSeat returns the member whose receipt for a disk a node keeps, or a zero one.
func (m *Member) keptSeat(s status, own stored) replication.Member {
	return m.depositFor(s, own).Checkpoint.Members.Find(own.member)
}

// awaitKeeper returns the peer that keeps a stub's receipt. While that is away, the node holds out for as long as nobody could use its disk.
func (m *Member) awaitKeeper(ctx context.Context, left *stub, own stored) (keeper status, found bool) {
	keeps := func(s status) bool {
		return slices.Contains(s.Inherited, left.Left.receipt) || m.depositFor(s, own).Receipt == left.Left.receipt
	}
	for explainAt := time.Now().Add(time.Second); ; {
		v := m.glance(ctx, keeps)
		keeper, found = v.find(keeps)
		if found && m.data.checkSpace(0) == nil {
			return keeper, true
		}
		_, othersWait := v.find(func(s status) bool { return s.Phase == waiting })
		isLost := !found && v[left.Keeper].Phase == running
		if othersWait || isLost || !m.needsOldVote(v) || !pause(ctx, pollEvery) {
			return status{}, false
		}
		if time.Now().After(explainAt) {
			m.explain(checkComparable(v, m.names, m.currentRuling()))
			explainAt = time.Now().Add(explainEvery)
		}
	}
}

// resume starts Raft on the old log, under the ID in a receipt that a peer keeps. The stub may be nil.
func (m *Member) resume(ctx context.Context, keeper status, own stored, left *stub) error {
	m.setPhase(busy)
	kept := m.depositFor(keeper, own)
	if left != nil && kept.Receipt != left.Left.receipt {
		kept = deposit{left.Left.receipt, left.Left.origin(own), left.Left.Checkpoint}
	}
	m.redemption = openRedemption{keeper: keeper.ID, claimant: cmp.Or(m.redemption.claimant, newID()), kept: kept}
	_, err := m.peers.ask(ctx, answerTimeout, keeper.Name, redeemPath, claim{redemption{kept.Receipt, m.redemption.claimant}, left != nil})
	if err == nil || errors.As(err, new(refusalError)) {
		m.redemption = openRedemption{}
	}
	if err != nil {
		return fmt.Errorf("redeeming this node's receipt: %w", err)
	}
	m.log.Info("this node's disk is as it left it, and the store needs its vote", "confirmed_by", keeper.Name)
	return m.resumeRun(own, kept.Origin, kept.Checkpoint, nil)
}
