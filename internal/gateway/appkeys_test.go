package gateway_test

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func TestOneCustomersKeySeesAndJoinsNoOthersRooms(t *testing.T) {
	t.Parallel()
	l := startLive(t, 1)
	folder, expires := filepath.Dir(l.Credentials(credentials.Gateway)), time.Now().Add(time.Hour)
	acme, err := credentials.AddAppKey(folder, "acme-*")
	must(t, err)
	ours := func(key token.Key, claims token.Claims) string {
		claims.Expires = expires
		signed, err := token.Sign(key, claims)
		must(t, err)
		return signed
	}
	liveKits := func(grants access.Grants) string {
		signed, err := access.Sign(acme, access.Claims{RegisteredClaims: jwt.RegisteredClaims{Subject: "eve", ExpiresAt: jwt.NewNumericDate(expires)}, Video: grants})
		must(t, err)
		return signed
	}
	administers := token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}}
	admin := ours(acme, administers)
	awaitStatus := func(want int) {
		t.Helper()
		for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
			if got, answer := l.curl(admin, "GET /v1/rooms", ""); got == want {
				return
			} else if time.Since(began) > timeout {
				t.Fatalf("the key gets %d %s, want %d", got, answer, want)
			}
		}
	}
	awaitStatus(http.StatusOK)
	for _, name := range []string{"acme-board", "rival-board"} {
		l.want(http.StatusOK, "POST /v1/rooms", `{"name": "`+name+`", "metadata": "agenda"}`)
		l.enter(name, "ada")
	}

	const service = "POST /twirp/livekit.RoomService/"
	for _, c := range []struct {
		signed, call, body string
		status             int
	}{
		{admin, "GET /v1/rooms", "", http.StatusOK},
		{admin, "GET /v1/saved-rooms", "", http.StatusOK},
		{admin, "GET /v1/rooms/acme-board", "", http.StatusOK},
		{admin, "GET /v1/rooms/rival-board", "", http.StatusForbidden},
		{ours(token.Key{Secret: acme.Secret}, administers), "GET /v1/rooms", "", http.StatusUnauthorized},
		{ours(acme, token.Claims{Room: "rival-board", Grants: administers.Grants}), "GET /v1/rooms/rival-board", "", http.StatusUnauthorized},
		{ours(acme, token.Claims{Room: "rival-board", Identity: "eve"}), "POST /v1/whep", "", http.StatusUnauthorized},
		{liveKits(access.Grants{RoomList: true}), service + "ListRooms", `{}`, http.StatusOK},
		{liveKits(access.Grants{RoomList: true}), service + "ListRooms", `{"names": ["rival-board"]}`, http.StatusForbidden},
		{liveKits(access.Grants{RoomCreate: true}), service + "DeleteRoom", `{"room": "rival-board"}`, http.StatusForbidden},
		{liveKits(access.Grants{RoomAdmin: true, Room: "rival-board"}), service + "ListParticipants", `{"room": "rival-board"}`, http.StatusUnauthorized},
		{liveKits(access.Grants{RoomJoin: true, Room: "rival-board"}), "GET /rtc/validate", "", http.StatusUnauthorized},
	} {
		status, answer := l.curl(c.signed, c.call, c.body, "Content-Type", "application/json")
		onlyItsOwn := strings.Contains(answer, "acme-board") && !strings.Contains(answer, "rival")
		if status != c.status || status == http.StatusOK && !onlyItsOwn {
			t.Errorf("%s %s gets %d %s, want %d", c.call, c.body, status, answer, c.status)
		}
	}

	join := func(claims token.Claims) *caller {
		c := l.dial()
		c.join(ours(acme, claims), false)
		return c
	}
	join(token.Claims{Room: "rival-board", Identity: "eve"}).closed(signalpb.Error_CODE_UNAUTHENTICATED)
	join(token.Claims{Room: "acme-board", Identity: "eve", MoveTo: []string{"rival-board"}}).closed(signalpb.Error_CODE_UNAUTHENTICATED)
	own := l.dial()
	own.join(ours(acme, token.Claims{Room: "acme-board", Identity: "eve"}), true)
	own.attached()

	must(t, credentials.RemoveAppKey(folder, acme.ID))
	awaitStatus(http.StatusUnauthorized)
}
