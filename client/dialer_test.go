package client

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func oneURL(cfg *Config) { cfg.Gateways = cfg.Gateways[:1] }

// stall makes media stop, which prompts a ping.
func (r *rig) stall() { r.arrive(r.audio(1, 1), r.audio(1, 2)) }

type tally struct{ dials, conns, pings int }

func (r *rig) tally() tally {
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	return tally{r.dials, len(r.conns), r.pings}
}

// until returns how long it takes for a condition to hold.
func (r *rig) until(holds func() bool) time.Duration {
	r.t.Helper()
	began := time.Now()
	for synctest.Wait(); !holds(); synctest.Wait() {
		time.Sleep(10 * time.Millisecond)
		if time.Since(began) > time.Minute {
			r.t.Fatal("waited for a minute")
		}
	}
	return time.Since(began)
}

func TestABalancerThatPicksASilentGatewayTwiceCostsUnderTwoSeconds(t *testing.T) {
	inCall(t, func(r *rig) {
		first := r.conn()
		r.set(true, 2)
		r.stall()
		if took := r.until(func() bool { return r.conn() != first }); took > 1400*time.Millisecond {
			r.t.Errorf("the client reached a gateway after %v", took)
		}
		if r.conn().take()[0].GetResume() == nil || !first.isClosed() {
			r.t.Error("the client did not move its session")
		}
	}, oneURL)
}

func TestASlowGatewayIsKeptUntilAnotherAnswers(t *testing.T) {
	inCall(t, func(r *rig) {
		first := r.conn()
		r.set(true, 1000)
		r.stall()
		time.Sleep(30 * time.Second)
		if first.isClosed() {
			r.t.Fatal("the client gave up the only connection that it had")
		}
		if n := r.tally(); n.dials > 12 || n.pings < 6 {
			r.t.Errorf("%d dials and %d pings in 30 s", n.dials, n.pings)
		}
		r.set(false, 1000)
		r.feed(1, 11, 11, &signalpb.Event{Position: 11})
		r.wantGiven("epoch 1 frame 1", "epoch 1 frame 2", "event 11")
		time.Sleep(2 * beatInterval)
		dials := r.tally().dials
		time.Sleep(time.Minute)
		if r.conn() != first || r.tally().dials != dials {
			r.t.Error("the client went on dialling after its gateway had recovered")
		}
	})
}

