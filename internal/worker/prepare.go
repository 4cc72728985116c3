package worker

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// PreparationTimeout is well over the store's wait between a Prepare and its claim.
// It does not run while the worker is the room's standby.
const PreparationTimeout = 5 * time.Second

// preparation is a room that is loaded ahead of its claim, and when the store last had a use for it.
type preparation struct {
	*owner.Preparation
	at time.Duration
}

// prepare starts to load a room that may come here, or the newest records of one.
func (w *Worker) prepare(shard int, m *clusterpb.Prepare) {
	name, claim := m.Log.GetRoom(), m.Log.GetClaim()
	p, answer := w.addToPreparation(m)
	if p == nil {
		w.Store.Send(shard, reload(name, claim.GetEpoch()))
		return
	}
	drain := !m.Standby && !m.Routine
	if drain {
		w.Handoffs.Open(claim.GetOwner())
	}
	w.Background(func() {
		// What is wrong with a log is for its owner to report.
		if p.Load() == nil && drain {
			w.Store.Send(shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Prepared{Prepared: answer}})
		}
	})
}

// addToPreparation returns nil if the message continues a preparation that the worker does not have.
func (w *Worker) addToPreparation(m *clusterpb.Prepare) (*owner.Preparation, *clusterpb.Prepared) {
	w.mu.Lock()
	defer w.mu.Unlock()
	name := m.Log.GetRoom()
	p := w.preparations[name].Preparation
	if m.Prepared == 0 {
		p = owner.NewPreparation(m, w.Keys)
	} else if p == nil || !p.Extend(m) {
		return nil, nil
	}
	w.preparations[name] = preparation{p, w.Now()}
	return p, prepared(name, p)
}

func prepared(room string, p *owner.Preparation) *clusterpb.Prepared {
	epoch, position := p.Position()
	return &clusterpb.Prepared{Room: room, Epoch: epoch, Position: position}
}

func reload(room string, epoch uint64) *clusterpb.ToStore {
	return &clusterpb.ToStore{Kind: &clusterpb.ToStore_Reload{Reload: &clusterpb.Reload{Room: room, Epoch: epoch}}}
}

// preparedIn lists the rooms of a shard that the worker has loaded as their standby, so that a new leader need not send them again.
func (w *Worker) preparedIn(shard int) (all []*clusterpb.Prepared) {
	for _, name := range slices.Sorted(maps.Keys(w.preparations)) {
		if w.standsBy(name) && w.standbys[name].shard == shard {
			all = append(all, prepared(name, w.preparations[name].Preparation))
		}
	}
	return all
}

// recallCopy answers the recall of a room that the worker does not run, with the copy that it has as the standby.
func (w *Worker) recallCopy(shard int, room string) {
	w.mu.Lock()
	p, found := w.preparations[room]
	w.mu.Unlock()
	if !found {
		w.Store.Send(shard, owner.NoRemains(room))
		return
	}
	w.Background(func() { w.Store.Send(shard, p.Remains(room)) })
}

func (w *Worker) expirePreparations(now time.Duration) {
	maps.DeleteFunc(w.preparations, func(name string, p preparation) bool {
		return now-p.at > PreparationTimeout && !w.standsBy(name) //mutant:keep-copy
	})
	roomsPrepared.Set(float64(len(w.preparations)))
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
