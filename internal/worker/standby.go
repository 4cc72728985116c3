package worker

import (
	"slices"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// standby is a shard's word on which workers stand by for a room.
type standby struct {
	*clusterpb.Standby
	shard int
}

func (w *Worker) takeStandbys(shard int, m *clusterpb.Standbys) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if m.Complete {
		listed := map[string]bool{}
		for _, s := range m.Rooms {
			listed[s.Room] = true
		}
		for name, s := range w.standbys {
			if s.shard == shard && !listed[name] {
				w.takeStandby(shard, &clusterpb.Standby{Room: name, Epoch: s.Epoch})
			}
		}
	}
	for _, s := range m.Rooms {
		w.takeStandby(shard, s)
	}
}

func (w *Worker) takeStandby(shard int, s *clusterpb.Standby) {
	if p, found := w.preparations[s.Room]; found {
		w.preparations[s.Room] = preparation{p.Preparation, w.Now()} // An Assign that builds on it may be yet to come.
	}
	for _, heir := range w.heirsOfReadings(s) {
		w.Readings.PassOn(s.Room, heir) //mutant:pass-readings-on
	}
	keepsPairs := s.Standby.GetId() == w.ID || s.Second.GetId() == w.ID
	if keepsPairs || s.Standby != nil && s.Owner.GetId() == w.ID {
		w.standbys[s.Room] = standby{s, shard}
	} else {
		delete(w.standbys, s.Room)
	}
	if keepsPairs && s.Crashed {
		w.Plane.AnnounceTakeover(s.Room, s.Epoch)
	}
	w.Plane.StandBy(s.Room, keepsPairs, s.Epoch, s.Owner.GetMediaAddresses())
	w.tellStandby(s)
}

// heirsOfReadings returns the worker that takes a room over in this one's place, or those that stand by in its place.
// The second standby gets them too, since it takes over while the first is new.
func (w *Worker) heirsOfReadings(news *clusterpb.Standby) []*logpb.Worker {
	var heirs []*logpb.Worker
	switch {
	case !w.standsBy(news.Room):
	case news.Epoch != w.standbys[news.Room].GetEpoch():
		heirs = append(heirs, news.Owner)
	case news.Standby.GetId() != w.ID:
		heirs = append(heirs, news.Standby, news.Second)
	}
	return slices.DeleteFunc(heirs, func(heir *logpb.Worker) bool { return heir == nil || heir.Id == w.ID })
}

// tellStandby passes the news on to the room's owner, if that is here. The news may be nil.
func (w *Worker) tellStandby(s *clusterpb.Standby) {
	if o := w.ownerLocked(s.GetRoom(), s.GetEpoch()); o != nil {
		o.SetStandbys(s.GetStandby(), s.GetSecond())
	}
}

// standsBy holds only for the first standby, which has a copy of the room.
func (w *Worker) standsBy(room string) bool { return w.standbys[room].GetStandby().GetId() == w.ID }

func (w *Worker) standsByForAny() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for room := range w.standbys {
		if w.standsBy(room) {
			return true
		}
	}
	return false
}

// expectTakeover sizes the heap's reserve for the worker whose failure would bring the most video here.
func (w *Worker) expectTakeover() {
	byOwner, most := map[uint64]int64{}, int64(0)
	for name, p := range w.preparations {
		owner := w.standbys[name].GetOwner().GetId()
		byOwner[owner] += p.VideoBytes()
		most = max(most, byOwner[owner])
	}
	w.takeoverBytes.Store(most)
}
