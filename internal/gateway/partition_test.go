package gateway_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/gateway"
	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// isReady asks the newest gateway.
func (r *rig) isReady() bool {
	r.t.Helper()
	request, err := http.NewRequestWithContext(r.t.Context(), http.MethodGet, r.url+"/readyz", nil)
	must(r.t, err)
	request.Close = true
	response, err := r.http.Do(request)
	must(r.t, err)
	_ = response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// setStore brings the store up or down for the gateway and the workers alike.
func (r *rig) setStore(up bool) {
	r.store.silent.Store(!up)
	r.noticesDue = r.noticesDue || !up
	for _, w := range r.workers {
		w.shardHints.Store(up)
	}
}

// cutOff leaves the gateway with the first few workers, and all of them without the store.
func (r *rig) cutOff(with int) {
	r.setStore(false)
	for _, w := range r.workers[with:] {
		w.silent.Store(true)
	}
}

func (c *caller) waiting(reason signalpb.Waiting_Reason) *signalpb.Waiting {
	c.t.Helper()
	return c.until(func(m *signalpb.ServerMessage) bool {
		return m.GetWaiting() != nil && m.GetWaiting().GetReason() == reason
	}).GetWaiting()
}

func (c *caller) advised() {
	c.t.Helper()
	c.until(func(m *signalpb.ServerMessage) bool { return m.GetTryElsewhere() != nil })
}

// adviceWithin counts the TryElsewhere messages that have come when some time has passed.
func (c *caller) adviceWithin(wait time.Duration) (count int) {
	c.t.Helper()
	time.Sleep(wait)
	c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Ping{Ping: &signalpb.Ping{}}})
	c.until(func(m *signalpb.ServerMessage) bool {
		if m.GetTryElsewhere() != nil {
			count++
		}
		return m.GetPong() != nil
	})
	return count
}

func within(t *testing.T, limit time.Duration, what string, do func()) {
	t.Helper()
	began := time.Now()
	do()
	if time.Since(began) > limit {
		t.Errorf("%s took %v, over %v", what, time.Since(began), limit)
	}
}

func TestAGatewayCutOffWithAWorkerSendsItsClientsElsewhereAndKeepsThem(t *testing.T) {
	inRig(t, 4, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		time.Sleep(time.Second)
		r.cutOff(1)
		within(t, time.Second, "the advice", c.advised)
		if r.isReady() {
			t.Error("the gateway is still ready")
		}
		c.request(&signalpb.Request{Counter: 1, Attachment: 1})
		if got := r.workers[0].next(); got.GetRequest() == nil || !got.GetStoreAvailable() {
			t.Errorf("the worker got %v, and would refuse it", got)
		}
		c.resume(r.url, func(m *signalpb.Resume) { m.Probe = true }).evicted("cannot reach the store")
		if got := c.adviceWithin(time.Second); got < 6 {
			t.Errorf("%d attempts in a second are too few to get past a balancer", got)
		}

		// Whoever is still here has nowhere better to go, and is due an answer.
		time.Sleep(3 * time.Second)
		c.request(&signalpb.Request{Counter: 2, Attachment: 1})
		if got := c.next().GetRefusal(); got.GetCounter() != 2 || !strings.Contains(got.GetError().GetMessage(), "cannot reach") || r.isReady() {
			t.Errorf("got %v", got)
		}
		c.resume(r.url)
		if got := r.workers[0].next(); got.GetAttach() == nil {
			t.Errorf("a client with no other connection brought %v", got)
		}

		r.setStore(true)
		c.waiting(signalpb.Waiting_REASON_UNSPECIFIED)
		if got := c.adviceWithin(10 * time.Second); got > 0 || !r.isReady() {
			t.Errorf("after the healing: %d more attempts, and ready is %v", got, r.isReady())
		}
	})
}

func TestARepeatedJoinIsNotKeptOnTheSmallSideOfAPartition(t *testing.T) {
	inRig(t, 4, func(t *testing.T, r *rig) {
		r.enter("r", 1)
		time.Sleep(time.Second)
		r.cutOff(1)
		time.Sleep(5 * time.Second)
		within(t, 2200*time.Millisecond, "the end of its connection", r.join("r", true).hungUp)
	})
}

