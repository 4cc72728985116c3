package client

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func wantCode(t *testing.T, err error, code signalpb.Error_Code) {
	t.Helper()
	if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != code {
		t.Errorf("got %v, want %v", err, code)
	}
}

func TestARejoinPublishesTheTracksAgainUntilTheyAreTaken(t *testing.T) {
	inCall(t, func(r *rig) {
		secret := r.session.secret
		track := r.publish(TrackConfig{Source: signalpb.Source_SOURCE_CAMERA})
		pending := track.SetMuted(true)
		r.closeWith(signalpb.Error_CODE_REJOIN, 0)
		r.wantState(pending, "undecided")
		if join := r.one().GetJoin(); join.GetRetry() || bytes.Equal(join.GetSecret(), secret[:]) {
			r.t.Errorf("the join is %v", join)
		}
		r.attach(2, false)
		for counter := uint64(1); counter <= 2; counter++ {
			if request := r.one().GetRequest(); request.GetCounter() != counter || !request.GetChange().GetPublish().GetMuted() {
				r.t.Errorf("the request is %v", request)
			}
			r.refuse(counter)
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestNoRequestCrossesIntoTheNextMeetingOfTheRoom(t *testing.T) {
	inCall(t, func(r *rig) {
		ended := r.publish(TrackConfig{Source: signalpb.Source_SOURCE_CAMERA})
		ended.Unpublish()
		r.closeWith(signalpb.Error_CODE_REJOIN, 0)
		r.one()
		requests := []*Request{r.Remove(2), r.Mute(1), r.SendMessage(2, "private", nil), r.Subscribe(0, 1, 0), r.EndRoom()}
		r.attach(2, false)
		requests = append(requests, ended.Unpublish(), ended.SetMuted(true), r.Remove(0))
		if sent := r.conn().take(); len(sent) > 0 {
			r.t.Errorf("the next meeting was sent %v", sent)
		}
		for _, request := range requests {
			r.wantState(request, "refused")
		}
		r.wantState(r.Remove(2), "pending")
	})
}

func TestSomebodyWhoIsLeavingDoesNotJoinAgain(t *testing.T) {
	inCall(t, func(r *rig) {
		r.Leave()
		r.closeWith(signalpb.Error_CODE_REJOIN, 0)
		if !errors.Is(r.Err(), ErrLeft) {
			r.t.Errorf("the client's error is %v", r.Err())
		}
	})
}

// forgottenWhileAway answers a resume as a gateway does in a new era of the store.
func (r *rig) forgottenWhileAway() {
	_ = r.conn().Close()
	r.one()
	r.closeWith(signalpb.Error_CODE_REJOIN, 0)
}

func TestSomebodyWhoMayHaveBeenRemovedDoesNotComeBackUnasked(t *testing.T) {
	inCall(t, func(r *rig) {
		r.forgottenWhileAway()
		wantCode(r.t, r.Err(), signalpb.Error_CODE_REJOIN)
	})
}

func TestEachEndHasItsOwnError(t *testing.T) {
	left := func(reason signalpb.Leave_Reason) *signalpb.Event {
		return &signalpb.Event{Position: 11, Kind: &signalpb.Event_Left{Left: &signalpb.Leave{Participant: self, Reason: reason}}}
	}
	for want, last := range map[error]*signalpb.Event{
		ErrRemoved: left(signalpb.Leave_REASON_REMOVED), ErrReplaced: left(signalpb.Leave_REASON_REPLACED), ErrTimedOut: left(signalpb.Leave_REASON_TIMED_OUT),
		ErrRoomEnded: {Position: 11, Kind: &signalpb.Event_Ended{Ended: &signalpb.End{}}},
	} {
		inCall(t, func(r *rig) {
			r.feed(1, 11, 11, last)
			if !errors.Is(r.Err(), want) {
				r.t.Errorf("got %v, want %v", r.Err(), want)
			}
			wantCode(r.t, r.Err(), signalpb.Error_CODE_GONE)
		})
	}
}

func TestARejoinEmptiesTheListsOfTheLastSession(t *testing.T) {
	var r *rig
	inCall(t, func(rig *rig) {
		r = rig
		r.say(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Guests{Guests: &signalpb.Guests{Guests: []*signalpb.Guest{{}}}}})
		r.say(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Qualities{Qualities: &signalpb.Qualities{Participants: []*signalpb.Quality{{}}}}})
		r.say(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Talkers{Talkers: &signalpb.Talkers{Tracks: []uint32{1}}}})
		r.attach(2, false) // A successor says itself who talks.
		r.wantGiven("1 guests", "1 qualities", "1 talkers", "0 guests", "0 qualities")
		r.say(&signalpb.ServerMessage{Epoch: 2, Kind: &signalpb.ServerMessage_Guests{Guests: &signalpb.Guests{Guests: []*signalpb.Guest{{}}}}})
		r.say(&signalpb.ServerMessage{Epoch: 2, Kind: &signalpb.ServerMessage_Qualities{Qualities: &signalpb.Qualities{Participants: []*signalpb.Quality{{}}}}})
		r.wantGiven("1 guests", "1 qualities")
		r.closeWith(signalpb.Error_CODE_REJOIN, 0)
		r.attach(3, false)
		r.wantGiven("0 talkers", "0 guests", "0 qualities", "joined")
	}, func(cfg *Config) {
		cfg.OnGuests = func(list []*signalpb.Guest) { r.note("%d guests", len(list)) }
		cfg.OnQualities = func(list []*signalpb.Quality) { r.note("%d qualities", len(list)) }
		cfg.OnTalkers = func(list []uint32) { r.note("%d talkers", len(list)) }
		cfg.OnJoined = func(uint32, *signalpb.Roster) {
			if r != nil {
				r.note("joined")
			}
		}
	})
}

func TestARejoinNamesTheLastSessionUntilThereIsAnother(t *testing.T) {
	inRig(t, func(r *rig) {
		first := r.one().GetJoin()
		r.attachAs(7, &signalpb.Attached{Roster: &signalpb.Roster{Life: 5}})
		time.Sleep(drainHold)
		for range 2 {
			r.closeWith(signalpb.Error_CODE_REJOIN, 0)
			if got := r.one().GetJoin().GetPrevious(); first.Previous != nil || got.GetLife() != 5 || got.GetParticipant() != self {
				r.t.Errorf("the first join names %v, and a later one %v", first.Previous, got)
			}
		}
	})
}
