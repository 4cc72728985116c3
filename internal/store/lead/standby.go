package lead

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// standbyNews is a room whose owner and standby must be told of each other, once the round has committed.
type standbyNews struct {
	room string
	// former is the standby that it had until then, or 0.
	former uint64
}

// commitStandbys adds the placer's new choices to the batch.
func (t *Term) commitStandbys() {
	for _, s := range t.Placer.NewStandbys(func(room string) bool { return t.preparing[room] != nil }) {
		if former := t.pendingBatch.Standby(s.Room).GetId(); former != s.Worker.GetId() {
			t.round.standbys = append(t.round.standbys, standbyNews{s.Room, former})
			t.pendingBatch.SetStandby(s.Room, s.Worker)
		}
	}
}

// alertStandby has a room's standby told of the claim or deletion that the round is about to make.
func (t *Term) alertStandby(room string) {
	if standby := t.pendingBatch.Standby(room); standby != nil {
		t.round.standbys = append(t.round.standbys, standbyNews{room, standby.GetId()})
	}
}

// tellStandbys sends one message to each worker that the news concerns.
func (t *Term) tellStandbys(news []standbyNews) {
	if len(news) == 0 {
		return
	}
	rooms := map[uint64][]string{}
	for _, n := range news {
		now := t.standbyOf(n.room)
		for _, id := range []uint64{n.former, now.GetOwner().GetId(), now.GetStandby().GetId()} {
			rooms[id] = append(rooms[id], n.room)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(rooms)) {
		if w := t.workers[id]; w != nil {
			slices.Sort(rooms[id])
			t.sendStandbys(w, slices.Compact(rooms[id]), false)
		}
	}
}

// syncStandbys answers a worker's Sync.
func (t *Term) syncStandbys(worker *Peer) {
	owned := slices.DeleteFunc(t.table.RoomsOf(worker.worker()), func(name string) bool { return t.table.Room(name).Standby == nil })
	t.sendStandbys(worker, append(owned, t.table.StandbyRoomsOf(worker.worker())...), true)
}

func (t *Term) sendStandbys(to sender, rooms []string, complete bool) {
	m := &clusterpb.Standbys{Complete: complete}
	for _, name := range rooms {
		m.Rooms = append(m.Rooms, t.standbyOf(name))
	}
	to.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Standbys{Standbys: m}})
}

func (t *Term) standbyOf(name string) *clusterpb.Standby {
	m := &clusterpb.Standby{Room: name}
	if room := t.table.Room(name); room != nil {
		m.Epoch, m.Owner, m.Standby = room.Claim.GetEpoch(), room.Claim.GetOwner(), room.Standby
		if owner := t.workers[m.Owner.GetId()]; owner != nil && len(owner.links) > 0 && m.Standby != nil {
			m.Owner = proto.CloneOf(m.Owner)
			m.Owner.MediaAddresses = owner.links[0].Hello.GetMediaAddresses()
		}
	}
	return m
}
