package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// In these tests the cluster's upgrade is not finished. An owner may then be of the previous release,
// which logs no 404 between meetings, and tells which meeting a call is for only by its life.

func TestTheRepeatOfACallThatReachedNoOwnerIsForItsMeeting(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.store.move([]string{"r"}, r.workers[0])
		r.enter("r", 1)
		r.outage()
		wantStatus(t, r.call("DELETE", "/rooms/r", "", "key"), http.StatusGatewayTimeout)
		r.setStore(true)
		r.store.move([]string{"r"}, r.workers[0])
		r.workers[0].next().accept(1)
		time.Sleep(time.Second)
		busy, ended := rejected(signalpb.Error_CODE_UNAVAILABLE, "not now"), rejected(signalpb.Error_CODE_NOT_FOUND, "the room has ended")
		for _, c := range []struct {
			key    string
			life   uint64
			answer *signalpb.Event
			status int
		}{
			{"key", firstEpoch, busy, http.StatusServiceUnavailable},
			{"key", firstEpoch, ended, http.StatusNotFound},
			{"key", 1, ended, http.StatusNotFound}, // After a 404 it is for no meeting at all.
			{"another", firstEpoch + 1, ended, http.StatusNotFound},
		} {
			status := r.call("DELETE", "/rooms/r", "", c.key)
			s := r.workers[0].next()
			if s.GetCommand().GetLife() != c.life {
				t.Errorf("under %q the owner got %v, want the life %d", c.key, s.ToWorker, c.life)
			}
			s.decide(c.answer)
			wantStatus(t, status, c.status)
		}
	})
}

func TestTheRepeatOfACallThatFoundNoMeetingIsForNoLaterOne(t *testing.T) {
	for name, refuse := range map[string]func(*rig) <-chan int{
		"no log": func(r *rig) <-chan int { return r.call("DELETE", "/rooms/r", "", "key") },
		"an ended meeting": func(r *rig) <-chan int {
			r.store.move([]string{"r"}, r.workers[0])
			status := r.call("DELETE", "/rooms/r", "", "key")
			r.workers[0].next().decide(rejected(signalpb.Error_CODE_NOT_FOUND, "the room has ended"))
			return status
		},
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, 1, func(t *testing.T, r *rig) {
				wantStatus(t, refuse(r), http.StatusNotFound)
				r.store.move([]string{"r"}, r.workers[0])
				for range 2 {
					status := r.call("DELETE", "/rooms/r", "", "key")
					s := r.workers[0].next()
					if c := s.GetCommand(); c.GetLife() == 0 || !epochs.MeetingID(firstEpoch).Follows(epochs.Epoch(c.GetLife())) || c.GetLifeImplied() {
						t.Errorf("a later meeting would take %v", c)
					}
					s.decide(rejected(signalpb.Error_CODE_NOT_FOUND, "the room has ended"))
					wantStatus(t, status, http.StatusNotFound)
				}
			})
		})
	}
}
