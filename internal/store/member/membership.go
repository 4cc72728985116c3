package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/store/replication"
	"github.com/lanternwork/lantern/internal/storeid"
)

const (
	reconfigureTimeout = 2 * time.Second
	handOverTimeout    = 500 * time.Millisecond
)

// membershipRequest asks the leader to be added as a learner or, once the node has
// caught up, for its predecessor's vote. It is safe to repeat.
type membershipRequest struct {
	ID      uint64
	Name    string
	Address string
	Disk    uint64
	// Store is 0 if the node is empty, and was given no id.
	Store    storeid.ID `json:",omitzero"`
	CaughtUp bool
}

// nextChange returns the next step toward granting a request.
//
// With an odd number of voters the dead one goes first, and with an even number
// the new one comes first. Either way the size of the quorum stays the same: a
// larger one could halt the store if the newcomer died, and a smaller one would
// acknowledge writes that only a minority has.
func nextChange(current replication.Members, request membershipRequest) (replication.Change, replication.Member) {
	// Finish any replacement that was cut short.
	for _, old := range current {
		if slices.ContainsFunc(current, func(s replication.Member) bool { return s.Voter && s.Name == old.Name && s.Turn > old.Turn }) {
			return replication.Remove, old
		}
	}
	own := replication.Member{ID: request.ID, Name: request.Name, Address: request.Address, Disk: request.Disk}
	var predecessor replication.Member
	for _, s := range current {
		switch {
		case s.Name != own.Name || s.ID == own.ID:
		case s.Voter:
			predecessor, own.Turn = s, s.Turn+1
		case !request.CaughtUp:
			return replication.Remove, s // An attempt that never finished.
		}
	}
	switch {
	case !current.Has(own.ID) && !request.CaughtUp:
		return replication.AddLearner, own
	case !current.Has(own.ID) || !request.CaughtUp || current.Votes(own.ID):
		return replication.NoChange, replication.Member{}
	case predecessor.Voter && current.Voters()%2 == 1:
		return replication.Remove, predecessor
	}
	return replication.Promote, own
}

// grant runs on the leader.
func (m *Member) grant(ctx context.Context, request membershipRequest) error {
	if !slices.Contains(m.names, request.Name) || request.Name == m.cfg.Name {
		return fmt.Errorf("%s does not have %s in --peers", m.cfg.Name, request.Name)
	}
	r := m.running()
	if r == nil {
		return errors.New("not running")
	}
	if own := storeid.ID(r.origin.Store); own.Conflicts(request.Store) {
		return fmt.Errorf("%s leads store %s, and not %s", m.cfg.Name, own, request.Store)
	}
	if current := r.Status().Members; !current.Has(request.ID) {
		if err := m.checkApplicant(ctx, current, request); err != nil {
			return err
		}
	}
	return r.Reconfigure(ctx, func(current replication.Members) (replication.Change, replication.Member) {
		return nextChange(current, request)
	})
}

// HandOver passes the lead to another voter, which saves an election timeout.
func (m *Member) HandOver(ctx context.Context) {
	self := m.status()
	if !self.Leading {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, m.peers.within(handOverTimeout))
	defer cancel()
	if heir, ok := m.chooseHeir(ctx, self); ok {
		_ = m.Raft().Transfer(ctx, heir.ID) // An election does the same, later.
	}
}

// HandOverToFitter passes the lead only to a node that would do well with it, and reports whether it did.
func (m *Member) HandOverToFitter(ctx context.Context) bool {
	self := m.status()
	// A starved leader is slow at each of the three steps: asking, bringing the heir up to date, and hearing of its election.
	ctx, cancel := context.WithTimeout(ctx, m.peers.within(3*handOverTimeout))
	defer cancel()
	heir, ok := m.survey(ctx, self.wouldLeaveTo).find(self.wouldLeaveTo)
	return ok && m.Leading() && m.Raft().Transfer(ctx, heir.ID) == nil
}

// chooseHeir prefers a fit one, and waits briefly for that once any other has answered.
// Timing the wait from its question would leave a leader that is itself slow with no answer to choose from.
func (m *Member) chooseHeir(ctx context.Context, self status) (status, bool) {
	ctx, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	v := m.survey(ctx, func(s status) bool {
		if self.mayLeaveTo(s) {
			time.AfterFunc(quickSurvey, stopWaiting)
		}
		return self.wouldLeaveTo(s)
	})
	return v.prefer(self.wouldLeaveTo, self.mayLeaveTo)
}
