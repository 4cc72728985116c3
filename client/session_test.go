package client

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// state names what has become of a request.
func state(r *Request) string {
	state := "pending"
	r.Then(func(o Outcome) {
		switch _, refused := errors.AsType[*Error](o.Err); {
		case o.Err == nil:
			state = "acknowledged"
		case refused:
			state = "refused"
		default:
			state = "undecided"
		}
	})
	return state
}

func (r *rig) wantState(request *Request, want string) {
	r.t.Helper()
	if got := state(request); got != want {
		r.t.Errorf("request %d is %s, want %s", request.Counter, got, want)
	}
}

func TestBadConfigurations(t *testing.T) {
	for name, cfg := range map[string]Config{
		"no gateway": {Token: "t"},
		"no token":   {Gateways: []string{"http://g"}},
		"no scheme":  {Gateways: []string{"localhost:7880"}, Token: "t"},
	} {
		if _, err := New(cfg); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func TestOnlyAnUnansweredJoinIsARetry(t *testing.T) {
	inRig(t, func(r *rig) {
		first, refusing := r.one().GetJoin(), r.conn()
		r.closeWith(signalpb.Error_CODE_UNAVAILABLE, time.Second)
		time.Sleep(990 * time.Millisecond)
		if r.conn() != refusing {
			r.t.Error("the client did not wait as told")
		}
		time.Sleep(510 * time.Millisecond)
		second := r.one().GetJoin()
		_ = r.conn().Close()
		third := r.one().GetJoin()
		if first.Retry || second.Retry || !third.Retry || !bytes.Equal(first.Secret, third.Secret) {
			r.t.Errorf("the joins were %v, %v and %v", first, second, third)
		}
	})
}

func TestARepeatedRequestIsDecidedOnlyByTheFeed(t *testing.T) {
	inCall(t, func(r *rig) {
		once, repeated, later := r.Subscribe(0, 1, 0), r.Subscribe(0, 1, 1), r.Subscribe(0, 1, 2)
		r.refuse(once.Counter)
		r.wantState(once, "refused")

		r.conn().take()
		r.attach(2, false)
		again := r.conn().take()
		if len(again) != 2 || !again[0].GetRequest().Retry || again[1].GetRequest().Attachment != 2 {
			r.t.Errorf("after the handoff the client sent %v", again)
		}
		r.refuse(repeated.Counter)
		r.wantState(repeated, "pending")

		r.feed(2, 11, 11, &signalpb.Event{Position: 11, Actor: self, Counter: later.Counter})
		r.wantState(repeated, "refused")
		r.wantState(later, "acknowledged")

		last := r.Leave()
		r.Close()
		r.wantState(last, "undecided")
	})
}

func TestARequestCanBeRefusedWhileNoOwnerIsInReach(t *testing.T) {
	inCall(t, func(r *rig) {
		_ = r.conn().Close()
		r.one()
		request := r.Subscribe(0, 1, 0)
		time.Sleep(silence)
		r.refuse(r.one().GetRequest().GetCounter())
		r.wantState(request, "refused")
	})
}

func TestASilentGatewayIsLeftWhenMediaStops(t *testing.T) {
	inCall(t, func(r *rig) {
		r.mute = true
		r.arrive(r.audio(1, 1), r.audio(1, 2))
		time.Sleep(2 * silence)
		if r.conn().url != "http://g2/v1/signal" || r.conn().take()[0].GetResume() == nil {
			r.t.Error("the client did not resume on the other gateway")
		}
	})
}

func TestOnlySteadyMediaIsMissedAfterAStall(t *testing.T) {
	for interval, want := range map[time.Duration]time.Duration{20 * time.Millisecond: stall + silence, 140 * time.Millisecond: 2 * silence} {
		inCall(t, func(r *rig) {
			r.step(func(time.Duration) { r.transport.ice.checkAt = 0 })
			for index := range uint64(30) {
				time.Sleep(interval)
				r.arrive(r.audio(1, index))
			}
			first := r.conn()
			r.set(true, 0)
			if took := r.until(func() bool { return r.conn() != first }); took != want || r.tally().pings != 1 {
				r.t.Errorf("with a packet every %v, the gateway was left after %v and %d pings", interval, took, r.tally().pings)
			}
		})
	}
}

func TestASilentGatewayIsLeftByAClientWithoutMedia(t *testing.T) {
	for wait := time.Duration(0); wait < beatInterval; wait += 700 * time.Millisecond {
		inCall(t, func(r *rig) {
			r.step(func(time.Duration) { r.transport.ice.checkAt = 0 }) // an unanswered check would prompt a ping too
			time.Sleep(wait)
			first := r.conn()
			r.mu.Lock()
			r.mute = true
			r.mu.Unlock()
			time.Sleep(idleInterval + silence)
			if r.conn() == first {
				r.t.Errorf("a gateway that fell silent after %v is still trusted", wait)
			}
		})
	}
}

func TestNewsFromTheGatewaySparesAPing(t *testing.T) {
	inCall(t, func(r *rig) {
		r.step(func(time.Duration) { r.transport.ice.checkAt = 0 })
		for position := range uint64(40) {
			r.feed(1, 11+position, 11+position)
			time.Sleep(idleInterval / 2)
		}
		synctest.Wait()
		if r.pings != 2 {
			r.t.Errorf("%d pings in 24 s, want one for each keep-alive", r.pings)
		}
	})
}

func TestAQuietWorkerSparesPingsUntilItFailsWithTheGateway(t *testing.T) {
	inCall(t, func(r *rig) {
		r.step(func(time.Duration) { r.transport.ice.checkAt = 0 })
		for second := range uint64(30) {
			time.Sleep(time.Second)
			if second%3 == 0 {
				counter := r.Subscribe(0, 1, 0).Counter
				r.feed(1, 10+counter, 10+counter, &signalpb.Event{Position: 10 + counter, Actor: self, Counter: counter})
			}
			r.sendRTCP(&rtcp.ReceiverReport{SSRC: audioSSRC})
		}
		if pings := r.tally().pings; pings != 0 {
			r.t.Errorf("%d pings beside a request every 3 s", pings)
		}
		first := r.conn()
		r.set(true, 0)
		if took := r.until(func() bool { return r.conn() != first }); took > idleInterval+silence {
			r.t.Errorf("the gateway was trusted for %v", took)
		}
	})
}

func TestFlowingMediaSparesTheGatewayPings(t *testing.T) {
	inCall(t, func(r *rig) {
		for index := range uint64(1000) {
			r.arrive(r.audio(1, index))
			time.Sleep(20 * time.Millisecond)
		}
		synctest.Wait()
		if r.pings < 4 || r.pings > 5 {
			r.t.Errorf("%d pings in 20 s", r.pings)
		}
	})
}

func TestASilentWorkerIsReported(t *testing.T) {
	inCall(t, func(r *rig) {
		r.arrive(r.audio(1, 1), r.audio(1, 2))
		time.Sleep(lostAfter - time.Millisecond)
		if len(r.conn().take()) > 0 {
			r.t.Error("the client gave up early")
		}
		time.Sleep(110 * time.Millisecond)
		if !r.one().GetReach().GetLost() {
			r.t.Error("the worker was not reported lost")
		}
		r.answerCheck(1)
		if r.one().GetReach().GetLost() {
			r.t.Error("the worker was not reported found")
		}
	})
}

// A worker acknowledges sound only four times a second.
func TestATalkerWhoHearsNobodyReportsASilentWorker(t *testing.T) {
	inCall(t, func(r *rig) {
		// A routine check comes at a random time. Left unanswered among the feedback, it would space out the later ones.
		r.step(func(time.Duration) { r.transport.ice.checkAt = 0 })
		for sequence := range uint16(4) {
			time.Sleep(270 * time.Millisecond)
			var arrivals feedback.Arrivals
			arrivals.Record(sequence, clock())
			r.sendRTCP(new(rtcp.RawPacket(arrivals.AppendFeedback(nil, 0, 1))))
		}
		time.Sleep(lostAfter + 110*time.Millisecond)
		if !r.one().GetReach().GetLost() {
			r.t.Error("the worker was not reported lost")
		}
	})
}

func TestARoomThatIsRescuedToAWorkerOutOfReachIsReportedAgainAtOnce(t *testing.T) {
	inCall(t, func(r *rig) {
		r.arrive(r.audio(1, 1), r.audio(1, 2))
		time.Sleep(silence + stall)
		r.attach(2, true)
		r.conn().take()
		time.Sleep(stall + time.Millisecond)
		if !r.one().GetReport().GetProbe() {
			r.t.Fatal("no probe was asked for")
		}
		route := routeOf(2)
		route.Probed = true
		r.say(&signalpb.ServerMessage{Epoch: 2, Kind: &signalpb.ServerMessage_Route{Route: route}})
		time.Sleep(probeMargin + time.Millisecond)
		if !r.saidLost() {
			r.t.Error("the new owner was not reported lost")
		}
	})
}

func TestAWorkerIsNotBlamedWhileTheGatewayIsAsLate(t *testing.T) {
	inCall(t, func(r *rig) {
		conn := r.conn()
		r.arrive(r.audio(1, 1), r.audio(1, 2))
		r.set(true, 100)
		time.Sleep(3 * lostAfter)
		if len(conn.take()) > 0 {
			r.t.Error("the client reported its worker lost")
		}
	})
}

func TestAStallIsReportedEarlyOnlyIfTheWorkerRunsAndItsProbeDoesNotCome(t *testing.T) {
	for _, c := range []struct{ runs, heard, lost bool }{{runs: true, lost: true}, {runs: true, heard: true}, {}} {
		inCall(t, func(r *rig) {
			for index := range uint64(30) {
				time.Sleep(20 * time.Millisecond)
				r.arrive(r.audio(1, 1+index))
			}
			time.Sleep(stall + time.Millisecond)
			if !r.one().GetReport().GetProbe() {
				r.t.Fatal("no probe was asked for")
			}
			if route := routeOf(1); c.runs {
				route.Probed = true
				r.say(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Route{Route: route}})
			}
			time.Sleep(probeMargin / 2)
			if c.heard {
				r.arrive(r.audio(1, 31))
			}
			time.Sleep(probeMargin)
			if sent := r.conn().take(); c.lost != (len(sent) > 0 && sent[0].GetReach().GetLost()) {
				r.t.Errorf("%+v: the client sent %v", c, sent)
			}
		})
	}
}

func TestAFirewallIsReportedThoughTheRoomKeepsMoving(t *testing.T) {
	inCall(t, func(r *rig) {
		for epoch := range uint64(6) {
			r.attach(2+epoch, false)
			time.Sleep(time.Second)
		}
		if err := r.WaitMedia(r.t.Context()); !errors.Is(err, ErrUnreachable) {
			r.t.Errorf("got %v, want ErrUnreachable", err)
		}
		r.answerCheck(7)
		if err := r.WaitMedia(r.t.Context()); err != nil {
			r.t.Error(err)
		}
	})
}

func TestACrashIsCheckedAtOnceAndItsGapReported(t *testing.T) {
	inCall(t, func(r *rig) {
		r.arrive(r.audio(1, 1))
		time.Sleep(120 * time.Millisecond)
		r.takeDatagrams(stun.IsMessage)
		r.attach(2, false)
		if checks := r.takeDatagrams(stun.IsMessage); len(checks) != 1 || checks[0].to != workerOf(2) {
			r.t.Errorf("the checks were %v", checks)
		}
		time.Sleep(firstRetry)
		r.answerCheck(2)
		r.arrive(r.audio(2, 3000))
		if report := r.one().GetReport(); report.GetEpoch() != 2 || report.GetGapMs() != 140 {
			r.t.Errorf("the report is %v", report)
		}
	})
}

func TestARouteWithoutKeysCallsForANewTransport(t *testing.T) {
	inCall(t, func(r *rig) {
		route := routeOf(2)
		route.Keyed = false
		r.attachWith(2, route, false)
		first := r.one().GetRequest()
		if first.GetChange().GetReconnect() == nil {
			r.t.Fatalf("the client sent %v", first)
		}
		r.refuse(first.Counter)
		time.Sleep(100 * time.Millisecond)
		route.Transport = r.one().GetRequest().GetCounter()
		r.takeDatagrams(stun.IsMessage)
		r.say(&signalpb.ServerMessage{Epoch: 2, Kind: &signalpb.ServerMessage_Route{Route: route}})
		if len(r.takeDatagrams(stun.IsMessage)) != 2 {
			r.t.Error("the new route was not checked")
		}
	})
}

// A worker of the second version sends one to a repeated join whose participant has left.
func TestAFeedAheadOfTheFirstAttachedIsIgnored(t *testing.T) {
	inRig(t, func(r *rig) {
		r.feed(1, 1, 7, &signalpb.Event{Position: 7, Kind: &signalpb.Event_Left{Left: &signalpb.Leave{Participant: self}}})
		time.Sleep(drainHold)
		r.wantGiven()
		r.closeWith(signalpb.Error_CODE_GONE, 0)
		if why, ok := errors.AsType[*Error](r.Err()); !ok || why.Code != signalpb.Error_CODE_GONE {
			r.t.Errorf("the client ends with %v", r.Err())
		}
	})
}
