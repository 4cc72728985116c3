package token_test

import (
	"maps"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/lanternwork/lantern/token"
)

// verifyForeign verifies a token that another library made.
func verifyForeign(t *testing.T, header map[string]any, claims jwt.MapClaims) (token.Claims, error) {
	t.Helper()
	claims["exp"] = now.Unix() + 60
	minted := jwt.NewWithClaims(jwt.SigningMethodHS256, claims)
	maps.Copy(minted.Header, header)
	signed, err := minted.SignedString(current.Secret)
	if err != nil {
		t.Fatal(err)
	}
	return token.Verify(keys, signed, now)
}

func TestAnEmptyRoomDoesNotWidenAnAdminToken(t *testing.T) {
	admin := map[string]bool{"admin": true}
	for _, room := range []any{"", nil, 0, false, []string{}} {
		if got, err := verifyForeign(t, nil, jwt.MapClaims{"room": room, "grants": admin}); err == nil {
			t.Errorf("a room of %#v gave a token for %q", room, got.Room)
		}
	}
	if _, err := verifyForeign(t, nil, jwt.MapClaims{"grants": admin}); err != nil {
		t.Errorf("with no room: %v", err)
	}
}

func TestCriticalExtensionsAreRefused(t *testing.T) {
	for _, crit := range []any{[]string{"only-from"}, []string{}, nil} {
		_, err := verifyForeign(t, map[string]any{"crit": crit, "only-from": "office"}, jwt.MapClaims{"room": "r", "sub": "ada"})
		if err == nil || !strings.Contains(err.Error(), "crit") {
			t.Errorf("crit %#v: got %v", crit, err)
		}
	}
}

func TestNamesThatAProxyWouldTurnIntoOthersCannotJoin(t *testing.T) {
	for _, c := range []struct {
		room, identity string
		joins          bool
	}{
		{"lobby", "../../board", false},
		{"lobby", "..", false},
		{"lobby", ".", false},
		{"lobby", "/", false},
		{"lobby", "/bob", false},
		{"lobby", "bob/", false},
		{"lobby", "bob\x00", false},
		{"x/../board", "ada", false},
		{"/board", "ada", false},
		{"board/participants/bob", "ada", false},
		{"board/removals/bob", "ada", false},
		{"team/a b?#%2F", "https://id.example/ada..", true},
		{"...", "-", true},
	} {
		if _, err := verifyForeign(t, nil, jwt.MapClaims{"room": c.room, "sub": c.identity}); (err == nil) != c.joins {
			t.Errorf("%q in %q: got %v", c.identity, c.room, err)
		}
	}
}

func TestSignMakesAClusterWideTokenOnlyWhenAskedByName(t *testing.T) {
	claims := token.Claims{Identity: "app", Grants: token.Grants{Admin: true}, Issued: now, Expires: now.Add(time.Hour)}
	if _, err := token.Sign(current, claims); err == nil || !strings.Contains(err.Error(), "AllRooms") {
		t.Errorf("with an unset room: got %v", err)
	}
	claims.AllRooms = true
	signed, err := token.Sign(current, claims)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := token.Verify(keys, signed, now); err != nil || !reflect.DeepEqual(got, claims) {
		t.Errorf("with AllRooms: got %+v, %v", got, err)
	}
	claims.Room = "mine"
	if _, err := token.Sign(current, claims); err == nil {
		t.Error("signed a token for one room and for all")
	}
}
