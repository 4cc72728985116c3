package client

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// probe has the gateway send the client elsewhere, and returns the new connection.
func (r *rig) probe(first *pipe) *pipe {
	r.t.Helper()
	first.say(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_TryElsewhere{TryElsewhere: &signalpb.TryElsewhere{}}})
	second := r.conn()
	if second == first || second.url == first.url || !r.one().GetResume().GetProbe() || first.isClosed() {
		r.t.Fatal("the client did not probe the other gateway beside its own")
	}
	return second
}

func TestAProbeIsTakenOnlyWhenTheOwnerAnswersIt(t *testing.T) {
	inCall(t, func(r *rig) {
		first := r.conn()
		r.attach(2, false)
		for _, dud := range []func(){
			func() { r.closeWith(signalpb.Error_CODE_RESUME, 0) },
			func() { r.attach(1, false) },
			func() { time.Sleep(dialTimeout) },
		} {
			second := r.probe(first)
			dud()
			if !second.isClosed() || first.isClosed() {
				r.t.Fatal("the client did not stay")
			}
		}

		second := r.probe(first)
		request := r.Subscribe(0, 1, 0)
		event := &signalpb.Event{Position: 11}
		first.say(&signalpb.ServerMessage{Epoch: 2, Kind: &signalpb.ServerMessage_Feed{Feed: &signalpb.Feed{First: 11, Last: 11, Events: []*signalpb.Event{event}}}})
		r.attach(3, false)
		if !first.isClosed() || !r.one().GetRequest().GetRetry() {
			r.t.Error("the client did not move with its request")
		}
		r.feed(3, 11, 12, event, &signalpb.Event{Position: 12, Actor: self, Counter: request.Counter})
		r.wantGiven("event 11", "event 12")
		r.wantState(request, "acknowledged")
		time.Sleep(2 * dialTimeout)
		if second.isClosed() {
			r.t.Error("the probe's deadline outlived it")
		}
	})
}

func TestAProbeBringsWordOfARemoval(t *testing.T) {
	inCall(t, func(r *rig) {
		r.probe(r.conn())
		r.closeWith(signalpb.Error_CODE_GONE, 0)
		wantCode(r.t, r.Err(), signalpb.Error_CODE_GONE)
	})
}

func TestTheApplicationIsToldWhyItWaits(t *testing.T) {
	var told []string
	inCall(t, func(r *rig) {
		wait := func(reason signalpb.Waiting_Reason) {
			r.say(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Waiting{Waiting: &signalpb.Waiting{Reason: reason, Message: "outage"}}})
		}
		request := r.Subscribe(0, 1, 0)
		wait(signalpb.Waiting_REASON_OUTAGE)
		r.attach(1, false)
		r.wantState(request, "pending")
		wait(signalpb.Waiting_REASON_UNSPECIFIED)
		wait(signalpb.Waiting_REASON_OUTAGE)
		_ = r.conn().Close()
		r.conn()
		if !slices.Equal(told, []string{"outage", "", "outage", ""}) {
			r.t.Errorf("the application was told %q", told)
		}
	}, func(cfg *Config) { cfg.OnWaiting = func(w *signalpb.Waiting) { told = append(told, w.GetMessage()) } })
}

func TestTheSuccessorsProofIsCarriedToTheOldOwner(t *testing.T) {
	inCall(t, func(r *rig) {
		route := routeOf(2)
		route.IcePassword, route.Succession = "another", []byte("proof")
		r.attachWith(2, route, false)
		time.Sleep(time.Second)
		sent := slices.DeleteFunc(r.takeDatagrams(stun.IsMessage), func(d sentDatagram) bool { return d.to != workerOf(1) })
		if len(sent) != 3 {
			r.t.Fatalf("the old owner got %d datagrams", len(sent))
		}
		m := &stun.Message{Raw: sent[0].data}
		if err := m.Decode(); err != nil {
			r.t.Fatal(err)
		}
		if m.Type.Class != stun.ClassIndication || string(must(m.Get(successionAttribute))) != "proof" ||
			string(must(m.Get(stun.AttrUsername))) != "ufrag1:lantern" || stun.NewShortTermIntegrity("password").Check(m) != nil {
			r.t.Errorf("the notice is %v", m)
		}
	})
}

