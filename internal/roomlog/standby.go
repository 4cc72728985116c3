package roomlog

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
)

// A room's standbys are kept beside its log, so that a new leader need not choose again. They take no
// position. Like the claim they are repeated with each snapshot, since earlier batches may then be dropped.

// Standbys are the workers that are likely to own a room next. They are shared, and never modified.
type Standbys struct {
	// Standby is the first, or nil.
	Standby *logpb.Worker
	// StandbyDetails has the second, and is nil unless there is a first.
	StandbyDetails *logpb.StandbyDetails
}

// IDs returns those of the first and the second, with 0 for none.
func (s Standbys) IDs() [2]uint64 {
	return [2]uint64{s.Standby.GetId(), s.StandbyDetails.GetSecond().GetId()}
}

// Standbys returns a room's standbys.
func (d *PendingBatch) Standbys(room string) Standbys { return d.head(room).standbys }

// SetStandbys replaces the standbys of a room that exists.
func (d *PendingBatch) SetStandbys(room string, standbys Standbys) {
	h := d.head(room)
	h.standbys = standbys
	d.putStandbys(room, h)
}

func (d *PendingBatch) putStandbys(room string, h head) {
	d.op(opStandby, room, h)
	d.ops = appendString(d.ops, append(encode(h.standbys.Standby), encode(h.standbys.StandbyDetails)...))
	d.heads[room] = h
}

// StandbyRoomsOf lists by name the rooms that have a worker as their first standby.
func (t *Table) StandbyRoomsOf(worker uint64) []string { return t.standbys.sorted(worker) }

// SecondRoomsOf lists by name the rooms that have a worker as their second standby.
func (t *Table) SecondRoomsOf(worker uint64) []string { return t.seconds.sorted(worker) }

func (t *Table) setStandbys(room *Room, encoded []byte) error {
	t.dropStandbys(room)
	if len(encoded) == 0 {
		return nil
	}
	first, details := &logpb.Worker{}, &logpb.StandbyDetails{}
	ownFields := proto.UnmarshalOptions{DiscardUnknown: true}
	if err := errors.Join(ownFields.Unmarshal(encoded, first), ownFields.Unmarshal(encoded, details)); err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	room.Standbys = Standbys{first, details}
	t.standbys.add(first.GetId(), room.Name)
	if second := details.GetSecond(); second != nil {
		t.seconds.add(second.GetId(), room.Name)
	}
	return nil
}

func (t *Table) dropStandbys(room *Room) {
	t.standbys.remove(room.Standby.GetId(), room.Name)
	t.seconds.remove(room.StandbyDetails.GetSecond().GetId(), room.Name)
	room.Standbys = Standbys{}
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
