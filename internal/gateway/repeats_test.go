package gateway_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// By the repeat, the gateway's clock is behind the shard's as another gateway's could be.
func TestARepeatTellsAnotherGatewayWhenItWasFirstTried(t *testing.T) {
	const behind = 800 * time.Millisecond
	inRig(t, 1, func(t *testing.T, r *rig) {
		app := admin.Client{URL: r.url, Transport: r.http.Transport, Key: "key", Token: r.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}})}
		create := func() error {
			defer r.http.CloseIdleConnections()
			return app.Call(t.Context(), "POST", "/v1/rooms", &adminpb.CreateRoom{Name: "r"}, new(adminpb.Room))
		}
		time.Sleep(time.Second) // The gateway finds the store.
		r.outage()
		began := time.Now()
		pending, _ := errors.AsType[*admin.Error](create())
		r.store.skewUs.Store(behind.Microseconds())
		r.setStore(true)
		r.store.move([]string{"r"}, r.workers[0])
		time.Sleep(20 * time.Second)

		app.Key, app.FirstTried = "a key that this gateway has not seen", pending.FirstTried
		answer := make(chan error, 1)
		go func() { answer <- create() }()
		s := r.workers[0].next()
		if m := s.GetCommand(); m.GetPosition() != 0 || time.UnixMicro(m.GetFirstTriedUs()).Sub(began).Abs() > 10*time.Millisecond {
			t.Errorf("the call was first tried at %d, and the owner got {%v}", began.UnixMicro(), m)
		}
		s.decide(rejected(signalpb.Error_CODE_CONFLICT, "a meeting has begun"))
		if refused, _ := errors.AsType[*admin.Error](take(t, answer)); refused.Status != http.StatusConflict {
			t.Errorf("the repeat got %+v", refused)
		}
	})
}

func TestARepeatStaysPendingAtAGatewayThatLacksItsShardsClock(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		defer r.http.CloseIdleConnections()
		r.store.move([]string{"r"}, r.workers[0])
		time.Sleep(time.Second)
		app := admin.Client{URL: r.url, Transport: r.http.Transport, Key: "key", Token: r.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}})}
		now := time.Now().UnixMicro()
		for date, want := range map[string]int{
			fmt.Sprint("s1-", now):       http.StatusGatewayTimeout,
			fmt.Sprint("s0-", now, "x"):  http.StatusBadRequest,
			fmt.Sprint("s-1-", now):      http.StatusBadRequest,
			fmt.Sprint("s0-", now+1e9):   http.StatusBadRequest,
			fmt.Sprint("s0-", now+1<<61): http.StatusBadRequest,
		} {
			app.FirstTried = date
			got, _ := errors.AsType[*admin.Error](app.Call(t.Context(), "POST", "/v1/rooms/r/end", nil, new(signalpb.Event)))
			if got.Status != want || want == http.StatusGatewayTimeout && got.FirstTried != date {
				t.Errorf("%s gets %+v, want %d", date, got, want)
			}
		}
	})
}

func TestAGatewayForgetsATryThatGotAnyFinalAnswer(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.store.move([]string{"r"}, r.workers[0])
		for range 2 {
			status := r.call("DELETE", "/rooms/r", "", "key")
			s := r.workers[0].next()
			if s.GetCommand().GetPosition() == 0 {
				t.Errorf("a new call is taken for a repeat: {%v}", s.GetCommand())
			}
			s.decide(rejected(signalpb.Error_CODE_INVALID, "the idempotency key was already used with another body"))
			wantStatus(t, status, http.StatusBadRequest)
		}
	})
}

func TestAnUndecidedChangeSaysHowToRepeatIt(t *testing.T) {
	l := startLive(t, 1)
	dying := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer dying.Close()
	l.enter("r", "ada")
	out, _ := (&live{l.Cluster, t, dying.URL}).try("rooms", "end", "r")
	_, call, _ := strings.Cut(strings.TrimSpace(out), "--repeat ")
	l.cli("rooms", "end", "r")
	l.enter("r", "bob")
	out, _ = l.try("rooms", "end", "r", "--repeat", call)
	contains(t, out, "earlier meeting")
	l.want(200, "GET /v1/rooms/r/participants/bob", "")
}

