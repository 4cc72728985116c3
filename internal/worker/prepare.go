package worker

import (
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// PreparationTimeout is well over the store's wait between a Prepare and its claim.
const PreparationTimeout = 5 * time.Second

// preparation is a room that is loaded ahead of its claim, and when that began.
type preparation struct {
	*owner.Preparation
	at time.Duration
}

// prepare starts to load a room that may be about to come here.
func (w *Worker) prepare(shard int, m *clusterpb.Prepare) {
	name, claim, p := m.Log.GetRoom(), m.Log.GetClaim(), owner.NewPreparation(m, w.Keys)
	w.mu.Lock()
	w.preparations[name] = preparation{p, w.Now()}
	w.mu.Unlock()
	if actor.Signal(w.takeovers); !m.Standby {
		w.Handoffs.Open(claim.GetOwner())
	}
	w.Background(func() {
		// What is wrong with a log is for its owner to report.
		if position, err := p.Load(); err == nil && !m.Standby {
			answer := &clusterpb.Prepared{Room: name, Epoch: claim.GetEpoch(), Position: position}
			w.Store.Send(shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Prepared{Prepared: answer}})
		}
	})
}

// takePreparation returns the preparation that an Assign continues, or nil.
func (w *Worker) takePreparation(assign *clusterpb.Assign) *owner.Preparation {
	p, found := w.preparations[assign.Log.Room]
	delete(w.preparations, assign.Log.Room)
	if !found || !p.ContinuedBy(assign) {
		return nil
	}
	return p.Preparation
}

// DropPreparations forgets the rooms that were loaded ahead of their claims, and counts them. That is always safe, and only costs time.
func (w *Worker) DropPreparations() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	count := len(w.preparations)
	clear(w.preparations)
	return count
}
