package lead

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/room"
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
	knownbug.Expect(t, "the Assign says 0")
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

func TestTheFirstWorkersOfANewEraAreToldOfIt(t *testing.T) {
	s := newService(t)
	s.term.cfg.NewEra, s.step = true, newEraNotice
	s.commit()
	k := s.keep(s.worker())
	for _, want := range []bool{true, false} {
		s.commit()
		if s.term.TellStandings(); k.last().GetStanding() == nil || k.last().GetStanding().GetNewEra() != want {
			t.Errorf("the worker is told %v, want a new era: %v", k.last(), want)
		}
	}
}

func TestEpochsPassThoseOfOtherShardsOnceTheLayoutHasChanged(t *testing.T) {
	s := newService(t)
	s.term.cfg.EraAfter = func(era uint32, _ time.Time) uint32 { return era + 5 }
	w, g := s.worker(), s.gateway("g")
	g.Hello.Shards = 2
	s.locate(g, true)
	s.commit("g: reply w1/1")
	s.keep(w)
	s.release(w, 1, clusterpb.Release_REASON_ENDED)
	s.commit()
	g.Hello.Shards = 3
	s.locate(g, true)
	s.commit(fmt.Sprint("g: reply w1/", room.FirstEpoch(5)+1))
}
