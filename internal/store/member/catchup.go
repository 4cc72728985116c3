package member

import (
	"context"
	"errors"

	"github.com/lanternwork/lantern/internal/store/logfile"
)

// takeMembership copies what this node lacks from one that has it as a member, and starts Raft.
func (m *Member) takeMembership(ctx context.Context, self, source status, own stored) error {
	m.setPhase(busy)
	// A quorum without this node committed it as a learner, and so has everything that its old log could prove.
	learner := !source.Members.Votes(self.ID)
	c := &copier{Member: m, id: self.ID, paced: learner, own: &own}
	source = m.chooseSource(ctx, self, source)
	c.source = source.Name
	if source.Disk.storeEra == own.storeEra && !m.badSources[source.ID] {
		c.log = own.log
	}

	err := c.copy(ctx)
	if err == nil && c.log.Terms().Last != c.at.Applied {
		err = errors.New("this node's log goes on past the copy") // The next attempt takes a whole one.
	}
	if err == nil {
		err = c.commit()
	}
	if err == nil {
		r, err := m.startRun(self.ID, c.origin, c.log, c.at, nil)
		if err == nil {
			r.fetched.Store(c.fetched)
		}
		return err
	}
	if c.log != nil {
		c.log.Close()
	}
	if !isDiskFull(err) {
		m.blame(ctx, source, err)
	} else if learner && (own.Store != 0 || own.Damaged) {
		return errors.Join(err, m.makeSpace(ctx, source))
	}
	return err
}

// makeSpace deletes this node's copy, if a peer has verified its own and that would then fit.
func (m *Member) makeSpace(ctx context.Context, source status) error {
	wouldFit := func(s status) bool { return m.data.checkSpace(s.LogSize-m.data.size()) == nil }
	if !wouldFit(source) || m.data.keepsAside() {
		return nil
	}
	verified, err := m.peers.scrub(ctx, scrubTimeout, source.Name)
	if err != nil {
		m.badSources[source.ID] = true
		return err
	}
	if !wouldFit(verified) {
		return nil
	}
	m.log.Warn("no room for two copies of the store; deleting the old one")
	return m.data.discard()
}

// catchUp is for a member that is further behind than the leader's memory goes. It keeps its
// ID and its vote, since the others may have no quorum without it. To Raft it has only been absent.
func (m *Member) catchUp(ctx context.Context, r *run) error {
	self := m.status()
	ahead := func(s status) bool { return s.Cluster == self.Cluster && s.Applied > self.Applied }
	v := m.survey(ctx, ahead)
	source, ok := v.find(ahead)
	if !ok {
		return nil
	}
	source = m.chooseSource(ctx, self, source)
	c := &copier{Member: m, id: r.id, origin: r.origin, source: source.Name, paced: true}
	votingMetric(0)
	r.copying.Lock()
	defer r.copying.Unlock()
	c.log, c.at = r.Suspend()
	c.vote = c.log.Vote()
	err := c.copy(ctx)
	r.fetched.Add(c.fetched)
	if !errors.Is(err, errCannotWrite) && !isDiskFull(err) {
		if err != nil && ctx.Err() == nil {
			m.log.Warn("store node could not catch up; trying again", "cause", err)
			m.blame(ctx, source, err)
		}
		if err = r.Resume(c.log, c.at); err == nil {
			return nil
		}
	}
	c.log.Close()
	return errors.Join(errCannotWrite, err)
}

// blame remembers a source whose copy failed.
func (m *Member) blame(ctx context.Context, source status, err error) {
	m.badSources[source.ID] = true
	if errors.Is(err, logfile.ErrDamaged) {
		_, _ = m.peers.scrub(ctx, answerTimeout, source.Name) // It goes on, and mends itself.
	}
}

// chooseSource prefers a node whose copy has not failed before. It also prefers a follower, whose
// link carries far less than the leader's, and gives one the time to hear of this node.
func (m *Member) chooseSource(ctx context.Context, self, first status) status {
	sound := func(s status) bool {
		return s.Cluster == first.Cluster && s.ID != self.ID && s.Applied > self.Applied && !s.Damaged && !m.badSources[s.ID]
	}
	follows := func(s status) bool { return sound(s) && s.Follows != 0 && !s.Leading }
	good := func(s status) bool { return sound(s) && s.Members.Has(self.ID) }
	best := func(s status) bool { return good(s) && (follows(s) || first.Follows == 0) }
	if best(first) {
		return first
	}
	ctx, cancel := context.WithTimeout(ctx, m.peers.within(answerTimeout))
	defer cancel()
	for {
		v := m.survey(ctx, best)
		if s, ok := v.find(best); ok {
			return s
		}
		if _, soon := v.find(follows); soon && pause(ctx, pollEvery/4) {
			continue
		}
		if s, ok := v.find(good); ok {
			return s
		}
		return first
	}
}