func TestNothingInABodyIsIgnored(t *testing.T) {
	l := startLive(t, 1)
	const first = `{"name": "r", "metadata": "patient: Ada", "expected_size": 500, "policy": {"locked": true}}`
	for _, next := range []string{`{"name": "r", "metadata": "", "expected_size": 0}`, `{"name": "r", "metadata": "", "expectedSize": 0, "policy": {"locked": true}}`} {
		l.want(200, "POST /v1/rooms", first)
		contains(t, l.cli("rooms", "create", "r"), "patient: Ada")
		var r adminpb.Room
		must(t, protojson.Unmarshal([]byte(l.want(200, "POST /v1/rooms", next)), &r))
		if r.GetRoster().GetMetadata()+r.GetSaved().GetMetadata() != "" || r.GetSaved().GetExpectedSize() != 0 {
			t.Errorf("%s leaves {%v}", next, &r)
		}
	}
	l.want(400, "POST /v1/rooms", `{"name": "r", "policy": {"locked": null}}`)
	l.want(400, "PUT /v1/rooms/r/metadata", `{"value": null}`)
	l.want(400, "POST /v1/rooms/r/end", `{"life": "5"}`)
	l.want(400, "POST /v1/rooms/r/end", "", "Idempotency-Key", "k", "Lantern-First-Tried", "undefined")
	l.want(200, "POST /v1/rooms/r/end", `{}`)
}

func TestAnIdleRoomListsWhoIsStillRemoved(t *testing.T) {
	l := startLive(t, 1)
	l.want(200, "POST /v1/rooms", `{"name": "r", "metadata": "weekly"}`)
	l.enter("r", "mallory")
	l.want(200, "DELETE /v1/rooms/r/participants/mallory", "")
	l.want(200, "POST /v1/rooms/r/end", "")
	contains(t, l.want(200, "GET /v1/rooms/r", ""), `"idle": true`, "mallory")
}

func TestEmptySettingsHaveTheDigestThatTheLastReleaseGaveThem(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.store.move([]string{"r"}, r.workers[0])
		digest := func(body string) uint64 {
			status := r.call("POST", "/rooms", body, "key")
			s := r.workers[0].next()
			s.decide(rejected(signalpb.Error_CODE_INVALID, "no"))
			wantStatus(t, status, http.StatusBadRequest)
			return s.GetCommand().GetDigest()
		}
		if digest(`{"name": "r", "metadata": "", "expected_size": 0}`) != digest(`{"name": "r"}`) {
			t.Error("a repeat at an older gateway would be taken for another body")
		}
	})
}

func TestATryThatNoClockCouldDateReachesNoLaterMeeting(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		defer r.http.CloseIdleConnections()
		r.stop()
		r.setStore(false)
		r.startGateway()
		time.Sleep(10 * time.Second)
		app := admin.Client{URL: r.url, Transport: r.http.Transport, Key: "key", Token: r.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}})}
		end := func() error { return app.Call(t.Context(), "POST", "/v1/rooms/r/end", nil, new(signalpb.Event)) }
		began := time.Now()
		pending, _ := errors.AsType[*admin.Error](end())
		r.setStore(true)
		r.store.move([]string{"r"}, r.workers[0])
		time.Sleep(20 * time.Second)

		app.FirstTried = pending.FirstTried
		for key, dated := range map[string]bool{"key": true, "a key that this gateway has not seen": false} {
			app.Key = key
			answer := make(chan error, 1)
			go func() { answer <- end() }()
			s := r.workers[0].next()
			early := began.Sub(time.UnixMicro(s.GetCommand().GetFirstTriedUs()))
			s.decide(rejected(signalpb.Error_CODE_NOT_FOUND, "as the room has told an earlier repeat"))
			refused, _ := errors.AsType[*admin.Error](take(t, answer))
			if dated && early.Abs() > time.Second || !dated && early < room.UndatedAge-time.Hour || refused.Status != http.StatusNotFound {
				t.Errorf("under %q the try is dated %v early, and the repeat gets %+v", key, early, refused)
			}
		}
	})
}
