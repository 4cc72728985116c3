package member

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lanternwork/lantern/internal/store/logfile"
)

// A node that cannot write, lacks a peer's new address, or has yet to get its vote on a new disk, may still have the most
// complete log. It then lends that to the best of the others, which leads in its place.

var errWritable = errors.New("this node may be able to write again")

// judgeDisk returns a test of whether the node could lead, for one attempt to join.
func (m *Member) judgeDisk() (mayWrite func() bool) {
	var doubtedUntil time.Time
	if m.failedToLead {
		doubtedUntil, m.failedToLead = time.Now().Add(explainEvery), false
	}
	if err := m.data.checkSpace(0); isDiskFull(err) {
		m.log.Error("the disk is full, so this node cannot lead", "cause", err)
	}
	return func() bool { return time.Now().After(doubtedUntil) && m.data.checkSpace(0) == nil }
}

// borrow makes this node's log the same as the source's. A new copy is stamped with the
// verdict's era, or after a crash it would pass for one more disk that was never lost.
func (m *Member) borrow(ctx context.Context, self status, result verdict, own stored) (stored, error) {
	source := result.source
	c := &copier{Member: m, id: self.ID, own: &own, source: source.Name, lender: source.ID, era: result.storeEra.Era, lent: source.Disk.holding, vote: logfile.Vote{Term: own.Vote}}
	if source.Disk.storeEra == own.storeEra {
		c.log = own.log
	}
	err := c.fetch(ctx)
	if err == nil && c.log.Terms().End() != (logfile.Position{Term: source.Disk.Term, Index: source.Disk.Index}) {
		err = errors.New("the copy does not end where that log does")
	}
	if err != nil {
		if c.log != nil {
			c.log.Close()
		}
		return stored{}, fmt.Errorf("copying from %s, which cannot lead: %w", source.Name, err)
	}
	return stored{log: c.log, past: c.origin.Past}, nil
}
