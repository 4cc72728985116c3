package lead

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// standbyNews is a room whose owner and standbys must be told of each other, once the round has committed.
type standbyNews struct {
	room string
	// former are the standbys that it had until then, with 0 for none.
	former [2]uint64
}

// commitStandbys adds the placer's new choices to the batch.
func (t *Term) commitStandbys() {
	for _, s := range t.Placer.NewStandbys(func(room string) bool { return t.preparing[room] != nil }) {
		named := roomlog.Standbys{Standby: s.First}
		if s.First != nil {
			named.StandbyDetails = &logpb.StandbyDetails{Second: s.Second, ChangedUs: t.pendingBatch.Header.Time, FirstIsNew: s.FirstIsNew}
		}
		if former := t.pendingBatch.Standbys(s.Room).IDs(); former != named.IDs() {
			t.round.standbys = append(t.round.standbys, standbyNews{s.Room, former})
			t.pendingBatch.SetStandbys(s.Room, named)
		}
	}
}

// alertStandby has a room's standbys told of the claim or deletion that the round is about to make.
func (t *Term) alertStandby(room string) {
	if standbys := t.pendingBatch.Standbys(room); standbys.Standby != nil {
		t.round.standbys = append(t.round.standbys, standbyNews{room, standbys.IDs()})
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
		for _, id := range []uint64{n.former[0], n.former[1], now.GetOwner().GetId(), now.GetStandby().GetId(), now.GetSecond().GetId()} {
			rooms[id] = append(rooms[id], n.room)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(rooms)) {
		if w := t.workers[id]; w != nil {
			slices.Sort(rooms[id])
			t.sendStandbys(w, slices.Compact(rooms[id]), t.standbyOf, false)
		}
	}
}

// syncStandbys answers a worker's Sync.
func (t *Term) syncStandbys(worker *Peer) {
	owned := slices.DeleteFunc(t.table.RoomsOf(worker.worker()), func(name string) bool { return t.table.Room(name).Standby == nil })
	rooms := slices.Concat(owned, t.table.StandbyRoomsOf(worker.worker()), t.table.SecondRoomsOf(worker.worker()))
	t.sendStandbys(worker, rooms, func(name string) *clusterpb.Standby { return partFor(worker.worker(), t.standbyOf(name)) }, true)
}

// partFor leaves out what a worker has no use for, since a new leader repeats every room to three workers.
func partFor(worker uint64, m *clusterpb.Standby) *clusterpb.Standby {
	itself := func(w *logpb.Worker) *logpb.Worker { return &logpb.Worker{Id: worker, Name: w.GetName()} }
	switch worker {
	case m.Owner.GetId():
		m.Owner = itself(m.Owner)
		if m.Second != nil {
			m.Second = &logpb.Worker{Id: m.Second.GetId(), MediaAddresses: m.Second.GetMediaAddresses()}
		}
	case m.Standby.GetId():
		m.Standby, m.Second = itself(m.Standby), nil
	default:
		m.Owner, m.Standby, m.Second = nil, nil, &logpb.Worker{Id: worker}
	}
	return m
}

func (t *Term) sendStandbys(to sender, rooms []string, describe func(room string) *clusterpb.Standby, complete bool) {
	m := &clusterpb.Standbys{Complete: complete}
	for _, name := range rooms {
		m.Rooms = append(m.Rooms, describe(name))
	}
	to.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Standbys{Standbys: m}})
}

func (t *Term) standbyOf(name string) *clusterpb.Standby {
	m := &clusterpb.Standby{Room: name}
	if room := t.table.Room(name); room != nil {
		m.Epoch, m.Owner, m.Standby = room.Claim.GetEpoch(), room.Claim.GetOwner(), room.Standby
		m.Second, m.Crashed = room.StandbyDetails.GetSecond(), room.Claim.GetCause() == logpb.Claim_CAUSE_FAILED
		if owner := t.workers[m.Owner.GetId()]; owner != nil && len(owner.links) > 0 && m.Standby != nil {
			m.Owner = proto.CloneOf(m.Owner)
			m.Owner.MediaAddresses = owner.links[0].Hello.GetMediaAddresses()
		}
	}
	return m
}
