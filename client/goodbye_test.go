package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// giveUp ends the application's wait for Join.
func (r *rig) giveUp() error {
	ctx, cancel := context.WithCancel(r.t.Context())
	cancel()
	return r.Join(ctx)
}

func TestAJoinThatMayYetCommitIsWithdrawn(t *testing.T) {
	for name, stop := range map[string]func(*rig){
		"its context ends": func(r *rig) { _ = r.giveUp() },
		"Leave and Close":  func(r *rig) { r.Leave(); r.Close() },
		"Close":            func(r *rig) { r.Close() },
	} {
		inRig(t, func(r *rig) {
			r.one()
			stop(r)
			if r.one().GetGoodbye() == nil || !r.conn().isClosed() {
				r.t.Errorf("%s: the client did not say goodbye and hang up", name)
			}
		})
	}
}

func TestOnlyAJoinThatCannotCommitIsCalledRefused(t *testing.T) {
	for _, refused := range []bool{false, true} {
		inRig(t, func(r *rig) {
			outage := &signalpb.Waiting{Reason: signalpb.Waiting_REASON_OUTAGE}
			r.say(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Waiting{Waiting: outage}})
			if refused {
				r.closeWith(signalpb.Error_CODE_UNAVAILABLE, time.Second)
			}
			err := r.giveUp()
			if _, isRefusal := errors.AsType[*Error](err); isRefusal != refused || errors.Is(err, ErrUndecided) == refused {
				r.t.Errorf("refused: %v, and Join returns %v", refused, err)
			}
		})
	}
}

func TestEveryTryOfAJoinSaysWhenTheApplicationAsked(t *testing.T) {
	inRig(t, func(r *rig) {
		r.one()
		for n, code := range []signalpb.Error_Code{signalpb.Error_CODE_UNAVAILABLE, signalpb.Error_CODE_REJOIN} {
			r.closeWith(code, time.Second)
			time.Sleep(2 * time.Second)
			if join, least := r.one().GetJoin(), uint32(1000+2000*n); join.GetAgeMs() != 0 || join.DelayMs < least || join.DelayMs > least+500 {
				r.t.Errorf("after %v the join has an age of %d ms and a delay of %d ms", code, join.GetAgeMs(), join.DelayMs)
			}
		}
	})
}

func TestAGuestLearnsWhyHerWaitIsOver(t *testing.T) {
	for want, why := range map[error]*signalpb.Error{ErrRoomEnded: {Ended: true}, ErrReplaced: {Replaced: true}} {
		inRig(t, func(r *rig) {
			why.Code = signalpb.Error_CODE_GONE
			r.say(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: why}})
			if !errors.Is(r.Err(), want) {
				r.t.Errorf("the client ends with %v, want %v", r.Err(), want)
			}
		})
	}
}

func TestAGuestIsToldWhileNoGatewayAnswers(t *testing.T) {
	var current *rig
	inRig(t, func(r *rig) {
		current = r
		knock := &signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_WaitingRoom{WaitingRoom: &signalpb.WaitingRoom{}}}
		r.say(knock)
		time.Sleep(3 * beatInterval)
		r.wantGiven()
		r.set(true, 1000)
		_ = r.conn().Close()
		time.Sleep(3 * beatInterval)
		r.wantGiven("waiting: true")
		r.set(false, 0)
		time.Sleep(2 * dialTimeout)
		r.say(knock)
		r.wantGiven("waiting: false")
	}, func(cfg *Config) { cfg.OnWaiting = func(w *signalpb.Waiting) { current.note("waiting: %v", w != nil) } })
}
