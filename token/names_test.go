package token_test

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/golang-jwt/jwt/v5"

	"github.com/lanternwork/lantern/token"
)

func TestATokenForAnotherAudienceIsRefused(t *testing.T) {
	for _, c := range []struct {
		aud   any
		valid bool
	}{{"lantern", true}, {[]string{"billing", "lantern"}, true}, {"billing", false}, {[]string{"Lantern"}, false}} {
		if _, err := verifyForeign(t, nil, jwt.MapClaims{"room": "r", "sub": "ada", "aud": c.aud}); (err == nil) != c.valid {
			t.Errorf("aud %v: got %v", c.aud, err)
		}
	}
}

func TestClaimNamesMatchExactly(t *testing.T) {
	admin := map[string]bool{"admin": true}
	own := jwt.MapClaims{"room": "r", "sub": "ada", "rOOm": "other", "Name": "the app's own", "Grants": admin}
	if got, err := verifyForeign(t, nil, own); err != nil || got.Room != "r" || got.Name != "" || got.Grants.Admin {
		t.Errorf("with claims of the app's own: got %+v and %v", got, err)
	}
	for _, claims := range []jwt.MapClaims{
		{"room": "r", "SUB": "ada"},
		{"Room": "r", "grants": admin},
		{"room": "r", "sub": "ada", "grants": map[string]bool{"publish": true, "Microphone": false}},
	} {
		if got, err := verifyForeign(t, nil, claims); err == nil {
			t.Errorf("%v gave %+v", claims, got)
		}
	}
}

func TestEveryGrantIsCheckedForItsCase(t *testing.T) {
	for field := range reflect.TypeFor[token.Grants]().Fields() {
		name := []byte(field.Tag.Get("json"))
		name[0] -= 'a' - 'A'
		grants := json.RawMessage(`{"` + string(name[:len(name)-len(",omitempty")]) + `": true}`)
		if _, err := verifyForeign(t, nil, jwt.MapClaims{"room": "r", "sub": "ada", "grants": grants}); err == nil {
			t.Errorf("%s is accepted", grants)
		}
	}
}
