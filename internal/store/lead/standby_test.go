package lead

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// withStandby returns a service of three workers, in which w1 owns room r and w2 stands by for it, with w3 as the second.
func withStandby(t *testing.T) (s *service, workers []*Peer) {
	s = newService(t)
	workers = []*Peer{s.worker(), s.worker(), s.worker()}
	for _, w := range workers {
		w.Hello.MediaAddresses = []string{w.Hello.GetWorker().GetName() + ":7000"}
		s.sync(w)
	}
	s.commit("w1: all standbys", "w1: synced", "w2: all standbys", "w2: synced", "w3: all standbys", "w3: synced")
	s.locate(s.gateway("g"), true)
	s.commit("w1: assign r w1/1 CAUSE_CREATED, 1 records", "w1: standbys r w1/1>w2", "w2: standbys r w1/1>w2", "w3: standbys r w1/1>w2", "g: reply w1/1")
	if got := s.term.standbyOf("r").GetStandby().GetMediaAddresses(); len(got) != 1 || got[0] != "w2:7000" {
		t.Fatalf("the standby takes media at %v", got)
	}
	return s, workers
}

func TestAStandbyTakesOverAndTheSecondMovesUp(t *testing.T) {
	s, workers := withStandby(t)
	s.startMeeting(workers[0])
	s.view[0].Silence = time.Second
	s.commit("w1: revoke r/1 for w2/2", "w2: assign r w2/2 CAUSE_FAILED, 2 records after 1", "w2: standbys r w2/2>w3", "w3: standbys r w2/2>w3")
	if got := s.table.Room("r").Claim.GetSilenceUs(); got != 1e6 {
		t.Errorf("the claim tells of a silence of %d microseconds", got)
	}
	s.commit()
}

// Until the claim, the room's clients must keep their pairs with its destination.
func TestADrainsClaimBringsTheNextStandby(t *testing.T) {
	s, workers := withStandby(t)
	s.startMeeting(workers[0])
	s.view[0].Heartbeat.Stopping, s.step = true, prepareLimit/4
	s.commit("w2: prepare r w1/1, 1 records")
	s.prepared(workers[1], 1)
	s.commit("w1: revoke r/1 for w2/2", "w2: assign r w2/2 CAUSE_DRAINED, 1 records after 2", "w2: standbys r w2/2>w3", "w3: standbys r w2/2>w3")
}

func TestANewLeaderKnowsTheFormerStandby(t *testing.T) {
	s, workers := withStandby(t)
	s.startMeeting(workers[0])
	s.view[1].Heartbeat.Stopping = true
	s.commit("w1: standbys r w1/1>w3", "w2: standbys r w1/1>w3", "w3: standbys r w1/1>w3")
	s.worker() // A fresh choice would be this one.
	s.elect()
	s.view[0].Closed, s.view[2].Closed = true, true
	s.commit()
	if owner := s.table.Room("r").Claim.GetOwner(); owner.GetName() != "w2" {
		t.Errorf("the room went to %v", owner)
	}
}

func TestAFormerStandbyIsTold(t *testing.T) {
	s, workers := withStandby(t)
	s.view[1].Heartbeat.Stopping = true
	s.worker()
	s.commit("w1: standbys r w1/1>w3", "w2: standbys r w1/1>w3", "w3: standbys r w1/1>w3")
	s.release(workers[0], 1, clusterpb.Release_REASON_RECLAIM)
	s.commit("w1: revoke r/1 for w1/2", "w1: assign r w1/2 CAUSE_RELEASED, 2 records", "w1: standbys r w1/2>w3", "w3: standbys r w1/2>w3")
	s.release(workers[0], 2, clusterpb.Release_REASON_ENDED)
	s.commit("w1: revoke r/2 for nobody", "w3: standbys r /0>")
}

func TestANewLeaderRepeatsTheStandbysAndNeedsNobodyToTellItThem(t *testing.T) {
	s, workers := withStandby(t)
	s.view[1].Heartbeat.Load = 0.3 // A fresh choice would be w3.
	s.elect()
	s.sync(workers[0], &clusterpb.Holding{Room: "r", Epoch: 1})
	s.sync(workers[1])
	s.commit("w1: all standbys r w1/1>w2", "w1: synced", "w2: all standbys r w1/1>w2", "w2: synced")
	s.elect()
	s.view[0].Silence = time.Second
	s.commit()
	if owner := s.table.Room("r").Claim.GetOwner(); owner.GetName() != "w2" {
		t.Errorf("the room went to %v", owner)
	}
}
