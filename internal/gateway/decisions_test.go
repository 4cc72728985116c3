package gateway_test

import (
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// call makes an admin call in the background, with an idempotency key unless that is "", and delivers its status.
func (r *rig) call(method, path, body, key string) <-chan int {
	request, err := http.NewRequestWithContext(r.t.Context(), method, r.url+"/v1"+path, strings.NewReader(body))
	must(r.t, err)
	request.Header.Set("Authorization", "Bearer "+r.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}}))
	if request.Close = true; key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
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

func TestAnOlderOwnerGetsARoomsMetadataForTheSameMeeting(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		status := r.call("POST", "/rooms", wholeRoom, "")
		r.workers[0].next().decide(&signalpb.Event{Position: 3, Kind: &signalpb.Event_Policy{Policy: &signalpb.Policy{}}})
		s := r.workers[0].next()
		if command := s.GetCommand(); command.GetCreate() || command.GetLife() != firstEpoch || command.GetChange().GetMetadata().GetValue() != "agenda" {
			t.Fatalf("the owner got %v", command)
		}
		s.decide(rejected(signalpb.Error_CODE_INVALID, "no"))
		wantStatus(t, status, http.StatusGatewayTimeout)
	})
}

// secondVersionID is the id that version gives to a part of a POST under the key "key".
func secondVersionID(path, part string) uint64 {
	sum := sha256.Sum256([]byte(`"POST" "/v1` + path + `" "key"` + part))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

func TestAKeyedRoomIsMadeUnderTheIdsOfTheSecondVersion(t *testing.T) {
	id := func(part string) uint64 { return secondVersionID("/rooms", part) }
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.call("POST", "/rooms", `{"name": "r", "policy": {"locked": true}}`, "key")
		first := r.workers[0].next()
		first.decide(&signalpb.Event{Position: 3, Kind: &signalpb.Event_Policy{Policy: &signalpb.Policy{}}})
		rest := r.workers[0].next().GetCommand()
		if first.GetCommand().GetId() != id("policy") || first.GetCommand().GetRestId() != id("") || rest.GetId() != id("") || rest.GetChange().GetPolicy().GetLocked() {
			t.Errorf("an older owner got %v and %v", first.GetCommand(), rest)
		}
	})
}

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
					if c := s.GetCommand(); c.GetLife() == 0 || !room.Life(firstEpoch).Follows(room.Epoch(c.GetLife())) || c.GetLifeImplied() {
						t.Errorf("a later meeting would take %v", c)
					}
					s.decide(rejected(signalpb.Error_CODE_NOT_FOUND, "the room has ended"))
					wantStatus(t, status, http.StatusNotFound)
				}
			})
		})
	}
}

func TestTheRepeatOfACallThatMetAnOutageBetweenMeetingsIsForNoLaterOne(t *testing.T) {
	knownbug.Expect(t, "a later meeting would take")
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.setStore(false)
		wantStatus(t, r.call("DELETE", "/rooms/r", "", "key"), http.StatusGatewayTimeout)
		r.setStore(true)
		r.store.move([]string{"r"}, r.workers[0])
		time.Sleep(time.Second)
		r.call("DELETE", "/rooms/r", "", "key")
		if c := r.workers[0].next().GetCommand(); c.GetLife() >= firstEpoch {
			t.Errorf("a later meeting would take %v", c)
		}
	})
}
