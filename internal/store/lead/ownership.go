package lead

import (
	"slices"

	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// announce tells everyone of the round's claims. Peers that have not sent their
// Sync yet learn of them from its answer.
func (t *Term) announce(clock int64) {
	r := &t.sealed
	news := &clusterpb.Directory{Workers: r.Listed, WorkersGone: r.Unlisted, Rooms: r.deleted}
	for _, move := range r.Moves {
		news.Rooms = append(news.Rooms, ownership(t.table.Room(move.Room)))
	}
	if len(news.GetRooms())+len(r.Listed)+len(r.Unlisted) > 0 {
		m := directoryMessage(news)
		for _, gateway := range t.gateways {
			gateway.Send(m)
		}
	}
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

func (t *Term) syncGateway(gateway *Peer, whole *clusterpb.FromStore) {
	if !slices.Contains(t.gateways, gateway) {
		t.gateways = append(t.gateways, gateway)
	}
	gateway.Send(whole)
}

// countGateways counts the gateways that could report a lost worker. One whose
// machine is gone has an open link for a while yet, and must not block a verdict.
func (t *Term) countGateways() int {
	t.gateways = slices.DeleteFunc(t.gateways, (*Peer).gone)
	heard := make(map[string]struct{}, len(t.gateways)) // One that has used a tunnel has two links.
	for _, gateway := range t.gateways {
		if t.now.Sub(gateway.heard) < gatewayQuiet {
			heard[gateway.Hello.GetGateway()] = struct{}{}
		}
	}
	return len(heard)
}

func (t *Term) wholeDirectory() *clusterpb.FromStore {
	whole := &clusterpb.Directory{Whole: true, Era: t.table.Header().Era, Workers: t.Placer.Listed(), Rooms: make([]*clusterpb.Ownership, 0, t.table.Len())}
	for room := range t.table.Rooms() {
		whole.Rooms = append(whole.Rooms, ownership(room))
	}
	return directoryMessage(whole)
}

// directoryMessage encodes a directory once for all gateways.
func directoryMessage(d *clusterpb.Directory) *clusterpb.FromStore {
	return encodedMessage(mustMarshal(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Directory{Directory: d}}))
}

func ownership(room *roomlog.Room) *clusterpb.Ownership {
	return &clusterpb.Ownership{Room: room.Name, Epoch: room.Claim.GetEpoch(), Worker: room.Claim.GetOwner().GetId()}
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
