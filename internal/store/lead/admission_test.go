package lead

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// keeper is a link that keeps what it is sent, and writes no transcript.
type keeper struct {
	recorder
	got []*clusterpb.FromStore
}

func (k *keeper) Send(m proto.Message) { k.got = append(k.got, m.(*clusterpb.FromStore)) }

func (s *service) keep(worker *Peer) *keeper {
	k := &keeper{recorder: worker.Link.(recorder)}
	worker.Link = k
	s.sync(worker)
	return k
}

func (k *keeper) last() *clusterpb.FromStore { return k.got[len(k.got)-1] }

func TestANewRoomsOwnerHearsWhenItWasLastRefused(t *testing.T) {
	refuseThenMake(t, func(*service) {})
}

func TestANewRoomsOwnerHearsWhenAnEarlierLeaderRefusedIt(t *testing.T) {
	refuseThenMake(t, (*service).elect)
}

func refuseThenMake(t *testing.T, meanwhile func(*service)) {
	s := newService(t)
	g := s.gateway("g")
	refused := s.now.UnixMicro()
	s.locate(g, true)
	s.commit("g: FAILURE_FULL")
	meanwhile(s)
	w := s.keep(s.worker())
	s.commit()
	s.locate(g, true)
	s.commit("g: reply w1/1")
	if got := w.last().GetAssign().GetRefusedUs(); got != refused {
		t.Errorf("the Assign says %d, want %d", got, refused)
	}
}

func TestWorkersHearThatTheShardMakesNoRooms(t *testing.T) {
	s, w, _ := withAllHands(t)
	s.startMeeting(w)
	k := s.keep(w)
	s.commit()
	s.term.TellStandings()
	if !k.last().GetStanding().GetCrowded() {
		t.Errorf("with no seat left, the worker is told %v", k.last())
	}
	s.term.Handle(w, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Release{Release: &clusterpb.Release{Room: "r", Epoch: 1, Reason: clusterpb.Release_REASON_ENDED}}})
	s.commit()
	s.term.TellStandings()
	if k.last().GetStanding() == nil || k.last().GetStanding().GetCrowded() {
		t.Errorf("with every seat free, it is told %v", k.last())
	}
}

// enterEras commits a fence for each, and elects a leader.
func (s *service) enterEras(eras ...uint32) {
	for _, era := range eras {
		if err := s.table.Apply(roomlog.Fence(s.table, era, s.now.UnixMicro())); err != nil {
			s.Fatal(err)
		}
	}
	s.elect()
}

func TestTheFirstWorkersOfANewEraAreToldOfIt(t *testing.T) {
	s := newService(t)
	s.step = noticeLifetime
	s.enterEras(7, 8)
	s.commit()
	k := s.keep(s.worker())
	for _, want := range []bool{true, false} {
		s.commit()
		s.term.TellStandings()
		if k.last().GetStanding() == nil || k.last().GetStanding().GetNoticeOwed() != want {
			t.Errorf("the worker is told %v, want a notice: %v", k.last(), want)
		}
	}
}

func TestTheNextLeaderTellsOfANewEraThatNoWorkerHasSeen(t *testing.T) {
	s := newService(t)
	s.step = noticeLifetime
	s.enterEras(7, 8, 8)
	for _, want := range []bool{true, false} {
		k := s.keep(s.worker())
		s.commit()
		s.term.TellStandings()
		if k.last().GetStanding().GetNoticeOwed() != want {
			t.Errorf("the worker is told %v, want a notice: %v", k.last(), want)
		}
		s.commit()
		s.term.TellStandings() // Its time is up.
		s.keep(s.worker())
		s.commit()
		s.enterEras(8)
	}
}

func TestWorkersThatStartAreToldOfANewEraUntilTheAppHasHeardOfIt(t *testing.T) {
	s := newService(t) // This leader knows nothing of it.
	s.step = noticeLifetime / 2
	s.keep(s.worker())
	for _, overdue := range []bool{true, true, true, true, false} {
		s.view[0].Heartbeat.NoticeOverdue = overdue
		if !overdue {
			s.commit()
		}
		k := s.keep(s.worker())
		s.commit()
		s.term.TellStandings()
		if k.last().GetStanding() == nil || k.last().GetStanding().GetNoticeOwed() != overdue {
			t.Errorf("a new worker is told %v, want a notice: %v", k.last(), overdue)
		}
	}
}
