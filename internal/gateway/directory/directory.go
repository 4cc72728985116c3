// Package directory is a gateway's copy of who owns each of a shard's rooms. It
// follows the store by revision, so a change of leader costs only the changes that
// were missed. It is pure: it has no clock, link or lock of its own.
package directory

import (
	"maps"
	"slices"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Owner is the holder of a room's newest claim. Its zero value stands for a room that is not listed.
type Owner struct{ Epoch, Worker uint64 }

// Shard is the directory of one shard.
type Shard struct {
	era      uint32
	lineage  uint64
	revision uint64
	rooms    map[string]Owner
	workers  map[uint64]bool

	// complete is set once there has been a whole list of rooms.
	complete bool
	// asking is set from a Sync to its answer. What comes between belongs to an earlier stream.
	asking bool
	// copying is the copy that is under way, or nil.
	copying *copying
}

// copying is a copy of the list of rooms that comes in pages, while changes go on.
type copying struct {
	revision uint64
	// current has the rooms that a page or a later change has named. A page must not
	// undo such a change, and the rooms that neither has named are gone.
	current map[string]bool
}

// Update is what a message changed.
type Update struct {
	// Listed and Unlisted have the workers that the shard has begun and ceased to count on.
	Listed   []*logpb.Worker
	Unlisted []uint64
	// Rooms has the claims and deletions, in order.
	Rooms []*clusterpb.Ownership
	// Replaced says that a new list is whole, and rooms may have left it unannounced.
	Replaced bool
	// Gap says that changes were missed. Send another Sync.
	Gap bool
}

// New returns a directory that knows nothing.
func New() *Shard { return &Shard{rooms: map[string]Owner{}, workers: map[uint64]bool{}} }

// Owner looks up a room. The answer may be out of date, but was once true.
func (s *Shard) Owner(name string) Owner { return s.rooms[name] }

// Era returns the era of the list, or 0 before the first answer.
func (s *Shard) Era() uint32 { return s.era }

// Complete reports whether there has been a whole list.
func (s *Shard) Complete() bool { return s.complete }

// Sync returns the request to send to each new leader, and after a gap.
func (s *Shard) Sync() *clusterpb.ToStore {
	s.asking = true
	if s.copying != nil {
		s.copying, s.revision = nil, 0
	}
	cursor := &clusterpb.DirectoryCursor{Era: s.era, Lineage: s.lineage, Revision: s.revision, Workers: slices.Sorted(maps.Keys(s.workers))}
	return &clusterpb.ToStore{Kind: &clusterpb.ToStore_Sync{Sync: &clusterpb.Sync{Directory: cursor}}}
}

// Apply takes the next message from the shard's leader.
func (s *Shard) Apply(m *clusterpb.Directory) (u Update) {
	follows := m.GetAfter() == s.revision && m.GetEra() == s.era
	switch {
	case m.GetCopyFollows():
		s.beginCopy(m)
		u = s.change(m)
	case m.GetPage():
		u = s.page(m)
	case m.GetAnswer() && follows:
		s.asking = false
		u = s.change(m)
	case m.GetAnswer(): // Two Syncs crossed. The rooms come by the other's answer.
		u = s.list(m)
	case s.asking:
	case follows:
		u = s.change(m)
	default:
		u.Gap = true
	}
	return u
}

// beginCopy keeps the old list in use meanwhile, unless it is of another era.
func (s *Shard) beginCopy(m *clusterpb.Directory) {
	if m.GetEra() != s.era {
		clear(s.rooms)
	}
	s.era, s.lineage, s.asking = m.GetEra(), m.GetLineage(), false
	s.copying = &copying{revision: m.GetRevision(), current: map[string]bool{}}
}

func (s *Shard) page(m *clusterpb.Directory) (u Update) {
	if s.copying == nil || s.copying.revision != m.GetRevision() {
		return u
	}
	for _, entry := range m.GetRooms() {
		if !s.copying.current[entry.GetRoom()] {
			s.set(entry)
			u.Rooms = append(u.Rooms, entry)
		}
	}
	if m.GetLastPage() {
		maps.DeleteFunc(s.rooms, func(name string, _ Owner) bool { return !s.copying.current[name] })
		s.copying, s.complete, u.Replaced = nil, true, true
	}
	return u
}

// change applies a message's rooms and workers.
func (s *Shard) change(m *clusterpb.Directory) Update {
	s.revision = m.GetRevision()
	for _, entry := range m.GetRooms() {
		s.set(entry)
	}
	u := s.list(m)
	u.Rooms = m.GetRooms()
	return u
}

// list adds a message's workers, and drops those that it says are gone.
func (s *Shard) list(m *clusterpb.Directory) Update {
	for _, id := range m.GetWorkersGone() {
		delete(s.workers, id)
	}
	for _, worker := range m.GetWorkers() {
		s.workers[worker.GetId()] = true
	}
	unlisted := slices.DeleteFunc(slices.Clone(m.GetWorkersGone()), func(id uint64) bool { return s.workers[id] })
	return Update{Listed: m.GetWorkers(), Unlisted: unlisted}
}

func (s *Shard) set(entry *clusterpb.Ownership) {
	if entry.GetWorker() == 0 {
		delete(s.rooms, entry.GetRoom())
	} else {
		s.rooms[entry.GetRoom()] = Owner{entry.GetEpoch(), entry.GetWorker()}
	}
	if s.copying != nil {
		s.copying.current[entry.GetRoom()] = true
	}
}

// Workers returns the ids of the workers that the shard counts on.
func (s *Shard) Workers() []uint64 { return slices.Collect(maps.Keys(s.workers)) }
