package token_test

import (
	"maps"
	"strings"
	"testing"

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
