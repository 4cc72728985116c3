package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func TestInAnOutageOnlyWhatWasNeverPassedOnIsRefused(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		passed := r.join("r", false)
		r.workers[0].next()
		r.outage()

		// Only the worker can answer for a retry.
		c.request(&signalpb.Request{Counter: 1, Attachment: 1, Retry: true})
		if r.workers[0].next().GetRequest().GetCounter() != 1 {
			t.Fatal("the request did not reach its worker")
		}

		// First attempts are refused before the worker's silence is noticed, and after.
		r.workers[0].silent.Store(true)
		c.request(&signalpb.Request{Counter: 2, Attachment: 1})
		early := r.join("r", false)
		c.refused(2, signalpb.Error_CODE_UNAVAILABLE)
		early.closed(signalpb.Error_CODE_UNAVAILABLE)
		for s := take(t, r.store.reachReports); s.GetWorker() != 1 || !s.GetLinkLost(); {
			s = take(t, r.store.reachReports)
		}
		c.request(&signalpb.Request{Counter: 3, Attachment: 1, Retry: true})
		c.request(&signalpb.Request{Counter: 4, Attachment: 1})
		c.refused(4, signalpb.Error_CODE_UNAVAILABLE)
		if r.join("r", false).closed(signalpb.Error_CODE_UNAVAILABLE).GetRetryAfterMs() == 0 {
			t.Error("the refusal has no retry hint")
		}

		retried := r.join("new", true)
		time.Sleep(600 * time.Millisecond) // Long enough for two of the gateway's retries.
		for _, pending := range []*caller{c, passed, retried} {
			pending.quiet()
		}
		r.workers[0].silent.Store(false)
		r.setStore(true)
		for {
			if s := r.workers[0].next(); s.GetAttach().GetRoom() == "new" {
				s.accept(1)
				break
			}
		}
		retried.attached()
	})
}

func TestAHandoffRefusesNothingUntilTheStoreGoes(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		r.workers[0].kill()
		for s := take(t, r.store.reachReports); s.GetWorker() != 1; {
			s = take(t, r.store.reachReports)
		}
		joining := r.join("r", false)
		time.Sleep(600 * time.Millisecond)
		c.request(&signalpb.Request{Counter: 1, Attachment: 1})
		c.quiet()
		joining.quiet()

		r.setStore(false)
		c.refused(1, signalpb.Error_CODE_UNAVAILABLE)
		joining.closed(signalpb.Error_CODE_UNAVAILABLE)
	})
}

func TestATicketLeadsANewGatewayToTheOwner(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1, 100)
		r.outage()
		r.startGateway()

		// A ticket is good for its own room only.
		c.resume(r.url, func(m *signalpb.Resume) { m.Room = "another" }).quiet()
		back := c.resume(r.url, func(m *signalpb.Resume) { m.TransportSequence = 9000 })
		s := r.workers[0].next()
		if a := s.GetAttach(); a.GetRoom() != "r" || a.GetEpoch() != firstEpoch || a.GetPosition() != 10 || a.GetSsrcs()[0] != 100 || a.GetTransportSequence() != 9000 {
			t.Fatalf("the owner got %v", a)
		}
		s.accept(1)
		back.attached()
	})
}

func TestATicketFromAfterARotationOutlivesTheOldKey(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.enter("r", 1)
		sealing := []credentials.Kind{credentials.Sealing}
		must(t, credentials.Add(r.secrets, sealing))
		must(t, credentials.Use(r.secrets))
		time.Sleep(2 * time.Second)
		late, _ := r.enter("r", 2)
		moved := late.resume(r.url)
		r.workers[0].next().accept(2)
		moved.attached()
		_, err := credentials.Retire(r.secrets, sealing, func(string) bool { return false })
		must(t, err)
		time.Sleep(2 * time.Second)

		r.outage()
		r.startGateway()
		back := moved.resume(r.url)
		r.workers[0].next().accept(2)
		back.attached()
	})
}

func TestAClientSessionFallsBackWhileAnOutageKeepsTheNewOwnerWaiting(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		r.store.move([]string{"r"}, r.workers[1])
		unaware := r.workers[1].next()
		r.outage()
		unaware.detach()
		r.workers[0].next().accept(1)
		c.attached()

		// Its ticket takes it the same way.
		back := c.resume(r.url)
		r.workers[1].next().detach()
		r.workers[0].next().accept(1)
		back.attached()

		// The old owner may be a zombie, which will never let go.
		r.setStore(true)
		for range 2 {
			r.workers[1].next().accept(1)
		}
		for _, each := range []*caller{c, back} {
			if m := each.next(); m.GetAttached() == nil || m.GetEpoch() != firstEpoch+1 {
				t.Errorf("got %v", m)
			}
		}
	})
}

func TestATicketNewerThanTheDirectoryWins(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		behind, _ := r.enter("r", 1)
		stale := r.url
		r.startGateway()
		ahead, _ := r.enter("r", 2)
		r.store.mu.Lock()
		r.store.conns = r.store.conns[len(r.store.conns)-1:]
		r.store.mu.Unlock()
		r.store.move([]string{"r"}, r.workers[1])
		r.workers[1].next().accept(2)
		ahead.attached()

		ahead.resume(stale)
		for range 2 {
			s := r.workers[1].next()
			s.accept(s.GetAttach().GetParticipant())
		}
		if behind.attached().GetAttachment() != 2 {
			t.Errorf("got %v", behind.last)
		}
	})
}

