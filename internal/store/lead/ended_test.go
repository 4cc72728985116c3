package lead

import (
	"testing"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

func (s *service) announceRoom(from *Peer, name string, size uint32) {
	s.term.Handle(from, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: &clusterpb.Locate{Room: name, Create: true, ExpectedSize: size}}})
}

// withAllHands returns a service whose only worker has all its seats announced for room r.
func withAllHands(t *testing.T) (s *service, w, g *Peer) {
	s = newService(t)
	w, g = s.worker(), s.gateway("g")
	s.announceRoom(g, "r", 100)
	s.commit("g: reply w1/1")
	s.announceRoom(g, "other", 2)
	s.commit("g: FAILURE_FULL")
	return s, w, g
}

func (s *service) startMeeting(from *Peer) {
	s.Helper()
	s.append(from, 1, 2, []byte("start"))
	s.commit("w1: ack r@2")
}

func (s *service) endMeeting(from *Peer, position uint64, entries ...[]byte) {
	m := &clusterpb.Append{Room: "r", Epoch: 1, Position: position, Entries: entries, Ended: true}
	s.term.Handle(from, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Append{Append: m}})
}

func (s *service) expectListed(want int) {
	s.Helper()
	if rooms, counted := s.term.roomStatus(false), s.term.workerStatus()[0].GetRooms(); len(rooms) != want || int(counted) != want {
		s.Fatalf("the worker has %d rooms, and these are listed: %v", counted, rooms)
	}
}

func TestAnEndedMeetingHasNoSeatsAndIsNotListedByAnyLeader(t *testing.T) {
	for name, end := range map[string]func(s *service, w *Peer){
		"with its last entry": func(s *service, w *Peer) {
			s.endMeeting(w, 2, []byte("end"))
			s.commit("w1: ack r@2")
		},
		"as it is loaded": func(s *service, w *Peer) {
			s.endMeeting(w, 2)
			s.commit("w1: ack r@1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, w, g := withAllHands(t)
			end(s, w)
			s.elect()
			s.commit()
			s.expectListed(0)
			s.announceRoom(g, "other", 100)
			s.commit("g: reply w1/1")
		})
	}
}

func TestTheNextMeetingHasOnlyItsOwnAnnouncement(t *testing.T) {
	for _, announced := range []uint32{0, 40} {
		s, w, g := withAllHands(t)
		s.startMeeting(w)
		s.endMeeting(w, 3, []byte("end"))
		s.announceRoom(g, "r", announced)
		s.commit("w1: ack r@3", "g: reply w1/1")
		s.endMeeting(w, 4) // Its next owner says so again.
		s.sync(w, &clusterpb.Holding{Room: "r", Epoch: 1, Ended: true})
		s.append(w, 1, 4, []byte("start"))
		s.commit("w1: ack r@3 r@4", "w1: all standbys", "w1: synced")
		s.expectListed(1)
		if s.table.Room("r").Expected != announced {
			t.Errorf("%d are expected, and %d were announced", s.table.Room("r").Expected, announced)
		}
	}
}

// The next meeting has nobody in it yet, as when the admin API has made it.
func TestLateWordOfAnEndDoesNotHideTheNextMeeting(t *testing.T) {
	for name, late := range map[string]func(s *service, w *Peer){
		"from the owner's start": func(s *service, w *Peer) {
			s.endMeeting(w, 3)
			s.commit("w1: ack r@2")
		},
		"with the last entry": func(s *service, w *Peer) {
			s.endMeeting(w, 2, []byte("end"))
			s.commit("w1: ack r@2")
		},
		"in a Sync": func(s *service, w *Peer) {
			s.sync(w, &clusterpb.Holding{Room: "r", Epoch: 1, Ended: true})
			s.commit("w1: all standbys", "w1: synced")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, w, _ := withAllHands(t)
			s.endMeeting(w, 2, []byte("end"))
			s.append(w, 1, 3, []byte("start"))
			s.commit("w1: ack r@2 r@3")
			late(s, w)
			s.expectListed(1)
		})
	}
}
