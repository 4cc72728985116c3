package gateway_test

import (
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// call makes an admin call in the background, with an idempotency key unless that is "", and delivers its status.
func (r *rig) call(method, path, body, key string) <-chan int {
	request, err := http.NewRequestWithContext(r.t.Context(), method, r.url+"/v1"+path, strings.NewReader(body))
	must(r.t, err)
	request.Header.Set("Authorization", "Bearer "+r.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}}))
	request.Close = true
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	return r.start(request)
}

func (r *rig) start(request *http.Request) <-chan int {
	status := make(chan int, 1)
	go func() {
		if response, err := r.http.Do(request); err == nil {
			_ = response.Body.Close()
			status <- response.StatusCode
		}
	}()
	return status
}

func (s session) decide(outcome *signalpb.Event) {
	s.send(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Outcome{Outcome: outcome}})
}

func rejected(code signalpb.Error_Code, message string) *signalpb.Event {
	return &signalpb.Event{Kind: &signalpb.Event_Rejected{Rejected: &signalpb.Error{Code: code, Message: message}}}
}

func wantStatus(t *testing.T, status <-chan int, want int) {
	t.Helper()
	if got := take(t, status); got != want {
		t.Errorf("the call got %d, want %d", got, want)
	}
}

const wholeRoom = `{"name": "r", "metadata": "agenda", "policy": {"waiting_room": true}}`

func TestMakingARoomIsOneCommandAndNeverFalselyRefused(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		wantStatus(t, r.call("POST", "/rooms", `{"name": "r", "policy": {"max_participants": 9999}}`, ""), http.StatusRequestEntityTooLarge)
		if asked := r.store.locates.Load(); asked != 0 {
			t.Errorf("a call that was refused asked %d times for a room", asked)
		}
		status := r.call("POST", "/rooms", wholeRoom, "")
		s := r.workers[0].next()
		if command := s.GetCommand(); !command.GetChange().GetPolicy().GetWaitingRoom() || command.GetMetadata() != "agenda" || !command.GetRetry() {
			t.Fatalf("the owner got %v", command)
		}
		// The store answers no read.
		s.decide(&signalpb.Event{Position: 3, Kind: &signalpb.Event_Metadata{Metadata: &signalpb.Metadata{}}})
		r.setStore(false)
		wantStatus(t, status, http.StatusGatewayTimeout)
		wantStatus(t, r.call("POST", "/rooms", wholeRoom, ""), http.StatusServiceUnavailable)
		wantStatus(t, r.call("POST", "/rooms", `{"name": "r", "expected_size": 9}`, "key"), http.StatusGatewayTimeout)
	})
}

// Gateways of the previous release have had every keyed POST /rooms logged under this id, whatever its body was.
func TestAKeyedRoomIsMadeUnderTheIdOfThePreviousRelease(t *testing.T) {
	sum := sha256.Sum256([]byte(`"POST" "/v1/rooms" "key"`))
	inRig(t, 1, func(t *testing.T, r *rig) {
		for _, body := range []string{`{"name": "r"}`, `{"name": "r", "policy": {"locked": true}}`, wholeRoom} {
			r.call("POST", "/rooms", body, "key")
			if got := r.workers[0].next().GetCommand(); got.GetId() != binary.BigEndian.Uint64(sum[:])|1 {
				t.Errorf("for %s the owner got %v", body, got)
			}
		}
	})
}
