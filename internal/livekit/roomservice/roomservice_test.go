package roomservice

import (
	"bytes"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/livekit/twirp"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/token"
)

const jsonType, protobufType = "application/json", "application/protobuf"

var key = token.Key{ID: "key", Secret: bytes.Repeat([]byte("s"), token.MinSecret)}

// post returns the answer to a call, and how many admin calls it made. Each of those finds a room with Ada in it.
func post(grants access.Grants, name, contentType string, body []byte) (answer *httptest.ResponseRecorder, calls int32) {
	var count atomic.Int32
	api := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		count.Add(1)
		_, _ = w.Write([]byte(`{"name": "board", "roster": {"life": 1, "participants": [{"id": 1, "identity": "ada"}]}}`))
	})
	signed, _ := access.Sign(key, access.Claims{RegisteredClaims: jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(time.Now().Add(time.Hour))}, Video: grants})
	request, answer := httptest.NewRequest(http.MethodPost, "/twirp/livekit.RoomService/"+name, bytes.NewReader(body)), httptest.NewRecorder()
	request.Header = http.Header{"Authorization": {"Bearer " + signed}, "Content-Type": {contentType}}
	twirp.Handler(twirp.Config{Services: map[string]twirp.Service{"RoomService": Service}, Keys: func() []token.Key { return []token.Key{key} }, API: api}).ServeHTTP(answer, request)
	return answer, count.Load()
}

func TestEachCallNeedsItsOwnGrant(t *testing.T) {
	needed := map[string]string{"CreateRoom": "create", "DeleteRoom": "create", "ListRooms": "list"}
	for name := range Service {
		for grant, grants := range map[string]access.Grants{
			"create": {RoomCreate: true}, "list": {RoomList: true}, "": {RoomAdmin: true, Room: "board", DestinationRoom: "booth"},
			"join": {RoomJoin: true, Room: "board"}, "another room": {RoomAdmin: true, Room: "lobby"}, "no room": {RoomAdmin: true},
		} {
			answer, calls := post(grants, name, jsonType, []byte(`{"room": "board", "name": "board", "identity": "ada", "destination_room": "booth"}`))
			if allowed := grant == needed[name]; allowed != (calls > 0) || allowed == (answer.Code == http.StatusForbidden) {
				t.Errorf("%s with %+v makes %d admin calls, and gets %s", name, grants, calls, answer.Body)
			}
		}
	}
}

func TestAMoveNeedsAGrantForItsDestination(t *testing.T) {
	grants := access.Grants{RoomAdmin: true, Room: "board", DestinationRoom: "booth"}
	if answer, _ := post(grants, "MoveParticipant", jsonType, []byte(`{"room": "board", "identity": "ada", "destination_room": "vault"}`)); answer.Code != http.StatusForbidden {
		t.Errorf("got %s", answer.Body)
	}
}

func TestACallInProtobufIsAnsweredInProtobuf(t *testing.T) {
	body, _ := proto.Marshal(&livekitpb.AboutRoom{Room: "board"})
	answer, _ := post(access.Grants{RoomAdmin: true, Room: "board"}, "ListParticipants", protobufType, body)
	var list livekitpb.ParticipantList
	if err := proto.Unmarshal(answer.Body.Bytes(), &list); err != nil || len(list.Participants) != 1 || answer.Header().Get("Content-Type") != protobufType {
		t.Errorf("got %q: %v", answer.Body, err)
	}
}

func FuzzAnyBodyIsAnsweredOrRefused(f *testing.F) {
	names := slices.Sorted(maps.Keys(Service))
	for i := range names {
		f.Add(uint(i), true, []byte(`{"room": "board", "identity": "ada", "permission": {}, "destination_sids": ["x"], "names": ["", ".."]}`))
		f.Add(uint(i), false, []byte("\x0a\x05board\x12\x02.."))
	}
	f.Fuzz(func(t *testing.T, which uint, asJSON bool, body []byte) {
		grants, contentType := access.Grants{RoomCreate: true, RoomList: true, RoomAdmin: true, Room: "board"}, map[bool]string{true: jsonType, false: protobufType}[asJSON]
		if answer, _ := post(grants, names[which%uint(len(names))], contentType, body); answer.Code == http.StatusInternalServerError {
			t.Error(answer.Body)
		}
	})
}