func TestAFirstJoinIsNotRefusedOnTheSmallSideOfAPartition(t *testing.T) {
	inRig(t, 4, func(t *testing.T, r *rig) {
		r.enter("r", 1)
		time.Sleep(time.Second)
		r.cutOff(1)
		time.Sleep(5 * time.Second)
		within(t, 100*time.Millisecond, "the answer", func() {
			c := r.probingJoin("r")
			if m := c.until(func(m *signalpb.ServerMessage) bool { return m.GetWaiting() == nil }); m.GetTryElsewhere() == nil {
				t.Fatalf("the join was refused: %v", m)
			}
			c.hungUp()
		})
		// This may be an outage, so one who has nowhere else to go is due an answer.
		r.join("r", false).closed(signalpb.Error_CODE_UNAVAILABLE)
	})
}

func TestAJoinIsNotPassedOnInAnOutageThatTheWorkersConfirm(t *testing.T) {
	inRig(t, 2, func(_ *testing.T, r *rig) {
		r.enter("r", 1)
		r.outage()
		r.probingJoin("r").closed(signalpb.Error_CODE_UNAVAILABLE)
	})
}

// probingJoin is the first join of a client that would try another gateway.
func (r *rig) probingJoin(room string) *caller {
	c := r.dial()
	c.probe(r.sign(token.Claims{Room: room, Identity: "newcomer"}))
	return c
}

func (c *caller) probe(signed string) {
	join := c.joinWith(signed)
	join.Probe = true
	c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Join{Join: join}})
}

func TestAGatewayThatIsOverloadedPassesAJoinOn(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.enter("r", 1)
		r.behind.Store(int64(time.Second))
		time.Sleep(5 * time.Second)
		c := r.probingJoin("r")
		if m := c.next(); m.GetTryElsewhere() == nil {
			t.Fatalf("the join got %v", m)
		}
		c.hungUp()
	})
}

func TestAGatewayCutOffWithMostWorkersStillHasItsClientsLookElsewhere(t *testing.T) {
	inRig(t, 4, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		time.Sleep(time.Second)
		r.cutOff(3)
		within(t, time.Second, "the advice", c.advised)
	})
}

func TestAGuestIsNotKeptByAGatewayThatIsCutOffWithMostWorkers(t *testing.T) {
	inRig(t, 4, func(t *testing.T, r *rig) {
		r.enter("r", 1)
		guest := r.join("r", false)
		r.workers[0].next().tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_WaitingRoom{WaitingRoom: &signalpb.WaitingRoom{}}})
		guest.until(func(m *signalpb.ServerMessage) bool { return m.GetWaitingRoom() != nil })
		time.Sleep(3 * time.Second)
		r.cutOff(3)
		within(t, time.Second, "the end of the guest's connection", guest.hungUp)
		within(t, 2200*time.Millisecond, "the end of a repeated join's connection", r.join("r", true).hungUp)
	})
}

func TestAnOutageThatEveryWorkerConfirmsMovesNobody(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		r.setStore(false)
		if got := c.adviceWithin(10 * time.Second); got > 0 || !r.isReady() {
			t.Errorf("%d attempts, and ready is %v", got, r.isReady())
		}
		// Half of the fleet is then lost, but it cannot be running rooms elsewhere.
		r.workers[1].kill()
		time.Sleep(time.Second)
		if !r.isReady() {
			t.Error("a dead worker made the gateway unready")
		}
	})
}

func TestAnOutageWithASilentWorkerCostsFewHandshakes(t *testing.T) {
	inRig(t, 3, func(t *testing.T, r *rig) {
		var callers []*caller
		for i := range uint32(400) {
			c, _ := r.enter("r", i+1)
			callers = append(callers, c)
		}
		r.cutOff(2)
		time.Sleep(5 * time.Second)
		total := 0
		for _, c := range callers {
			got := c.adviceWithin(0)
			total += got
			if got == 0 {
				t.Fatal("a client was never asked")
			}
		}
		if total > 2000 {
			t.Errorf("%d attempts in 5 s", total)
		}
	})
}

func TestAClientWhoseOwnerOnlyThisGatewayHasLostLooksElsewhere(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		r.workers[0].silent.Store(true)
		if got := c.adviceWithin(900 * time.Millisecond); got > 0 {
			t.Error("the client was sent away during what may be a failover")
		}
		within(t, 300*time.Millisecond, "the advice", c.advised)
	})
}

func TestAJoinWhoseOwnerOnlyThisGatewayHasLostIsSentElsewhere(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		r.enter("r", 1)
		r.workers[0].silent.Store(true)
		began := time.Now()
		within(t, 2200*time.Millisecond, "the end of its connection", r.join("r", false).hungUp)
		if waited := time.Since(began); waited < 900*time.Millisecond {
			t.Errorf("the join was sent away after %v, during what may be a failover", waited)
		}
	})
}

