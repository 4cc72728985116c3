package lead

import (
	"cmp"
	"slices"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// call is a request that is answered from the table, after the commit.
type call struct {
	from    *Peer
	request *clusterpb.ToStore
	failure clusterpb.Reply_Failure
}

// decide adds what a call changes to the pending batch.
func (t *Term) decide(c *call) {
	switch kind := c.request.GetKind().(type) {
	case *clusterpb.ToStore_Locate:
		if kind.Locate.GetCreate() && !t.create(c.from, kind.Locate) {
			c.failure = clusterpb.Reply_FAILURE_FULL
			t.round.RoomsFull++
		}
	case *clusterpb.ToStore_Drain:
		if !t.Placer.Drain(kind.Drain.GetWorker(), !kind.Drain.GetUndo()) {
			c.failure = clusterpb.Reply_FAILURE_NOT_FOUND
		}
	}
}

// create makes sure that a room exists, and reports whether it does.
func (t *Term) create(from *Peer, l *clusterpb.Locate) bool {
	name, expected := l.GetRoom(), l.GetExpectedSize()
	traits, exists := t.pendingBatch.Traits(name)
	if !exists {
		owner := t.Placer.Create(name, expected)
		if owner == nil {
			return false
		}
		t.pendingBatch.Header.Shard, t.pendingBatch.Header.Shards = from.Hello.GetShard(), from.Hello.GetShards()
		r := &t.round
		r.Moves = append(r.Moves, placement.Move{Room: name, To: owner, Cause: logpb.Claim_CAUSE_CREATED, Why: "created"})
		r.Claims = append(r.Claims, t.pendingBatch.Claim(name, owner, logpb.Claim_CAUSE_CREATED))
	}
	if expected > traits.Expected {
		traits.Expected = expected
		t.pendingBatch.Expect(name, expected)
		t.Placer.Update(name, traits)
	}
	return true
}

func (t *Term) answer(clock int64) {
	var whole *clusterpb.FromStore
	for _, c := range t.sealed.calls {
		sync := c.request.GetSync()
		switch {
		case sync == nil:
			c.from.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Reply{Reply: t.reply(c)}})
			continue
		case c.from.gone():
			continue
		case c.from.Hello.GetWorker() != nil:
			t.syncWorker(c.from, sync, clock)
		case c.from.Hello.GetGateway() != "":
			if whole == nil {
				whole = t.wholeDirectory()
			}
			t.syncGateway(c.from, whole)
		}
		c.from.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Synced{Synced: &clusterpb.Synced{}}})
	}
}

func (t *Term) reply(c call) *clusterpb.Reply {
	reply := &clusterpb.Reply{Call: c.request.GetCall(), Failure: c.failure, Era: t.table.Header().Era}
	missing := cmp.Or(c.failure, clusterpb.Reply_FAILURE_NOT_FOUND)
	switch kind := c.request.GetKind().(type) {
	case *clusterpb.ToStore_Locate:
		if room := t.table.Room(kind.Locate.GetRoom()); room != nil {
			reply.Claim, reply.Failure = room.Claim, clusterpb.Reply_FAILURE_UNSPECIFIED
		} else {
			reply.Failure = missing
		}
	case *clusterpb.ToStore_Read:
		if room := t.table.Room(kind.Read.GetRoom()); room != nil {
			reply.Log = room.Log(kind.Read.GetFrom(), kind.Read.GetWithSnapshot())
		} else {
			reply.Failure = missing
		}
	case *clusterpb.ToStore_Inspect:
		reply.Shard = t.inspect(kind.Inspect.GetWithRooms())
	}
	return reply
}

func (t *Term) inspect(withRooms bool) *clusterpb.Shard {
	shard := t.cfg.Describe()
	shard.Era, shard.Workers = t.table.Header().Era, t.Placer.Status()
	if !withRooms {
		return shard
	}
	for room := range t.table.Rooms() {
		shard.Rooms = append(shard.Rooms, &clusterpb.RoomStatus{
			Room: room.Name, Claim: room.Claim, Position: room.End,
			Participants: room.Participants, Quarantined: t.Placer.Quarantined(room.Name),
		})
	}
	slices.SortFunc(shard.GetRooms(), func(a, b *clusterpb.RoomStatus) int { return cmp.Compare(a.GetRoom(), b.GetRoom()) })
	return shard
}