func TestAGatewayCutOffFromTheStoreKeepsOnlyWhomItCanServe(t *testing.T) {
	inRig(t, 2, func(_ *testing.T, r *rig) {
		moved, s := r.enter("moved", 1)
		other, _ := r.enter("other", 1)
		r.store.silent.Store(true)
		r.join("new", false).hungUp() // Another gateway could grant it.
		s.detach()
		moved.evicted("cannot reach the store")
		other.quiet()
		r.workers[0].silent.Store(true)
		other.evicted("cannot reach the store")
	})
}

// The store and her owner are lost together, and the other worker has stalled. A new era would not take her back on another connection.
func TestAWorkersLateWordOnTheStoreCostsNoConnection(t *testing.T) {
	inRig(t, 2, func(_ *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		r.workers[0].kill()
		r.store.silent.Store(true)
		c.advised()
		time.Sleep(100 * time.Millisecond)
		r.outage()
		c.adviceWithin(2 * time.Second)
	})
}

// Every other server may be lost, and a new era then takes back only those whose connection has held.
func TestAGatewayThatHearsNobodyTakesNoClients(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		r.cutOff(0)
		c.advised()
		c.adviceWithin(5 * time.Second)
		if _, response, err := websocket.Dial(t.Context(), r.url+"/v1/signal", &websocket.DialOptions{HTTPClient: r.http}); err == nil || response.StatusCode != http.StatusServiceUnavailable { //nolint:bodyclose // The library closes it.
			t.Errorf("a new connection got %v, %v", response, err)
		}
	})
}

func TestAFullFleetAnswersRepeatedJoinsToo(t *testing.T) {
	inRig(t, 1, func(_ *testing.T, r *rig) {
		r.store.full.Store(true)
		r.join("r", true).closed(signalpb.Error_CODE_FULL)
		time.Sleep(time.Second) // The gateway has surveyed the workers by now.
		r.join("r", false).closed(signalpb.Error_CODE_FULL)
	})
}

// A refused join must never commit. The worker's tests have the copies that other gateways still hold.
func TestAFullFleetRefusesNoJoinThatMayCommit(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.enter("running", 1)
		r.store.mu.Lock()
		r.store.workers, r.store.lag = nil, 100*time.Millisecond
		r.store.mu.Unlock()
		refused := r.join("r", true)
		time.Sleep(50 * time.Millisecond)

		// While that answer is on its way, another gateway has the room made, for a join that is then repeated here.
		r.store.mu.Lock()
		r.store.claim("r", r.workers[0].who)
		r.store.mu.Unlock()
		repeated := r.dial()
		repeated.join(r.sign(token.Claims{Room: "r", Identity: "ada"}), true)
		refused.closed(signalpb.Error_CODE_FULL)
		s := r.workers[0].next()
		if got := s.GetAttach().GetAdmission().GetParticipant().GetIdentity(); got != "ada" {
			t.Fatalf("the worker got the join of %q", got)
		}
		s.accept(1)
		repeated.attached()
		repeated.quiet()
		if len(r.workers[0].inbox) > 0 {
			t.Errorf("the worker also got %v", r.workers[0].next())
		}
	})
}

// The client repeats such a change, and would ignore any refusal of that but a final one.
func TestAChangeThatCrossesAnAttachedIsRefusedInAnOutage(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, s := r.enter("r", 1)
		s.detach()
		r.workers[0].next().accept(1)
		c.attached()
		c.request(&signalpb.Request{Counter: 1, Attachment: 1})
		c.request(&signalpb.Request{Counter: 2, Attachment: 1})
		c.request(&signalpb.Request{Counter: 1, Attachment: 2, Retry: true})
		if r.workers[0].next().GetRequest().GetCounter() != 1 {
			t.Fatal("the retry did not reach its worker")
		}

		r.outage()
		c.request(&signalpb.Request{Counter: 1, Attachment: 2, Retry: true})
		c.request(&signalpb.Request{Counter: 2, Attachment: 2, Retry: true})
		if got := c.next().GetRefusal(); got.GetCounter() != 2 || !got.GetFinal() {
			t.Errorf("got %v, want only the change that no worker had refused, finally", got)
		}
	})
}

func TestAChangeThatCrossesAnAttachedIsRefusedWithNoWorkerAtHand(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, first := r.enter("r", 1)
		first.detach()
		second := r.workers[0].next()
		second.accept(1)
		c.attached()
		c.request(&signalpb.Request{Counter: 1, Attachment: 1})
		second.detach()
		r.workers[0].next()
		c.request(&signalpb.Request{Counter: 1, Attachment: 2, Retry: true})
		r.outage()
		if got := c.next().GetRefusal(); got.GetCounter() != 1 || !got.GetFinal() {
			t.Errorf("got %v, want a final refusal", got)
		}
	})
}

func TestAGatewayThatStartsJustBeforeTheStoreRefusesNoJoin(t *testing.T) {
	inRig(t, 1, func(_ *testing.T, r *rig) {
		r.setStore(false)
		r.startGateway()
		time.Sleep(2 * time.Second)
		c := r.join("r", false)
		time.Sleep(time.Second)
		r.setStore(true)
		r.workers[0].next().accept(1)
		c.attached()
	})
}
