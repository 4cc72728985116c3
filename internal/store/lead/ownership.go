package lead

import (
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// announce tells everyone of the round's claims. Peers that have not sent their
// Sync yet learn of them from its answer.
func (t *Term) announce(clock int64) {
	r := &t.sealed
	t.directory.publish(r.Listed, r.Unlisted)
	for i, move := range r.Moves {
		claim := r.Claims[i]
		if previous := t.workers[claim.GetPrevious().GetId()]; previous != nil {
			t.sendRevoke(revoke{previous, move.Room, claim.GetEpoch() - 1})
		}
		if owner := t.workers[claim.GetOwner().GetId()]; owner != nil {
			t.assign(owner, t.table.Room(move.Room), clock)
		}
	}
}

func (t *Term) syncWorker(worker *Peer, sync *clusterpb.Sync, clock int64) {
	id := worker.worker()
	t.workers[id] = worker
	held := map[string]bool{}
	for _, h := range sync.GetHoldings() {
		room := t.table.Room(h.GetRoom())
		if room != nil && room.Claim.GetEpoch() == h.GetEpoch() && room.Claim.GetOwner().GetId() == id {
			held[h.GetRoom()] = true
			t.noteEnded(h.GetRoom(), h.GetEnded())
		} else {
			t.sendRevoke(revoke{worker, h.GetRoom(), h.GetEpoch()})
		}
	}
	for _, name := range t.Placer.RoomsOf(id) {
		if !held[name] {
			t.assign(worker, t.table.Room(name), clock)
		}
	}
	for id, other := range t.workers {
		if other.gone() {
			delete(t.workers, id)
		}
	}
}

func (t *Term) assign(to *Peer, room *roomlog.Room, clock int64) {
	if room.Version > to.Hello.GetVersion() {
		// A new era has raised the room's version past its owner's.
		t.Placer.Release(t.now, room.Name, false)
		return
	}
	m := &clusterpb.Assign{Log: room.Log(0, true), TimeUs: clock}
	if room.Version == 0 {
		m.Version = t.Placer.CommonVersion()
	}
	to.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Assign{Assign: m}})
}

func (p *Peer) gone() bool {
	select {
	case <-p.Done():
		return true
	default:
		return false
	}
}
