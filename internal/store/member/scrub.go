package member

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"
)

const (
	// scrubEvery can be long: whatever reads a copy verifies it, so this only keeps
	// damage from lying unnoticed until a second disk fails too.
	scrubEvery   = 10 * time.Minute
	scrubTimeout = 2 * time.Minute
)

var errMustHeal = errors.New("this node's copy is damaged")

// ReportDamage says that this node's copy is not what was written. The node keeps
// its vote, which rests on Raft's log in memory, for as long as the others need it.
// Then Done is closed, and the next Start replaces the copy.
func (m *Member) ReportDamage(err error) {
	m.mu.Lock()
	known := m.self.Damaged
	m.self.Damaged = true
	m.mu.Unlock()
	if !known {
		damageFound.Inc()
		m.log.Error("this node's copy of the store is damaged; it will take a peer's", "err", err)
	}
}

// scrub verifies a running node's files.
func (m *Member) scrub(r *run) error {
	m.scrubbing.Lock()
	defer m.scrubbing.Unlock()
	if m.status().Damaged {
		return errMustHeal
	}
	_, err := m.data.readStamp()
	err = errors.Join(err, r.withDatabase(func(db frozen) error {
		_, err := verify(db.file)
		return err
	}))
	if isDamage(err) {
		m.ReportDamage(err)
	}
	return err
}

func (m *Member) scrubNowAndThen(r *run) {
	for {
		select {
		case <-time.After(scrubEvery/2 + rand.N(scrubEvery)):
			_ = m.scrub(r) // It has reported any damage.
		case <-r.etcd.StoppingNotify():
			return
		}
	}
}

// mayHeal reports whether a damaged node can leave now, without costing the store its quorum.
func (m *Member) mayHeal(ctx context.Context) bool {
	m.HandOver(ctx) // A leader is the source for any follower that falls far behind.
	v := m.survey(ctx, nil)
	self, staying := v[m.cfg.Name], 0
	for _, s := range v {
		// Damaged nodes leave in the order of their names.
		if s.Cluster == self.Cluster && self.Seats.votes(s.ID) && (!s.Damaged || s.Name > self.Name) {
			staying++
		}
	}
	return staying >= majority(self.Seats.voters())
}
