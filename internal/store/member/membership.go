package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	reconfigureTimeout = 2 * time.Second
	handOverTimeout    = 500 * time.Millisecond
)

// membershipRequest asks the leader for a seat as a learner or, once the node has
// caught up, for its predecessor's vote. It is safe to repeat.
type membershipRequest struct {
	ID       uint64
	Name     string
	Address  string
	CaughtUp bool
	// Has is the index through which the node has copied the log, if it has yet to start etcd.
	Has uint64
}

type change int

const (
	noChange change = iota
	addLearner
	promote
	remove
)

// nextChange returns the next step toward granting a request.
//
// With an odd number of voters the dead one goes first, and with an even number
// the new one comes first. Either way the size of the quorum stays the same: a
// larger one could halt the store if the newcomer died, and a smaller one would
// acknowledge writes that only a minority has.
func nextChange(current raftMembers, request membershipRequest) (change, raftMember) {
	// Finish any replacement that was cut short.
	for _, old := range current {
		if slices.ContainsFunc(current, func(s raftMember) bool { return s.Voter && s.Name == old.Name && s.Turn > old.Turn }) {
			return remove, old
		}
	}
	own := raftMember{ID: request.ID, Name: request.Name}
	var predecessor raftMember
	for _, s := range current {
		switch {
		case s.Name != own.Name || s.ID == own.ID:
		case s.Voter:
			predecessor, own.Turn = s, s.Turn+1
		case !request.CaughtUp:
			return remove, s // An attempt that never finished.
		}
	}
	switch {
	case !current.has(own.ID) && !request.CaughtUp:
		return addLearner, own
	case !current.has(own.ID) || !request.CaughtUp || current.votes(own.ID):
		return noChange, raftMember{}
	case predecessor.Voter && current.voters()%2 == 1:
		return remove, predecessor
	}
	return promote, own
}

// grant runs on the leader.
func (m *Member) grant(ctx context.Context, request membershipRequest) error {
	if !slices.Contains(m.names, request.Name) || request.Name == m.cfg.Name {
		return fmt.Errorf("%s does not have %s in --peers", m.cfg.Name, request.Name)
	}
	if r := m.running(); r != nil && request.Has != 0 {
		// Raft would go on from where the log ended when it added the node. After a long
		// copy those entries are gone, and it would send the whole database again, unasked.
		return r.etcd.Process(ctx, &raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: &request.ID, To: new(uint64(r.etcd.MemberID())), Index: &request.Has,
		})
	}
	if current := m.status().Seats; !current.has(request.ID) {
		if err := m.checkApplicant(ctx, current, request); err != nil {
			return err
		}
	}
	return m.changeMembership(ctx, request.Address, func(current raftMembers) (change, raftMember) { return nextChange(current, request) })
}

// changeMembership makes the changes that decide asks for, until it asks for none.
func (m *Member) changeMembership(ctx context.Context, address string, decide func(raftMembers) (change, raftMember)) error {
	m.reconfiguring.Lock()
	defer m.reconfiguring.Unlock()
	r := m.running()
	if r == nil || ctx.Err() != nil {
		return errors.New("not running")
	}
	// A change that is abandoned may still commit, behind the next one's back.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reconfigureTimeout)
	defer cancel()
	if _, err := r.etcd.MemberList(ctx, &etcdserverpb.MemberListRequest{Linearizable: true}); err != nil {
		return err
	}
	for {
		self := m.status()
		if !self.Leading {
			return errors.New("not the leader")
		}
		var err error
		switch next, s := decide(self.Seats); next {
		case noChange:
			return nil
		case addLearner:
			_, err = r.etcd.AddMember(ctx, *newEtcdMember(s, address))
		case promote:
			_, err = r.etcd.PromoteMember(ctx, s.ID)
		case remove:
			_, err = r.etcd.RemoveMember(ctx, s.ID)
		}
		if err != nil {
			return err
		}
	}
}

// refreshTrust has nodes join again, one at a time and only while all are well,
// after the certificate authorities have changed: etcd reads those only at start.
func (m *Member) refreshTrust(ctx context.Context, self status, v view) error {
	allWell := func(current raftMembers) bool {
		_, unwell := v.find(func(s status) bool { return s.Phase != running || !current.votes(s.ID) })
		return !unwell && len(v) == len(m.names) && len(current) == len(v)
	}
	if len(m.names) == 1 || !allWell(self.Seats) {
		return nil
	}
	stale, ok := v.find(func(s status) bool { return s.StaleTrust && s.ID != self.ID })
	if !ok {
		if self.StaleTrust {
			m.HandOver(ctx)
		}
		return nil
	}
	m.log.Info("the certificate authorities have changed; having a node join again", "peer", stale.Name)
	return m.changeMembership(ctx, "", func(current raftMembers) (change, raftMember) {
		if !allWell(current) {
			return noChange, raftMember{}
		}
		return remove, raftMember{ID: stale.ID}
	})
}

// HandOver passes the lead to another voter, which saves an election timeout.
func (m *Member) HandOver(ctx context.Context) {
	self := m.status()
	if !self.Leading {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	if heir, ok := m.survey(ctx, self.mayLeaveTo).find(self.mayLeaveTo); ok {
		_ = m.Server().MoveLeader(ctx, self.ID, heir.ID) // An election does the same, later.
	}
}
