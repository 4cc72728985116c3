package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// leaderSurveyEvery paces the leader's look at its peers. Followers need none.
	leaderSurveyEvery = 250 * time.Millisecond
	// stuckAfter is how many surveys in a row find no leader, though every peer
	// answers, before a node starts over. It covers what hopeless cannot see, such as
	// a change of seats that only some voters know to be committed. It is a count so
	// that time spent paused is no part of it.
	stuckAfter = int(5 * time.Second / pollEvery)
)

var (
	errNoQuorum = errors.New("too many voters have restarted for this cluster to have a quorum again")
	errUnseated = errors.New("this node is no longer a member")
)

// settled reports whether this node has its predecessor's vote, and a leader.
func (m *Member) settled() bool {
	self := m.status()
	next, _ := nextChange(self.Seats, membershipRequest{ID: self.ID, Name: self.Name, CaughtUp: true})
	return self.Seats.votes(self.ID) && next == noChange && m.Server().Lead() != 0
}

// watch looks after a running node. It returns nil once until does, or the
// reason why this run must end.
func (m *Member) watch(ctx context.Context, until func() bool) error {
	var surveyed, triedToHeal time.Time
	var goal uint64 // How far the leader had got, one survey ago.
	stuck, explainAt := 0, time.Now().Add(time.Second)
	for !until() {
		if !pause(ctx, pollEvery) {
			return ctx.Err()
		}
		select {
		case <-m.Server().StoppingNotify():
			return errors.New("etcd stopped")
		default:
		}
		self, settled := m.status(), m.settled()
		report(self, settled)
		if !self.Seats.has(self.ID) {
			return errUnseated
		}
		if err := m.tlsFiles.refresh(); err != nil {
			return fmt.Errorf("passing the credentials to etcd: %w", err)
		}
		if self.Damaged && time.Since(triedToHeal) >= leaderSurveyEvery {
			if m.mayHeal(ctx) {
				return errMustHeal
			}
			triedToHeal = time.Now()
		}
		if !self.Leading {
			m.reluctance.slowSince = time.Time{}
		}
		if settled {
			stuck, explainAt = 0, time.Now().Add(time.Second)
			if !self.Leading || time.Since(surveyed) < leaderSurveyEvery {
				continue
			}
		}

		leads := func(s status) bool { return s.Leading && s.Cluster == self.Cluster && s.ID != self.ID }
		began := time.Now()
		v := m.survey(ctx, leads)
		if time.Since(began) >= answerTimeout && m.Server().Lead() == 0 {
			m.running().silences.Add(1)
		}
		self, surveyed = v[self.Name], time.Now() // It may have won an election meanwhile.
		m.seen.Store(&v)
		if later, ok := v.find(func(s status) bool { return s.Disk.Store == self.Disk.Store && s.Disk.Era > self.Disk.Era }); ok {
			return fmt.Errorf("%s is in a later era", later.Name)
		}

		leader, led := v.find(leads)
		switch {
		case self.Leading:
			stuck = 0
			m.giveWay(ctx, self, v)
			if err := m.refreshTrust(ctx, self, v); err != nil {
				m.log.Warn("cannot unseat a node", "err", err)
			}
		case led && leader.Applied >= self.Applied && !leader.Seats.has(self.ID):
			return errUnseated
		case led:
			stuck = 0
			if goal != 0 && self.Applied >= goal {
				_ = m.askForMembership(ctx, leader, true) // Asked again until it is settled.
			}
			if self.Applied >= goal {
				goal = leader.Applied
			}
		case !mayGiveUp(self, v, m.currentRuling()):
			stuck = 0
			if missing := v.missing(m.names, m.currentRuling()); len(missing) > 0 && time.Now().After(explainAt) {
				m.log.Warn("store node is waiting", "because", "it has no leader, and no answer from "+strings.Join(missing, ", "))
				explainAt = time.Now().Add(explainEvery)
			}
		case hopeless(self, v):
			return errNoQuorum
		case stuck >= stuckAfter:
			return errors.New("every peer answers, but no leader has emerged")
		default:
			stuck++
		}
	}
	return nil
}

// mayGiveUp reports whether a leaderless node would have somewhere to go if it
// stopped: another cluster, or a comparison of logs. Until then it stays, since
// silent peers may only be paused or cut off, and come back with their votes.
func mayGiveUp(self status, v view, rule ruling) bool {
	if leader, ok := v.find(func(s status) bool { return s.Leading && s.Disk.Store == self.Disk.Store }); ok {
		return leader.Cluster != self.Cluster
	}
	_, arriving := v.find(func(s status) bool { return s.Phase != running && self.Seats.votes(s.ID) })
	return !arriving && len(v.missing(self.Peers, rule)) == 0
}

// hopeless reports whether too few of a cluster's voters are left for a quorum.
// Stopping is always safe; this only keeps it from being needless.
func hopeless(self status, v view) bool {
	left := 0
	for _, s := range v {
		if s.Cluster == self.Cluster && slices.ContainsFunc([]raftMembers{self.Seats, s.Seats}, func(x raftMembers) bool { return x.votes(s.ID) }) {
			left++
		}
	}
	return left < majority(self.Seats.voters())
}
