package lead

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/store/bulk"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// An answer that may be large is fixed by the round, which takes only references
// to what never changes. The bulk queue encodes and sends it later.

const (
	roomListTopic = "rooms"
	// roomTopic, with a name added, is a room's.
	roomTopic = "room "
	// roomStatusSize is about what a RoomStatus takes on the wire.
	roomStatusSize = 100
)

// read answers a Read.
func (t *Term) read(r *round, c call, reply *clusterpb.Reply) {
	read := c.request.GetRead()
	room := t.table.Room(read.GetRoom())
	reply.Saved = t.saved(read.GetRoom())
	if room == nil {
		reply.Failure = clusterpb.Reply_FAILURE_NOT_FOUND
		c.from.reply(reply)
		return
	}
	if t.refuseBusy(r, c, roomTopic+room.Name) {
		return
	}
	from := read.GetFrom()
	if read.GetWithoutHistory() {
		from = max(from, room.SnapshotPosition()+1)
	}
	excerpt := room.Excerpt(from, read.GetWithSnapshot())
	reply.End = room.End
	t.replyInBulk(c, reply, roomTopic+room.Name, excerpt.Size(), func() { reply.Log = excerpt.Log() })
}

// describe returns what is known of the shard as a whole.
func (t *Term) describe() *clusterpb.Shard {
	shard, header := t.cfg.Describe(), t.table.Header()
	shard.Era, shard.Version = header.Era, header.Version()
	shard.List, shard.Seal, shard.Floor = header.List(), header.Seal, header.Floor
	shard.Older = t.olderServers(shard)
	shard.OfferedList = t.offeredList()
	return shard
}

// inspect answers an Inspect.
func (t *Term) inspect(r *round, c call, reply *clusterpb.Reply, rooms func() []*clusterpb.RoomStatus) {
	if name := c.request.GetInspect().GetOlderRecorder(); name != "" {
		t.noteRecorder(name, c.request.GetInspect().GetUpgraded()) // Its gateway waits for no answer.
		return
	}
	if c.request.GetInspect().GetVacancies() {
		if searches := c.request.GetInspect().GetAgentSearches(); len(searches) > 0 {
			reply.Shard = &clusterpb.Shard{AgentVacancies: t.agents.take(t.now, searches)}
		} else {
			reply.Shard = &clusterpb.Shard{Vacancies: t.vacancies.take(t.now, "")}
		}
		c.from.reply(reply)
		return
	}
	if from := c.request.GetInspect().SavedFrom; from != nil { //nolint:protogetter // The getter cannot tell 0 from unset.
		if !t.refuseBusy(r, c, roomListTopic) {
			reply.Shard = new(clusterpb.Shard)
			t.replyInBulk(c, reply, roomListTopic, t.listSaved(reply.GetShard(), *from), func() {})
		}
		return
	}
	shard := t.describe()
	shard.Workers = t.workerStatus()
	shard.Linked, shard.Cordons = t.linked(), t.Placer.Cordons()
	if !c.request.GetInspect().GetWithRooms() {
		reply.Shard = shard
		c.from.reply(reply)
		return
	}
	if t.refuseBusy(r, c, roomListTopic) {
		return
	}
	listed := rooms()
	if c.request.GetInspect().GetWithEnded() {
		listed = t.roomStatus(true)
	}
	t.replyInBulk(c, reply, roomListTopic, len(listed)*roomStatusSize, func() {
		reply.Shard, shard.Rooms = shard, slices.Clone(listed)
		slices.SortFunc(shard.Rooms, func(a, b *clusterpb.RoomStatus) int { return cmp.Compare(a.GetRoom(), b.GetRoom()) })
	})
}

// workerStatus counts the rooms that each worker runs now, whatever moves the
// placer has planned, and leaves out those whose meetings have ended.
func (t *Term) workerStatus() []*clusterpb.WorkerStatus {
	ended := map[uint64]int{}
	for room := range t.table.Rooms() {
		if room.Ended {
			ended[room.Claim.GetOwner().GetId()]++
		}
	}
	status := t.Placer.Status()
	for _, w := range status {
		id := w.GetHello().GetWorker().GetId()
		w.Rooms = uint32(t.table.RoomCount(id) - ended[id])
	}
	return status
}

// linked names the live workers and gateways that have sent a Sync, those of other cells included.
func (t *Term) linked() (names []string) {
	for id, w := range t.workers {
		if t.Placer.Hears(id) {
			names = append(names, "worker "+w.links[0].Hello.GetWorker().GetName())
		}
	}
	for _, gateway := range slices.Concat(t.directory.gateways, t.directory.absent) {
		if t.hears(gateway) {
			names = append(names, "gateway "+gateway.Hello.GetGateway())
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (t *Term) roomStatus(withEnded bool) []*clusterpb.RoomStatus {
	status := make([]*clusterpb.RoomStatus, 0, t.table.Len())
	for room := range t.table.Rooms() {
		if withEnded || !room.Ended {
			status = append(status, &clusterpb.RoomStatus{
				Room: room.Name, Claim: room.Claim, Position: room.End,
				Participants: room.Participants, Quarantined: t.placed(room.Name) && t.Placer.Quarantined(room.Name),
			})
		}
	}
	return status
}

// refuseBusy answers a call that would wait too long, and reports whether it did.
func (t *Term) refuseBusy(r *round, c call, topic string) bool {
	if !t.Bulk.Busy(topic) {
		return false
	}
	r.ReadsRefused++
	c.from.reply(&clusterpb.Reply{Call: c.request.GetCall(), Failure: clusterpb.Reply_FAILURE_BUSY})
	return true
}

// replyInBulk queues a reply, which fill completes when its turn comes.
func (t *Term) replyInBulk(c call, reply *clusterpb.Reply, topic string, size int, fill func()) {
	parts := &replyParts{reply: reply, fill: fill}
	t.Bulk.Add(bulk.Transfer{To: c.from.Link, Call: reply.GetCall(), Topic: topic, Size: size, Next: parts.next})
}

// replyParts cuts a reply up, unless it is small.
type replyParts struct {
	reply *clusterpb.Reply
	fill  func()

	encoded []byte
	sent    int
}

func (p *replyParts) next() (_ proto.Message, last bool) {
	if p.encoded == nil {
		p.fill()
		if proto.Size(p.reply) <= bulk.PartSize {
			return &clusterpb.FromStore{Kind: &clusterpb.FromStore_Reply{Reply: p.reply}}, true
		}
		p.encoded = mustMarshal(p.reply)
	}
	part := &clusterpb.ReplyPart{Call: p.reply.GetCall(), Offset: uint32(p.sent), Size: uint32(len(p.encoded))}
	part.Data = p.encoded[p.sent:min(p.sent+bulk.PartSize, len(p.encoded))]
	p.sent += len(part.Data)
	return &clusterpb.FromStore{Kind: &clusterpb.FromStore_ReplyPart{ReplyPart: part}}, p.sent == len(p.encoded)
}
