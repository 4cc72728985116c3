package roomlog

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
)

// A room's standby is kept beside its log, so that a new leader need not choose again. It takes no
// position. Like the claim it is repeated with each snapshot, since earlier batches may then be dropped.

// FormerStandby is a worker that a room's clients may still have pairs with. It is not stored, but
// follows from the batches that a table has applied. That is enough, since it matters only for some seconds.
type FormerStandby struct {
	Worker uint64
	// Since is the time of the batch that replaced it.
	Since int64
}

// Standby returns a room's standby, or nil.
func (d *PendingBatch) Standby(room string) *logpb.Worker { return d.head(room).standby }

// SetStandby replaces the standby of a room that exists. Nil leaves it with none.
func (d *PendingBatch) SetStandby(room string, standby *logpb.Worker) {
	h := d.head(room)
	h.standby = standby
	d.putStandby(room, h)
}

func (d *PendingBatch) putStandby(room string, h head) {
	d.op(opStandby, room, h)
	d.ops = appendString(d.ops, encode(h.standby))
	d.heads[room] = h
}

// StandbyRoomsOf lists by name the rooms that a worker stands by for.
func (t *Table) StandbyRoomsOf(worker uint64) []string { return t.standbys.sorted(worker) }

func (t *Table) setStandby(room *Room, encoded []byte) error {
	before := room.Standby.GetId()
	t.standbys.remove(before, room.Name)
	room.Standby = nil
	if len(encoded) == 0 {
		return nil
	}
	room.Standby = &logpb.Worker{}
	if err := proto.Unmarshal(encoded, room.Standby); err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	t.standbys.add(room.Standby.GetId(), room.Name)
	if before != 0 && before != room.Standby.GetId() && before != room.owner {
		room.Former = FormerStandby{before, t.header.Time}
	}
	return nil
}

// roomsByWorker has a set of rooms' names for each worker that has any.
type roomsByWorker map[uint64]map[string]struct{}

func (m roomsByWorker) add(worker uint64, room string) {
	if m[worker] == nil {
		m[worker] = map[string]struct{}{}
	}
	m[worker][room] = struct{}{}
}

func (m roomsByWorker) addAll(others roomsByWorker) {
	for worker, rooms := range others {
		for room := range rooms {
			m.add(worker, room)
		}
	}
}

func (m roomsByWorker) remove(worker uint64, room string) {
	delete(m[worker], room)
	if len(m[worker]) == 0 {
		delete(m, worker)
	}
}

func (m roomsByWorker) sorted(worker uint64) []string { return slices.Sorted(maps.Keys(m[worker])) }
