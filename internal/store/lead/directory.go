package lead

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/store/bulk"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// News that nobody waits for may wait waitPerGateway for each gateway, to share a packet.
	// In a rush of new rooms, every commit would otherwise be a packet to every gateway.
	waitPerGateway, maxNewsWait = 500 * time.Microsecond, 100 * time.Millisecond

	directoryTopic = "directory"
	// copyCall names a copy in the bulk queue. Real calls count from 1.
	copyCall = 0
	// entryOverhead is about what an Ownership takes on the wire, beside its name.
	entryOverhead = 24
)

// directory tells gateways who owns what. A gateway is sent only what it lacks,
// so the cost of a new term does not follow the number of rooms.
type directory struct {
	table *roomlog.Table
	bulk  *bulk.Queue
	// lineage is the store's.
	lineage uint64
	// gateways have asked for the directory in this term. Those that are absent have asked to be spared it.
	gateways, absent []*Peer
	// revision and workers are what they have been told.
	revision uint64
	workers  map[uint64]*logpb.Worker
	// provisional means that the placer has yet to list the workers.
	provisional bool
	// listing is every room at that revision, or nil until a copy needs it. It never changes.
	listing []roomlog.Change
}

// newDirectory starts with the owners of the table's rooms, so that a gateway that
// comes before the placer's first word keeps its list.
func newDirectory(table *roomlog.Table, queue *bulk.Queue, lineage uint64) directory {
	d := directory{table: table, bulk: queue, lineage: lineage, revision: table.Revision(), workers: map[uint64]*logpb.Worker{}, provisional: true}
	for id := range table.Owners() {
		d.workers[id] = table.Owner(id)
	}
	return d
}

// relist takes the placer's changes to the list of workers, and returns those that are news.
func (d *directory) relist(listed []*logpb.Worker, unlisted []uint64) (added []*logpb.Worker, gone []uint64) {
	gone = unlisted
	if d.provisional {
		d.provisional = false
		gone = slices.DeleteFunc(slices.Sorted(maps.Keys(d.workers)), func(id uint64) bool {
			return slices.ContainsFunc(listed, func(worker *logpb.Worker) bool { return worker.GetId() == id })
		})
	}
	for _, id := range gone {
		delete(d.workers, id)
	}
	for _, worker := range listed {
		if d.workers[worker.GetId()] == nil {
			d.workers[worker.GetId()], added = worker, append(added, worker)
		}
	}
	return added, gone
}

// publish sends the changes of the batch that the table has just applied.
func (d *directory) publish(listed []*logpb.Worker, unlisted []uint64, moved bool) {
	changes, _ := d.table.ChangesAfter(d.revision)
	listed, unlisted = d.relist(listed, unlisted)
	if len(changes)+len(listed)+len(unlisted) == 0 {
		return
	}
	update := &clusterpb.Directory{Era: d.table.Header().Era, After: d.revision, Revision: d.table.Revision(), Workers: listed, WorkersGone: unlisted}
	if len(changes) > 0 {
		update.Rooms, d.revision, d.listing = d.stillTrue(changes), update.GetRevision(), nil
	}
	m := encodedMessage(mustMarshal(directoryMessage(update)))
	var wait time.Duration
	if !moved && len(listed)+len(unlisted) == 0 { // Whoever wants a new room asks for it, and has a Reply.
		wait = min(waitPerGateway*time.Duration(len(d.gateways)), maxNewsWait)
	}
	for _, gateway := range d.gateways {
		gateway.SendWithin(m, wait)
	}
}

// stillTrue leaves out the claims that later changes have overtaken. Deletions stay, as they end calls.
func (d *directory) stillTrue(changes []roomlog.Change) (rooms []*clusterpb.Ownership) {
	for _, c := range changes {
		if room := d.table.Room(c.Room); c.Worker == 0 || room != nil && room.Claim.GetEpoch() == c.Epoch {
			rooms = append(rooms, ownership(c))
		}
	}
	return rooms
}

