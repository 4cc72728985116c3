package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAHandoffCarriesNoSSRCOfEarlierKeys(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		c, old := r.enter("r", 5, 900)
		for _, keyed := range []bool{false, true} {
			old.tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Route{Route: &signalpb.Route{Ssrcs: []uint32{100}, Keyed: keyed}}})
			c.next()
		}
		r.store.move([]string{"r"}, r.workers[1])
		if got := r.workers[1].next().GetAttach().GetSsrcs(); !slices.Equal(got, []uint32{100}) {
			t.Errorf("the successor is told of %v", got)
		}
	})
}

func TestHandoffCarriesThePositionAndTheHighestSSRCs(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		c, old := r.enter("r", 5, 100, 200)
		old.deliver(14, "a")
		old.tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Route{Route: &signalpb.Route{Ssrcs: []uint32{90, 300}, TransportSequence: 9000}}})
		c.next()
		locates := r.store.locates.Load()

		r.store.move([]string{"r"}, r.workers[1])
		s := r.workers[1].next()
		a := s.GetAttach()
		if a.GetEpoch() != firstEpoch+1 || a.GetParticipant() != 5 || a.GetPosition() != 14 || a.GetAdmission() != nil || a.GetTransportSequence() != 9000 ||
			!slices.Equal(a.GetSsrcs(), []uint32{100, 300}) || !slices.Equal(a.GetSecret(), c.secret) {
			t.Fatalf("the successor got %v", a)
		}
		old.deliver(15, "from a zombie")
		c.request(&signalpb.Request{Counter: 1, Attachment: 1})
		c.quiet()

		s.accept(5)
		s.deliver(14, "a repeat")
		s.deliver(17, "b")
		if c.attached().GetAttachment() != 2 {
			t.Fatalf("got %v", c.last)
		}
		c.feedTo(17)
		if !slices.Equal(c.positions(), []uint64{14, 17}) {
			t.Errorf("the feed held %v", c.events)
		}
		c.request(&signalpb.Request{Counter: 2, Attachment: 1})
		c.request(&signalpb.Request{Counter: 1, Attachment: 2, Retry: true})
		if got := r.workers[1].next().GetRequest(); got.GetCounter() != 1 || !got.GetRetry() {
			t.Errorf("a request with an old attachment was passed on: %v", got)
		}
		if r.store.locates.Load() != locates {
			t.Error("the handoff cost a call to the store")
		}
	})
}

func TestAJoinThatWasPassedOnBecomesARetry(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		c := r.join("r", false)
		first := r.workers[0].next()
		if first.GetAttach().GetAdmission().GetRetry() {
			t.Fatal("a first attempt was marked as a retry")
		}
		first.detach()
		second := r.workers[0].next()
		second.conn.Close()
		third := r.workers[0].next()
		r.store.move([]string{"r"}, r.workers[1])
		fourth := r.workers[1].next()
		for _, s := range []session{second, third, fourth} {
			if !s.GetAttach().GetAdmission().GetRetry() || s.GetSession() <= first.GetSession() {
				t.Errorf("got %v", s)
			}
		}
		fourth.accept(1)
		c.attached()
	})
}

func TestTheDirectoryMayOutrunARoomsLastEvents(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		told, s := r.enter("r", 1)
		untold, _ := r.enter("r", 2)
		joining := r.join("r", false)
		r.workers[0].next()

		r.store.delete("r")
		again := r.workers[0].next()
		if a := again.GetAttach(); a.GetEpoch() != firstEpoch+1 || a.GetAdmission() == nil {
			t.Fatalf("the new room got %v, want only the join", a)
		}
		again.accept(1)
		joining.attached()

		s.deliver(11, "the end")
		s.tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: &signalpb.Error{Code: signalpb.Error_CODE_GONE}}})
		told.closed(signalpb.Error_CODE_GONE)
		if len(told.events) != 1 {
			t.Error("the last event was lost")
		}
		untold.closed(signalpb.Error_CODE_GONE)
		joining.quiet()
	})
}

func TestAResumeIntoADeletedRoomIsGone(t *testing.T) {
	inRig(t, 1, func(_ *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		r.store.delete("r")
		r.startGateway()
		c.resume(r.url).closed(signalpb.Error_CODE_GONE)
		c.resume(r.url, func(m *signalpb.Resume) { m.Ticket = nil }).closed(signalpb.Error_CODE_GONE)
	})
}

func TestANewEraSendsClientsToJoinAgain(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		r.store.newEra()
		r.workers[0].nextAttach().recover(t)
		c.closed(signalpb.Error_CODE_REJOIN)
		back := c.resume(r.url)
		next := r.workers[0].nextAttach()
		next.sendToJoinAgain(t)
		if next.GetAttach().GetRecoverable() {
			t.Error("the gateway speaks for a client that may have slept")
		}
		back.closed(signalpb.Error_CODE_REJOIN)
	})
}

func TestReachReports(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		r.enter("r", 2)
		await := func(want func(*clusterpb.ReachReport) bool) {
			t.Helper()
			for deadline := time.Now().Add(timeout); !want(take(t, r.store.reachReports)); {
				if time.Now().After(deadline) {
					t.Fatal("the sighting did not come")
				}
			}
		}
		c.reach(true)
		for range 2 {
			await(func(s *clusterpb.ReachReport) bool {
				return s.GetWorker() == 1 && s.GetClients() == 2 && s.GetClientsLost() == 1
			})
		}
		c.reach(false)
		await(func(s *clusterpb.ReachReport) bool { return s.GetWorker() == 1 && s.GetClientsLost() == 0 })
		r.workers[0].silent.Store(true)
		await(func(s *clusterpb.ReachReport) bool { return s.GetWorker() == 1 && s.GetLinkLost() })
		r.workers[1].kill()
		await(func(s *clusterpb.ReachReport) bool { return s.GetWorker() == 2 && s.GetLinkLost() })
	})
}

func TestStoppingSendsClientsElsewhere(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		joining := r.join("r", false)
		r.workers[0].next()
		go r.stop()
		c.evicted("stopping")
		if m, err := joining.receive(); err == nil {
			t.Errorf("a join that may yet commit was answered with %v", m)
		}
	})
}

func TestTheOldOwnerNamesItsSuccessorWhenTheStoreCannot(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		c, old := r.enter("r", 5)
		r.outage()

		successor := &logpb.Claim{Epoch: firstEpoch + 1, Owner: r.workers[1].who}
		old.send(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Detach{Detach: &clusterpb.Detach{Successor: successor}}})
		s := r.workers[1].next()
		if a := s.GetAttach(); a.GetEpoch() != firstEpoch+1 || a.GetParticipant() != 5 {
			t.Fatalf("the successor got %v", a)
		}
		s.accept(5)
		c.attached()
	})
}
