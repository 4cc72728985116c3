package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func (r *rig) attachAs(epoch uint64, a *signalpb.Attached) {
	a.Attachment, a.Room, a.Participant, a.Route = 1, "room", self, routeOf(epoch)
	r.say(&signalpb.ServerMessage{Epoch: epoch, Kind: &signalpb.ServerMessage_Attached{Attached: a}})
}

func (r *rig) hold(epoch uint64) {
	r.say(&signalpb.ServerMessage{Epoch: epoch, Kind: &signalpb.ServerMessage_WaitingRoom{WaitingRoom: &signalpb.WaitingRoom{}}})
	time.Sleep(drainHold)
}

func TestARepeatedJoinSaysItsAgeAndTheMeetingThatItWaitedFor(t *testing.T) {
	inRig(t, func(r *rig) {
		first := r.one().GetJoin()
		r.hold(5)
		time.Sleep(7*time.Second - drainHold)
		_ = r.conn().Close()
		if second := r.one().GetJoin(); first.AgeMs == nil || first.GetAgeMs() != 0 || second.GetAgeMs() != 7000 || second.GetLife() != 5 {
			r.t.Errorf("the joins were %v and %v", first, second)
		}
	})
}

func TestASessionEndsIfItsMeetingHasChanged(t *testing.T) {
	inRig(t, func(r *rig) {
		r.attachAs(1, &signalpb.Attached{Life: 1, Roster: &signalpb.Roster{Life: 1, Position: 10}})
		_ = r.conn().Close()
		if m := r.one(); m.GetResume().GetLife() != 1 || m.GetPosition() != 10 {
			r.t.Errorf("the resume is %v", m)
		}
		r.attachAs(2, &signalpb.Attached{Life: 2})
		if !errors.Is(r.Err(), ErrRoomEnded) {
			r.t.Errorf("the client's error is %v", r.Err())
		}
	})
}

func TestMessagesFromBeforeTheRosterComeAheadOfTheFeed(t *testing.T) {
	inRig(t, func(r *rig) {
		r.attachAs(1, &signalpb.Attached{Roster: &signalpb.Roster{Position: 10}, Missed: []*signalpb.Event{{Position: 7}, {Position: 9}}})
		r.feed(1, 11, 11, &signalpb.Event{Position: 11})
		r.wantGiven("event 7", "event 9", "event 11")
	})
}

func TestAGuestCanLeave(t *testing.T) {
	inRig(t, func(r *rig) {
		r.one()
		r.hold(1)
		leave := r.Leave()
		if m := r.one(); m.GetRequest().GetChange().GetLeave() == nil {
			r.t.Errorf("the client sent %v", m)
		}
		r.closeWith(signalpb.Error_CODE_GONE, 0)
		if !errors.Is(r.Err(), ErrLeft) || leave.Wait(r.t.Context()) != nil {
			r.t.Errorf("the client's error is %v", r.Err())
		}
	})
}

func TestAGuestWhoAsksEarlyAndGetsNoAnswerLeavesAllTheSame(t *testing.T) {
	inRig(t, func(r *rig) {
		leave := r.Leave()
		r.hold(1)
		time.Sleep(leaveTimeout)
		if !r.conn().isClosed() || !errors.Is(r.Err(), ErrLeft) || !errors.Is(leave.Wait(r.t.Context()), ErrUndecided) {
			r.t.Errorf("the client's error is %v", r.Err())
		}
	})
}

func TestAJoinThatOutlastsItsTokenAsksForAnotherOnce(t *testing.T) {
	inRig(t, func(r *rig) {
		_ = r.conn().Close()
		r.closeWith(signalpb.Error_CODE_UNAUTHENTICATED, 0)
		if join := r.one().GetJoin(); join.GetToken() != "fresh" {
			r.t.Errorf("the join is %v", join)
		}
		r.closeWith(signalpb.Error_CODE_UNAUTHENTICATED, 0)
		wantCode(r.t, r.Err(), signalpb.Error_CODE_UNAUTHENTICATED)
	}, func(cfg *Config) {
		cfg.RefreshToken = func(context.Context) (string, error) { return "fresh", nil }
	})
}

func TestAJoinThatOutlastsItsTokenInAShortWaitAsksForAnother(t *testing.T) {
	inRig(t, func(r *rig) {
		time.Sleep(2 * time.Second)
		r.closeWith(signalpb.Error_CODE_UNAUTHENTICATED, 0)
		if r.Err() != nil {
			r.t.Errorf("it gave up: %v", r.Err())
		}
	}, func(cfg *Config) {
		cfg.RefreshToken = func(context.Context) (string, error) { return "fresh", nil }
	})
}

// She may have been admitted at that moment, and is then in the room until she times out.
func TestAGuestsLeaveIsNotAcknowledgedWithoutAnAnswer(t *testing.T) {
	for name, silence := range map[string]func(*rig){
		"a slow owner":         func(*rig) { time.Sleep(2 * leaveTimeout) },
		"a gateway that stops": func(r *rig) { r.closeWith(signalpb.Error_CODE_RESUME, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, func(r *rig) {
				r.one()
				r.hold(1)
				leave := r.Leave()
				silence(r)
				if !errors.Is(r.Err(), ErrLeft) {
					r.t.Errorf("the client's error is %v", r.Err())
				}
				r.wantState(leave, "undecided")
			})
		})
	}
}

func TestAJoinWhoseTokenAgedBehindDeadGatewaysAsksForAnother(t *testing.T) {
	var dialled atomic.Bool
	inRig(t, func(r *rig) {
		for !dialled.Load() {
			time.Sleep(time.Millisecond)
		}
		r.closeWith(signalpb.Error_CODE_UNAUTHENTICATED, 0)
		if r.Err() != nil || r.one().GetJoin().GetToken() != "fresh" {
			r.t.Errorf("the client did not join with a fresh token, and its error is %v", r.Err())
		}
	}, func(cfg *Config) {
		dial, back := cfg.Dial, time.Now().Add(8*time.Second)
		cfg.RefreshToken = func(context.Context) (string, error) { return "fresh", nil }
		cfg.Dial = func(ctx context.Context, url string) (Conn, error) {
			if time.Now().Before(back) {
				return nil, errors.New("connection refused")
			}
			defer dialled.Store(true)
			return dial(ctx, url)
		}
	})
}
