package member

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternwork/lantern/internal/store/logfile"
	"github.com/lanternwork/lantern/internal/store/replication"
)

const scrubTimeout = 2 * time.Minute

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

// scrub verifies a running node's files, for a peer that has reason to ask.
func (m *Member) scrub(r *run) error {
	m.scrubbing.Lock()
	defer m.scrubbing.Unlock()
	if m.status().Damaged {
		return errMustHeal
	}
	err := errors.Join(m.checkFiles(r), verify(r.Status()))
	if errors.Is(err, logfile.ErrDamaged) {
		m.ReportDamage(err)
	}
	m.measureDisk(r)
	return err
}

// checkFiles sees that a run's log and its stamp are there, and keeps the stamp's holders up to date.
func (m *Member) checkFiles(r *run) error {
	r.copying.Lock()
	defer r.copying.Unlock()
	at := r.Status()
	if err := at.File.CheckPresent(); err != nil {
		if errors.Is(err, logfile.ErrDeleted) {
			r.deleted.Store(true)
		}
		return err
	}
	return m.data.reviseHolding(at.Checkpoint, m.names)
}

func verify(at replication.Status) error {
	entries, err := at.File.Read(at.Trimmed+1, at.Applied)
	if err != nil {
		return err
	}
	return entries.Each(func(entry *raftpb.Entry) error {
		_, err := logfile.Unseal(entry)
		return err
	})
}

// tendDisk measures the disk, sees to a spare segment, and checks the files, until ctx ends.
// The log's contents need no check: they turn over in two minutes, and whatever reads them verifies them.
func (m *Member) tendDisk(ctx context.Context, r *run) {
	for ; ctx.Err() == nil; pause(ctx, time.Second) {
		m.measureDisk(r)
		asideMetric(float64(m.data.countAside()))
		if m.data.checkSpace(0) == nil {
			r.Status().File.EnsureSpare()
		}
		if err := m.data.tendBallast(m.status().LogSize); err != nil {
			m.log.Warn("cannot set space aside for a restart on a full disk", "error", err)
		}
		if err := m.checkFiles(r); errors.Is(err, logfile.ErrDamaged) {
			m.ReportDamage(err)
		}
	}
}

// mayLeave reports whether a node that must join again can leave now, without costing the store its quorum.
func (m *Member) mayLeave(ctx context.Context) bool {
	m.HandOver(ctx) // A leader that cannot load the rooms serves nobody.
	v := m.survey(ctx, nil)
	self, staying := v[m.cfg.Name], 0
	for _, s := range v {
		// Damaged nodes leave in the order of their names.
		if s.ID != self.ID && s.canVote(self.Cluster, self.Members) && s.Follows != 0 && (!s.Damaged || self.Damaged && s.Name > self.Name) {
			staying++
		}
	}
	return staying >= majority(self.Members.Voters())
}
