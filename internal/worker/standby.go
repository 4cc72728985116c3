package worker

import (
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// standby is a shard's word on which worker stands by for a room.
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
	if heir := w.heirOfReadings(s); heir != nil {
		w.Readings.PassOn(s.Room, heir) //mutant:pass-readings-on
	}
	if s.Standby != nil && (s.Standby.Id == w.ID || s.Owner.GetId() == w.ID) {
		w.standbys[s.Room] = standby{s, shard}
	} else {
		delete(w.standbys, s.Room)
	}
	w.Plane.StandBy(s.Room, w.standsBy(s.Room), s.Epoch, s.Owner.GetMediaAddresses())
	w.tellStandby(s)
}

// heirOfReadings returns the worker that takes a room over in this one's place, or stands by in its place, or nil.
func (w *Worker) heirOfReadings(news *clusterpb.Standby) *logpb.Worker {
	heir := news.Standby
	if news.Epoch != w.standbys[news.Room].GetEpoch() {
		heir = news.Owner
	}
	if !w.standsBy(news.Room) || heir.GetId() == w.ID {
		return nil
	}
	return heir
}

// tellStandby passes the news on to the room's owner, if that is here. The news may be nil.
func (w *Worker) tellStandby(s *clusterpb.Standby) {
	if o := w.ownerLocked(s.GetRoom(), s.GetEpoch()); o != nil {
		o.SetStandby(s.GetStandby())
	}
}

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
