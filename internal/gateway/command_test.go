package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// endRoom makes the admin call in the background, and delivers its status.
func (r *rig) endRoom(name string) <-chan int {
	request, err := http.NewRequestWithContext(r.t.Context(), http.MethodDelete, r.url+"/v1/rooms/"+name, nil)
	must(r.t, err)
	request.Header.Set("Authorization", "Bearer "+r.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}}))
	request.Close = true
	status := make(chan int, 1)
	go func() {
		if response, err := r.http.Do(request); err == nil {
			_ = response.Body.Close()
			status <- response.StatusCode
		}
	}()
	return status
}

func TestACommandNamesTheMeetingThatItFirstFound(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		r.store.move([]string{"r"}, r.workers[0])
		status := r.endRoom("r")
		first := r.workers[0].next().GetCommand()

		r.store.delete("r")
		r.store.move([]string{"r"}, r.workers[1])
		s := r.workers[1].next()
		if second := s.GetCommand(); first.GetLife() != firstEpoch || second.GetLife() != firstEpoch || second.GetEpoch() != firstEpoch+1 {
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
		status := r.endRoom("r")
		r.workers[0].next()
		r.setStore(false)
		within(t, time.Second, "the answer", func() {
			if got := take(t, status); got != http.StatusGatewayTimeout {
				t.Errorf("a change that may yet commit got %d", got)
			}
		})
	})
}
