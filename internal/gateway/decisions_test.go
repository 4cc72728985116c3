package gateway_test

import (
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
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

// seatEve has the store answer reads with a room that she is in.
func (r *rig) seatEve(id uint32) {
	eve := &logpb.Member{Participant: &signalpb.Participant{Id: id, Identity: "eve"}}
	r.store.read.Store(&clusterpb.Reply{Log: &logpb.Log{SnapshotPosition: 9, Snapshot: marshal(&logpb.State{Position: 9, Members: []*logpb.Member{eve}})}})
}

func TestACallThatTheSecondVersionMadeByAPersonsIdIsNotMadeAgain(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.store.move([]string{"r"}, r.workers[0])
		r.seatEve(7)
		for _, wasMade := range []bool{true, false} {
			status := r.call("POST", "/rooms/r/messages", `{"to": "eve", "text": "hello"}`, "key")
			nobody := rejected(signalpb.Error_CODE_NOT_FOUND, "there is no participant 4294967295")
			r.workers[0].next().decide(nobody)
			s := r.workers[0].next()
			if c := s.GetCommand(); c.GetId() != secondVersionID("/rooms/r/messages", "7") || c.GetChange().GetMessage().GetTo() == 7 {
				t.Fatalf("it could take effect twice: %v", c)
			}
			if !wasMade {
				s.decide(nobody)
				if s = r.workers[0].next(); s.GetCommand().GetChange().GetMessage().GetTo() != 7 {
					t.Fatalf("the owner got %v", s.GetCommand())
				}
			}
			s.decide(&signalpb.Event{Position: 5, Kind: &signalpb.Event_Message{Message: &signalpb.AppMessage{To: 7}}})
			wantStatus(t, status, http.StatusOK)
		}
	})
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

// The rig's workers take no batches, as those of the first version.
func TestAWorkerOfTheFirstVersionIsAskedNothingThatItCannotEnforce(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.store.move([]string{"r"}, r.workers[0])
		wantStatus(t, r.call("DELETE", "/rooms/r/participants/eve", "", ""), http.StatusServiceUnavailable)
		wantStatus(t, r.call("PATCH", "/rooms/r/participants/eve/attributes", `{"tier": "free"}`, "key"), http.StatusServiceUnavailable)
		for _, grants := range []token.Grants{{Subscribe: true, Message: new(false)}, {Wait: true}} {
			c := r.dial()
			c.join(r.sign(token.Claims{Room: "r", Identity: "eve", Grants: grants}), false)
			c.closed(signalpb.Error_CODE_UNAVAILABLE)
		}

		c, s := r.enterWithRole()
		if keys := s.GetAttach().GetAdmission().GetGrants().GetSignedKeys(); !slices.Equal(keys, []string{"role"}) {
			t.Errorf("the grants record the keys %q", keys)
		}
		remove := &signalpb.Change{Kind: &signalpb.Change_Leave{Leave: &signalpb.Leave{Participant: 2}}}
		c.request(&signalpb.Request{Counter: 1, Attachment: 1, Change: remove})
		c.refused(1, signalpb.Error_CODE_UNAVAILABLE)
		c.request(&signalpb.Request{Counter: 2, Attachment: 1, Change: setAttribute("role")})
		c.refused(2, signalpb.Error_CODE_FORBIDDEN)
		c.request(&signalpb.Request{Counter: 3, Attachment: 1, Change: remove, Retry: true})
		c.request(&signalpb.Request{Counter: 4, Attachment: 1, Change: setAttribute("hand")})
		if retry, own := r.workers[0].next().GetRequest(), r.workers[0].next().GetRequest(); retry.GetChange() != nil || own.GetChange() == nil {
			t.Errorf("the owner got %v and %v", retry, own)
		}
	})
}

func TestATokensAttributeIsLockedAfterAResumeOnAWorkerOfTheFirstVersion(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, joined := r.enterWithRole()
		c = c.resume(r.url)
		s := r.workers[0].next()
		for s.GetAttach() == nil {
			s = r.workers[0].next()
		}
		s.accept(1)
		c.attached()

		r.store.read.Store(&clusterpb.Reply{Failure: clusterpb.Reply_FAILURE_BUSY})
		c.request(&signalpb.Request{Counter: 1, Attachment: 1, Change: setAttribute("role")})
		c.refused(1, signalpb.Error_CODE_UNAVAILABLE)

		member := &logpb.Member{Participant: &signalpb.Participant{Id: 1}, Credentials: &logpb.Credentials{Grants: joined.GetAttach().GetAdmission().GetGrants()}}
		r.store.read.Store(&clusterpb.Reply{Log: &logpb.Log{SnapshotPosition: 9, Snapshot: marshal(&logpb.State{Position: 9, Members: []*logpb.Member{member}})}})
		c.request(&signalpb.Request{Counter: 2, Attachment: 1, Change: setAttribute("role")})
		c.request(&signalpb.Request{Counter: 3, Attachment: 1, Change: setAttribute("hand")})
		c.request(&signalpb.Request{Counter: 4, Attachment: 1})
		c.refused(2, signalpb.Error_CODE_FORBIDDEN)
		for want := uint64(3); want <= 4; {
			if got := r.workers[0].next().GetRequest(); got.GetCounter() == want {
				want++
			} else if got != nil {
				t.Fatalf("the worker got %v, want request %d", got, want)
			}
		}
	})
}

func TestAWorkerOfTheFirstVersionIsAskedAboutARepeatThoughThePersonHasGone(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.store.move([]string{"r"}, r.workers[0])
		r.store.read.Store(&clusterpb.Reply{Failure: clusterpb.Reply_FAILURE_NOT_FOUND})
		status := r.call("POST", "/rooms/r/messages", `{"to": "eve", "text": "hello"}`, "key")
		r.workers[0].next().decide(rejected(signalpb.Error_CODE_NOT_FOUND, "there is no participant 4294967295"))
		r.workers[0].next().decide(&signalpb.Event{Position: 5, Kind: &signalpb.Event_Message{Message: &signalpb.AppMessage{To: 1}}})
		wantStatus(t, status, http.StatusOK)
	})
}

func (r *rig) enterWithRole() (*caller, session) {
	c := r.dial()
	c.join(r.sign(token.Claims{Room: "r", Identity: "ada", Attributes: map[string]string{"role": "viewer"}}), false)
	s := r.workers[0].next()
	s.accept(1)
	c.attached()
	return c, s
}

func setAttribute(key string) *signalpb.Change {
	return &signalpb.Change{Kind: &signalpb.Change_Attributes{Attributes: &signalpb.Attributes{Values: map[string]string{key: "new"}}}}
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

func TestACallThatTheSecondVersionMadeByAPersonsIdIsNotMadeAgainAfterHerReload(t *testing.T) {
	knownbug.Expect(t, "it takes effect twice")
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.store.move([]string{"r"}, r.workers[0])
		r.seatEve(8)
		r.call("POST", "/rooms/r/messages", `{"to": "eve", "text": "hello"}`, "key")
		for s := r.workers[0].next(); s.GetCommand().GetId() != secondVersionID("/rooms/r/messages", "7"); s = r.workers[0].next() {
			if s.GetCommand().GetChange().GetMessage().GetTo() == 8 {
				t.Fatal("it takes effect twice")
			}
			s.decide(rejected(signalpb.Error_CODE_NOT_FOUND, "there is no participant 4294967295"))
		}
	})
}
