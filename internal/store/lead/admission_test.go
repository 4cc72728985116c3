package lead

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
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
	k := s.keep(w)
	s.commit()
	if s.term.TellStandings(); !k.last().GetStanding().GetCrowded() {
		t.Errorf("with no seat left, the worker is told %v", k.last())
	}
	s.term.Handle(w, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Release{Release: &clusterpb.Release{Room: "r", Epoch: 1, Reason: clusterpb.Release_REASON_ENDED}}})
	s.commit()
	if s.term.TellStandings(); k.last().GetStanding() == nil || k.last().GetStanding().GetCrowded() {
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
	s.step = noticeLife
	s.enterEras(7, 8)
	s.commit()
	k := s.keep(s.worker())
	for _, want := range []bool{true, false} {
		s.commit()
		if s.term.TellStandings(); k.last().GetStanding() == nil || k.last().GetStanding().GetNewEra() != want {
			t.Errorf("the worker is told %v, want a new era: %v", k.last(), want)
		}
	}
}

func TestTheNextLeaderTellsOfANewEraThatNoWorkerHasSeen(t *testing.T) {
	s := newService(t)
	s.step = noticeLife
	s.enterEras(7, 8, 8)
	for _, want := range []bool{true, false} {
		k := s.keep(s.worker())
		s.commit()
		if s.term.TellStandings(); k.last().GetStanding().GetNewEra() != want {
			t.Errorf("the worker is told %v, want a new era: %v", k.last(), want)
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
	s.step = noticeLife / 2
	s.keep(s.worker())
	for _, overdue := range []bool{true, true, true, true, false} {
		if s.view[0].Heartbeat.NoticeOverdue = overdue; !overdue {
			s.commit()
		}
		k := s.keep(s.worker())
		s.commit()
		if s.term.TellStandings(); k.last().GetStanding() == nil || k.last().GetStanding().GetNewEra() != overdue {
			t.Errorf("a new worker is told %v, want a new era: %v", k.last(), overdue)
		}
	}
}

func TestEpochsPassThoseOfOtherShardsOnceTheLayoutHasChanged(t *testing.T) {
	s := newService(t)
	s.term.cfg.EraAfter = func(era uint32, _ time.Time) uint32 { return era + 5 }
	w, g := s.worker(), s.gateway("g")
	w.Hello.Shards, g.Hello.Shards = 1, 1
	s.locate(g, true)
	s.commit("g: reply w1/1")
	s.keep(w)
	s.release(w, 1, clusterpb.Release_REASON_ENDED)
	s.commit()
	w.Hello.Shards, g.Hello.Shards = 3, 3
	s.locate(g, true)
	s.commit(fmt.Sprint("g: reply w1/", room.FirstEpoch(5)+1))
}

// vacated returns a shard, one of some, whose only meeting is over. Eras are numbered 5 by now.
func vacated(t *testing.T, shards uint32) (s *service, g *Peer) {
	s = newService(t)
	s.term.cfg.EraAfter = func(uint32, time.Time) uint32 { return 0 }
	w, g := s.worker(), s.gateway("g")
	w.Hello.Shards, g.Hello.Shards = shards, shards
	s.locate(g, true)
	s.commit("g: reply w1/1")
	s.keep(w)
	s.release(w, 1, clusterpb.Release_REASON_ENDED)
	s.commit()
	s.elect()
	s.term.cfg.EraAfter = func(era uint32, _ time.Time) uint32 { return max(era+1, 5) }
	return s, g
}

func (s *service) expectLifted(g *Peer) {
	s.Helper()
	s.locate(g, true)
	s.commit(fmt.Sprint("g: reply w1/", room.FirstEpoch(5)+1))
}

func TestEpochsRiseAfterALayoutInWhichTheShardMadeNoRoom(t *testing.T) {
	s, g := vacated(t, 1)
	for _, shards := range []uint32{2, 1} {
		w := s.worker()
		link := closable{w.Link.(recorder), make(chan struct{})}
		w.Link, w.Hello.Shards = link, shards
		s.sync(w)
		s.commit(w.Hello.GetWorker().GetName() + ": synced")
		close(link.done)
	}
	s.view = s.view[:1]
	s.expectLifted(g)
}

func TestEpochsRiseInAShardThatWaitedToBeAdded(t *testing.T) {
	s := newService(t)
	s.term.cfg.EraAfter = func(uint32, time.Time) uint32 { return 5 }
	w, g := s.worker(), s.gateway("g")
	w.Hello.Shards, g.Hello.Shards = 2, 2
	s.expectLifted(g)
}

func TestEpochsRiseInAShardThatWasLeftOutForAWhile(t *testing.T) {
	for _, sameTerm := range []bool{false, true} {
		s, g := vacated(t, 2)
		if sameTerm {
			s.commit()
			s.view[0].Closed = true
			s.commit()
		}
		s.view[0].Closed, s.view[0].Started = false, s.now
		s.expectLifted(g)
	}
}

func TestEpochsGoOnThroughAnElectionAndARollout(t *testing.T) {
	s, g := vacated(t, 2)
	s.worker()
	s.view[1].Started = s.now
	s.commit()
	s.view[0].Started = s.now
	s.locate(g, true)
	s.commit("g: reply w2/2")
}