func TestADialOverAVerySlowLinkIsNotCutShort(t *testing.T) {
	inRig(t, func(r *rig) {
		if took := r.until(func() bool { return r.tally().conns > 0 }); took > 5*time.Second {
			r.t.Errorf("a dial of 5 s took %v", took)
		}
	}, func(cfg *Config) {
		dial := cfg.Dial
		cfg.Dial = func(ctx context.Context, url string) (Conn, error) {
			select {
			case <-time.After(5 * time.Second):
				return dial(ctx, url)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	})
}

func TestARosterThatHoldsUpEveryPongGetsThroughInTheEnd(t *testing.T) {
	inRig(t, func(r *rig) {
		r.set(true, 0)
		conn, since := r.conn(), time.Now()
		took := r.until(func() bool {
			if r.conn() != conn {
				conn, since = r.conn(), time.Now()
			}
			return time.Since(since) >= 3*time.Second
		})
		if took > 15*time.Second {
			r.t.Errorf("no connection was given 3 s for %v", took)
		}
	})
}

func TestARosterOfAnySizeGetsThroughAtTwiceItsTimeOrSo(t *testing.T) {
	const download = 15 * time.Second
	inRig(t, func(r *rig) {
		r.set(true, 0)
		conn, since := r.conn(), time.Now()
		r.until(func() bool {
			if r.conn() != conn {
				conn, since = r.conn(), time.Now()
			}
			return time.Since(since) >= download
		})
	})
}

func TestABacklogOnAThinLinkIsReadThoughARequestWaitsBehindIt(t *testing.T) {
	const eachFeed = 1300 * time.Millisecond // 80 KiB at 500 kbit/s
	inCall(t, func(r *rig) {
		r.set(true, 0)
		r.SetAttributes(map[string]string{"state": "here"})
		for position := uint64(11); position < 41; {
			conn := r.conn()
			if conn.attachment == 0 {
				r.attach(1, false)
			}
			// What the link held already comes sooner.
			time.Sleep(eachFeed - time.Duration(position%2)*250*time.Millisecond)
			if r.conn() == conn {
				r.feed(1, position, position)
				position++
			}
		}
		if n := r.Stats().Resumes; n > 5 {
			r.t.Errorf("30 feeds took %d new connections", n)
		}
	})
}

func TestOneSilentGatewayDoesNotSlowTheLeavingOfTheNext(t *testing.T) {
	inCall(t, func(r *rig) {
		for range 4 {
			conn := r.conn()
			r.set(true, 0)
			r.step(r.probeGateway)
			if took := r.until(func() bool { return r.conn() != conn }); took > silence {
				r.t.Errorf("a silent gateway was trusted for %v", took)
			}
			r.set(false, 0)
			r.attach(1, false)
			r.step(func(time.Duration) { r.transport.ice.checkAt = 0 })
			for range 5 { // too often for any ping
				time.Sleep(500 * time.Millisecond)
				r.feed(1, 11, 11)
			}
		}
	})
}

func TestAPauseThatIsOverDoesNotSlowTheLeavingOfItsGateway(t *testing.T) {
	pong := func(r *rig, trip time.Duration) {
		r.step(func(now time.Duration) { r.ping(r.signal.conn, beatInterval, now) })
		time.Sleep(trip)
		r.step(func(now time.Duration) {
			pong := &signalpb.Ping{Nonce: uint64(r.signal.conn.pingSent)}
			r.receiveMessage(r.signal.conn, &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Pong{Pong: pong}}, now)
		})
	}
	for what, answerPromptly := range map[string]func(*rig){
		"ping": func(r *rig) { pong(r, 0) },
		"request": func(r *rig) {
			r.feed(1, 11, 11, &signalpb.Event{Position: 11, Actor: self, Counter: r.SetAttributes(nil).Counter})
		},
	} {
		inCall(t, func(r *rig) {
			conn := r.conn()
			r.set(true, 1000)
			pong(r, 4*time.Second)
			answerPromptly(r)
			if r.conn() != conn {
				r.t.Fatal("the gateway was left in its pause")
			}
			r.set(true, 0)
			r.step(r.probeGateway)
			if took := r.until(func() bool { return r.conn() != conn }); took > silence {
				r.t.Errorf("after its prompt answer to a %s, a silent gateway was trusted for %v", what, took)
			}
		})
	}
}

func TestTheAnswerToARepeatedRequestSaysNothingOfTheRoundTrip(t *testing.T) {
	inCall(t, func(r *rig) {
		request := r.SetAttributes(nil)
		r.attach(2, false)
		r.step(func(time.Duration) { r.signal.rtt = silence })
		r.feed(2, 11, 11, &signalpb.Event{Position: 11, Actor: self, Counter: request.Counter})
		r.wantState(request, "acknowledged")
		r.step(func(time.Duration) {
			if r.signal.rtt != silence {
				r.t.Errorf("the round trip is taken to be %v", r.signal.rtt)
			}
		})
	})
}

func TestAQuietClientWithoutSignallingShowsThatItIsPresent(t *testing.T) {
	inCall(t, func(r *rig) {
		r.set(false, 1000)
		_ = r.conn().Close()
		for range 24 {
			time.Sleep(beatInterval)
			r.answerCheck(1)
			if len(takeRTCP[*rtcp.ReceiverReport](r)) == 0 {
				r.t.Fatal("no SRTCP for 5 s")
			}
		}
		if r.Err() != nil {
			r.t.Error(r.Err())
		}
	})
}

func TestAfterACrashTheOldSocketIsLeftButNotInADrain(t *testing.T) {
	inCall(t, func(r *rig) {
		var sockets []int
		for epoch, seamless := range []bool{true, false} {
			r.takeDatagrams(stun.IsMessage)
			r.attach(uint64(2+epoch), seamless)
			sockets = append(sockets, r.takeDatagrams(stun.IsMessage)[0].socket)
		}
		if !slices.Equal(sockets, []int{1, 2}) {
			r.t.Errorf("after a drain and a crash the checks came from sockets %v", sockets)
		}
	})
}

func TestAResumeWaitsIfItIsToldTo(t *testing.T) {
	inCall(t, func(r *rig) {
		first := r.conn()
		r.closeWith(signalpb.Error_CODE_RESUME, time.Second)
		if took := r.until(func() bool { return r.conn() != first }); took < time.Second || took > 1510*time.Millisecond {
			r.t.Errorf("the client resumed after %v", took)
		}
	})
}

func TestAJoinThatNoGatewayAnswersIsSaidToWait(t *testing.T) {
	var r *rig
	inRig(t, func(rig *rig) {
		r = rig
		r.set(false, 1000)
		_ = r.conn().Close()
		time.Sleep(beatInterval)
		r.wantGiven("waits: true")
		first := r.conn()
		r.set(false, 0)
		r.until(func() bool { return r.conn() != first })
		r.attach(1, false)
		time.Sleep(2 * beatInterval)
		r.wantGiven("waits: false")
	}, func(cfg *Config) { cfg.OnWaiting = func(w *signalpb.Waiting) { r.note("waits: %v", w != nil) } })
}

func TestAGuestWhoHasHadAPongLeavesASilentGatewayAsSoonAsAnybody(t *testing.T) {
	inRig(t, func(r *rig) {
		for range 6 {
			conn := r.conn()
			r.say(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_WaitingRoom{WaitingRoom: &signalpb.WaitingRoom{}}})
			time.Sleep(beatInterval)
			r.set(true, 0)
			r.step(r.probeGateway)
			if took := r.until(func() bool { return r.conn() != conn }); took > silence {
				r.t.Fatalf("a silent gateway was trusted for %v", took)
			}
			r.set(false, 0)
		}
	})
}