func TestRequestsBoundToAMeetingDoNotOutliveIt(t *testing.T) {
	inCall(t, func(r *rig) {
		before := r.In(r.Roster().Life)
		r.closeWith(signalpb.Error_CODE_REJOIN, 0)
		r.one()
		r.say(&signalpb.ServerMessage{Epoch: 9, Kind: &signalpb.ServerMessage_Attached{Attached: &signalpb.Attached{
			Attachment: 1, Participant: 1, Roster: &signalpb.Roster{Life: 9},
		}}})
		wantCode(r.t, before.Remove(2).Wait(r.t.Context()), signalpb.Error_CODE_REJOIN)
		r.In(r.Session().Life).Remove(3)
		if leave := r.one().GetRequest().GetChange().GetLeave(); leave.GetParticipant() != 3 {
			r.t.Errorf("the client sent %v", leave)
		}
	})
}

func TestTheApplicationDecidesWhoJoinsAgain(t *testing.T) {
	removed := errors.New("she was removed")
	for _, verdict := range []error{nil, removed} {
		inCall(t, func(r *rig) {
			r.forgottenWhileAway()
			time.Sleep(time.Second)
			if verdict == nil && r.one().GetJoin().GetToken() != "fresh" {
				r.t.Error("the client did not join with the fresh token")
			}
			synctest.Wait()
			if !errors.Is(r.Err(), verdict) {
				r.t.Errorf("the client's error is %v, want %v", r.Err(), verdict)
			}
		}, func(cfg *Config) {
			cfg.RefreshToken = func(context.Context) (string, error) {
				time.Sleep(time.Second)
				return "fresh", verdict
			}
		})
	}
}

func TestAJoinThatIsPassedOnStaysAFirstAttemptAndAsksForAnAnswerInTheEnd(t *testing.T) {
	inRig(t, func(r *rig) {
		began := time.Now()
		for range joinProbes {
			conn := r.conn()
			if join := r.one().GetJoin(); !join.GetProbe() || join.GetRetry() {
				r.t.Fatalf("got %v", join)
			}
			r.say(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_TryElsewhere{TryElsewhere: &signalpb.TryElsewhere{}}})
			r.until(func() bool { return r.conn() != conn })
			if r.conn().url == conn.url {
				r.t.Error("it dialled the same gateway")
			}
		}
		if join := r.one().GetJoin(); join.GetProbe() || join.GetRetry() || time.Since(began) > 100*time.Millisecond || r.Stats().JoinsRefused > 0 {
			r.t.Errorf("after %v, got %v", time.Since(began), join)
		}
	})
}

func TestAJoinOnASlowLinkAsksForAnAnswerWithinASecond(t *testing.T) {
	inRig(t, func(r *rig) {
		began := time.Now()
		for conn := r.conn(); r.one().GetJoin().GetProbe(); conn = r.conn() {
			time.Sleep(280 * time.Millisecond)
			r.say(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_TryElsewhere{TryElsewhere: &signalpb.TryElsewhere{}}})
			r.until(func() bool { return r.conn() != conn })
		}
		if took := time.Since(began); took > time.Second {
			r.t.Errorf("it took %v", took)
		}
	})
}

// Bug 4820. A zone is frozen, and its people have filled some of the gateways that are left.
func TestAJoinIsStillPassedOnAfterDialsThatGotNoAnswer(t *testing.T) {
	inRig(t, func(r *rig) {
		full := r.conn()
		r.mu.Lock()
		r.hangs = 2
		r.mu.Unlock()
		r.say(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_TryElsewhere{TryElsewhere: &signalpb.TryElsewhere{}}})
		r.until(func() bool { return r.conn() != full })
		if join := r.one().GetJoin(); !join.GetProbe() {
			r.t.Errorf("a second full gateway would refuse %v", join)
		}
	})
}
