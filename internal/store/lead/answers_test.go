package lead

import (
	"fmt"
	"testing"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

func (s *service) ask(from *Peer, l *clusterpb.Locate) {
	s.term.Handle(from, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: l}})
}

func TestAShardMakesALogToKeepAnAnswer(t *testing.T) {
	s := newService(t)
	_, g := s.worker(), s.gateway("g")
	s.ask(g, &clusterpb.Locate{Room: "r", KeepAnswer: true})
	s.commit("g: reply w1/1")
	s.expectListed(0)
	if !s.table.Room("r").Claim.GetNoMeeting() {
		t.Errorf("the log begins with %v", s.table.Room("r").Claim)
	}
}

func TestCallsAboutUnusedNamesDoNotFillTheShard(t *testing.T) {
	s := newService(t)
	w, g := s.worker(), s.gateway("g")
	s.term.pendingBatch.Header.Upgrade()
	keep := func(name, want string) {
		t.Helper()
		s.ask(g, &clusterpb.Locate{Room: name, KeepAnswer: true})
		s.commit(want)
	}
	s.step /= 10
	keep("r", "g: reply w1/1")
	for i := range minAnswerLogs - 1 {
		keep(fmt.Sprint(i), "g: reply w1/1")
	}
	keep("one more", "g: FAILURE_BUSY")
	s.elect()
	keep("one more", "g: FAILURE_BUSY")
	keep("r", "g: reply w1/1")
	s.announceRoom(g, "a meeting", 100)
	s.commit("g: reply w1/1")

	s.append(w, 1, 2, []byte("start"))
	s.commit("w1: ack r@2")
	s.term.Handle(w, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Release{Release: &clusterpb.Release{Room: "0", Epoch: 1, Reason: clusterpb.Release_REASON_ENDED}}})
	s.commit("w1: revoke 0/1 for nobody")
	if len(s.term.answerLogs) != minAnswerLogs-2 {
		t.Errorf("%d logs still count, after one has got a meeting and one has gone", len(s.term.answerLogs))
	}
}

func TestANewLogKnowsWhenAJoinWasRefusedForWantOfIt(t *testing.T) {
	s := newService(t)
	_, g := s.worker(), s.gateway("g")
	refused := s.now.UnixMicro()
	s.ask(g, &clusterpb.Locate{Room: "r", RefusesJoin: true})
	s.commit("g: FAILURE_NOT_FOUND")
	for range 2 {
		if got := s.term.refusals.latest("r"); got != refused {
			t.Errorf("the refusal was at %d, and is remembered at %d", refused, got)
		}
		s.elect()
	}
}
