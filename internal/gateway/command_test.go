package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestACommandNamesTheMeetingThatItFirstFound(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		r.store.move([]string{"r"}, r.workers[0])
		status := r.call("DELETE", "/rooms/r", "", "")
		first := r.workers[0].next().GetCommand()

		r.store.delete("r")
		r.store.move([]string{"r"}, r.workers[1])
		s := r.workers[1].next()
		if second := s.GetCommand(); first.GetMeetingId() != firstEpoch || second.GetMeetingId() != firstEpoch || second.GetEpoch() != firstEpoch+1 || !second.GetMeetingIdImplied() {
			t.Fatalf("the first meeting's owner got %v, and the second's %v", first, second)
		}
		over := &signalpb.Event{Kind: &signalpb.Event_Rejected{Rejected: &signalpb.Error{Code: signalpb.Error_CODE_NOT_FOUND}}}
		s.send(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Outcome{Outcome: over}})
		if got := take(t, status); got != http.StatusNotFound {
			t.Errorf("the call got %d", got)
		}
	})
}

func TestACommandThatAnOutageHoldsIsAnsweredWithinASecond(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.store.move([]string{"r"}, r.workers[0])
		status := r.call("DELETE", "/rooms/r", "", "")
		r.workers[0].next()
		r.setStore(false)
		within(t, time.Second, "the answer", func() {
			if got := take(t, status); got != http.StatusGatewayTimeout {
				t.Errorf("a change that may yet commit got %d", got)
			}
		})
	})
}

func TestAFirstTryIsDatedLateByTheStoresDistanceAndNotByItsOwnDelay(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		const roundTrip = 100 * time.Millisecond
		r.store.move([]string{"r"}, r.workers[0])
		r.store.delay.Store(int64(roundTrip))
		r.startGateway()
		time.Sleep(2 * time.Second)
		r.store.delay.Store(int64(3 * roundTrip))
		began := time.Now()
		status := r.call("POST", "/rooms/r/end", "", "")
		s := r.workers[0].next()
		if late := time.UnixMicro(s.GetCommand().GetFirstTriedUs()).Sub(began); (late - roundTrip).Abs() > 10*time.Millisecond {
			t.Errorf("it is dated %v after it was made, want %v", late, roundTrip)
		}
		r.store.delay.Store(0)
		s.decide(rejected(signalpb.Error_CODE_NOT_FOUND, "the room has no meeting"))
		wantStatus(t, status, http.StatusNotFound)
	})
}