func TestAClientThatNeedsNothingAddsNoDialToAJam(t *testing.T) {
	inCall(t, func(r *rig) {
		r.step(func(time.Duration) { r.transport.ice.checkAt = 0 })
		r.set(true, 0)
		for range beatInterval/time.Second + 1 { // A routine ping's pong is a second late.
			r.sendRTCP(&rtcp.ReceiverReport{SSRC: audioSSRC})
			time.Sleep(time.Second)
		}
		if n := r.tally().dials - 1; n > 0 {
			r.t.Errorf("%d dials in a jam", n)
		}
	})
}

func TestARequestThatMeetsTheStartOfAJamAddsNoDial(t *testing.T) {
	inCall(t, func(r *rig) {
		r.set(true, 0)
		r.SetAttributes(map[string]string{"a": "b"})
		r.sendRTCP(&rtcp.ReceiverReport{SSRC: audioSSRC})
		time.Sleep(time.Second)
		if r.tally().dials > 1 {
			r.t.Errorf("%d dials in a jam", r.tally().dials-1)
		}
	})
}

// A busy feed makes routine pings needless, so nothing else would show that the jam is over.
func TestOneLatePongDoesNotMakeAGatewaySlowForGood(t *testing.T) {
	inCall(t, func(r *rig) {
		r.step(func(time.Duration) { r.signal.conn.slow, r.transport.ice.checkAt = true, 0 })
		for range 13 {
			time.Sleep(500 * time.Millisecond)
			r.feed(1, 11, 11)
		}
		r.step(func(time.Duration) {
			if r.signal.conn.slow {
				r.t.Error("a request would still wait a beat for a silent gateway")
			}
		})
	})
}

func TestAPongThatCouldWaitIsDueAsSoonAsTheClientNeedsItsGateway(t *testing.T) {
	for name, c := range map[string]struct {
		need   func(*rig)
		within time.Duration
	}{
		"nothing": {func(*rig) {}, beatInterval},
		"a request in a jam": {func(r *rig) {
			r.step(func(time.Duration) { r.signal.conn.slow = true })
			r.SetAttributes(map[string]string{"a": "b"})
		}, beatInterval},
		"a request":     {func(r *rig) { r.SetAttributes(map[string]string{"a": "b"}) }, silence + idleInterval},
		"media stopped": {(*rig).stall, 2 * silence},
	} {
		inCall(t, func(r *rig) {
			r.step(func(time.Duration) { r.transport.ice.checkAt = 0 })
			r.set(true, 0)
			first, pings := r.conn(), r.tally().pings
			hearing := func(until func() bool) time.Duration {
				return r.until(func() bool {
					if name != "media stopped" || r.tally().pings == pings {
						r.sendRTCP(&rtcp.ReceiverReport{SSRC: audioSSRC})
					}
					return until()
				})
			}
			hearing(func() bool { return r.tally().pings > pings })
			c.need(r)
			if took := hearing(func() bool { return r.conn() != first }); took > c.within+20*time.Millisecond || took < c.within/3 {
				r.t.Errorf("with %s, the gateway was left after %v", name, took)
			}
		})
	}
}

func TestABalancerThatKeepsPickingASilentGatewayCostsUnderTwoSeconds(t *testing.T) {
	knownbug.Expect(t, "reached a gateway after")
	inCall(t, func(r *rig) {
		first := r.conn()
		r.set(true, 6) // With one of two gateways frozen, that is the lot of one client in 64.
		r.stall()
		if took := r.until(func() bool { return r.conn() != first }); took > 2*time.Second {
			r.t.Errorf("the client reached a gateway after %v", took)
		}
	}, oneURL)
}