func TestAChangeThatAnOutageHoldsIsExplainedWithinASecond(t *testing.T) {
	for name, begin := range map[string]func(*rig){
		"no quorum":         func(r *rig) { r.setStore(false) },
		"only at the owner": func(r *rig) { r.workers[0].shardHints.Store(false) },
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, 2, func(t *testing.T, r *rig) {
				c, _ := r.enter("r", 1)
				time.Sleep(time.Second)
				begin(r)
				within(t, time.Second, "the notice", func() {
					time.Sleep(700 * time.Millisecond)
					c.request(&signalpb.Request{Counter: 1, Attachment: 1})
					joining := r.join("r", false)
					c.waiting(signalpb.Waiting_REASON_OUTAGE)
					joining.waiting(signalpb.Waiting_REASON_OUTAGE)
				})
				r.setStore(true)
				within(t, time.Second, "its end", func() { c.waiting(signalpb.Waiting_REASON_UNSPECIFIED) })
			})
		})
	}
}

func TestAQuarantinedRoomsClientsAreToldWhyAndForHowLong(t *testing.T) {
	for name, fault := range map[string]func(*fakeWorker){
		"killed": func(w *fakeWorker) { w.kill() },
		"silent": func(w *fakeWorker) { w.silent.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, 2, func(t *testing.T, r *rig) {
				c, _ := r.enter("r", 1)
				time.Sleep(time.Second)
				until := time.Now().Add(8 * time.Second)
				r.store.mu.Lock()
				r.store.quarantine = until
				r.store.mu.Unlock()
				fault(r.workers[0])

				told := func(c *caller) {
					got := c.waiting(signalpb.Waiting_REASON_QUARANTINE)
					if left := time.Duration(got.GetForMs()) * time.Millisecond; (left-time.Until(until)).Abs() > 50*time.Millisecond || got.GetMessage() == "" {
						t.Errorf("got %v with %v to go", got, time.Until(until))
					}
				}
				within(t, 1200*time.Millisecond, "the notice", func() { told(c) })
				within(t, 100*time.Millisecond, "a joiner's notice", func() { told(r.join("r", false)) })
				r.store.move([]string{"r"}, r.workers[1])
				within(t, 100*time.Millisecond, "its end", func() { c.waiting(signalpb.Waiting_REASON_UNSPECIFIED) })
			})
		})
	}
}

func TestAGatewayWhoseShardsAreRefusedServesNothingAndSaysWhy(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		const why = "give every process the same --store flags"
		c, _ := r.enter("r", 1)
		r.store.mu.Lock()
		r.store.refusal = why
		r.store.mu.Unlock()
		r.setStore(false)
		r.startGateway()
		time.Sleep(3 * time.Second)
		if r.isReady() {
			t.Error("the gateway is ready")
		}
		if got := r.join("r", false).closed(signalpb.Error_CODE_UNAVAILABLE); !strings.Contains(got.GetMessage(), why) {
			t.Errorf("a join got %v", got)
		}
		c.resume(r.url).evicted(why)
		r.join("r", true).hungUp() // It may have committed through another gateway.
	})
}

func TestAGatewayThatAloneHasNeverHadTheStoreStaysUnready(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		r.startGateway(r.mistypedStore)
		r.noticesDue = true
		time.Sleep(10 * time.Second)
		back := c.resume(r.url)
		r.workers[0].next().accept(1)
		back.attached()
		time.Sleep(time.Second)
		_ = back.ws.CloseNow()
		for second := range 30 {
			if r.isReady() {
				t.Fatalf("it is ready %d s after the client that led it to a worker has gone", second)
			}
			time.Sleep(time.Second)
		}
	})
}

// Nothing tells it from a gateway that starts in an outage, which must be ready.
func TestAGatewayWithAMistypedStoreIsNeverReady(t *testing.T) {
	knownbug.Expect(t, "it is ready")
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.startGateway(r.mistypedStore)
		time.Sleep(10 * time.Second)
		if r.isReady() {
			t.Error("it is ready")
		}
	})
}

func (r *rig) mistypedStore(cfg *gateway.Config) {
	nobody := r.network.Listen()
	cfg.Shards = [][]string{{nobody.Addr().String()}}
	must(r.t, nobody.Close())
}

// Only a connection that has held shows, in a new era, that the client was not removed meanwhile.
func TestAGatewayKeepsItsCallersWhenTheStoreAndHalfTheWorkersAreLost(t *testing.T) {
	inRig(t, 2, func(_ *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		time.Sleep(time.Second)
		r.setStore(false)
		r.workers[0].silent.Store(true)
		c.advised()
		c.adviceWithin(5 * time.Second)
	})
}