// knows reports whether the log has every change since a cursor.
func (d *directory) knows(cursor *clusterpb.DirectoryCursor) bool {
	_, known := d.table.ChangesAfter(cursor.GetRevision())
	sameLineage := cursor.GetLineage() == d.lineage
	return known && sameLineage && cursor.GetRevision() != 0 && cursor.GetEra() == d.table.Header().Era
}

// subscribe answers a gateway's Sync.
func (d *directory) subscribe(gateway *Peer, cursor *clusterpb.DirectoryCursor) {
	if !slices.Contains(d.gateways, gateway) {
		d.gateways = append(d.gateways, gateway)
	}
	answer := &clusterpb.Directory{Answer: true, Era: d.table.Header().Era, Lineage: d.lineage, Revision: d.revision}
	answer.Workers, answer.WorkersGone = d.workersSince(cursor.GetWorkers())
	if d.knows(cursor) {
		changes, _ := d.table.ChangesAfter(cursor.GetRevision())
		answer.After, answer.Rooms = cursor.GetRevision(), d.stillTrue(changes)
		gateway.Send(directoryMessage(answer))
		return
	}
	d.bulk.Cancel(gateway.Link, copyCall) // An earlier copy's last page would end this one.
	answer.CopyFollows = true
	gateway.Send(directoryMessage(answer))
	pages := &directoryPages{era: answer.GetEra(), revision: d.revision, rest: d.list()}
	d.bulk.Add(bulk.Transfer{To: gateway.Link, Call: copyCall, Topic: directoryTopic, Next: pages.next})
}

// workersSince returns what a gateway must add to its list of workers, and drop from it.
func (d *directory) workersSince(known []uint64) (added []*logpb.Worker, gone []uint64) {
	known = slices.Sorted(slices.Values(known))
	for _, id := range slices.Sorted(maps.Keys(d.workers)) {
		if _, found := slices.BinarySearch(known, id); !found {
			added = append(added, d.workers[id])
		}
	}
	return added, slices.DeleteFunc(known, func(id uint64) bool { return d.workers[id] != nil })
}

func (d *directory) list() []roomlog.Change {
	if d.listing == nil {
		d.listing = make([]roomlog.Change, 0, d.table.Len())
		for room := range d.table.Rooms() {
			d.listing = append(d.listing, roomlog.Change{Room: room.Name, Epoch: room.Claim.GetEpoch(), Worker: room.Claim.GetOwner().GetId()})
		}
	}
	return d.listing
}

// unsubscribe ends what a gateway is sent.
func (d *directory) unsubscribe(gateway *Peer) {
	d.bulk.Cancel(gateway.Link, copyCall)
	d.gateways = slices.DeleteFunc(d.gateways, func(other *Peer) bool { return other == gateway })
	d.absent = append(slices.DeleteFunc(d.absent, func(other *Peer) bool { return other == gateway || other.gone() }), gateway)
}

// directoryPages cuts up a copy of the directory.
type directoryPages struct {
	era      uint32
	revision uint64
	rest     []roomlog.Change
}

func (p *directoryPages) next() (_ proto.Message, last bool) {
	page := &clusterpb.Directory{Page: true, Era: p.era, Revision: p.revision}
	for size := 0; len(p.rest) > 0 && size < bulk.PartSize; p.rest = p.rest[1:] {
		page.Rooms = append(page.Rooms, ownership(p.rest[0]))
		size += len(p.rest[0].Room) + entryOverhead
	}
	page.LastPage = len(p.rest) == 0
	return directoryMessage(page), page.GetLastPage()
}

func directoryMessage(d *clusterpb.Directory) *clusterpb.FromStore {
	return &clusterpb.FromStore{Kind: &clusterpb.FromStore_Directory{Directory: d}}
}

func ownership(c roomlog.Change) *clusterpb.Ownership {
	return &clusterpb.Ownership{Room: c.Room, Epoch: c.Epoch, Worker: c.Worker}
}
