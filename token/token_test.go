package token_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/lanternwork/lantern/token"
)

var (
	now     = time.Unix(1_800_000_000, 0)
	current = token.Key{ID: "new", Secret: []byte(strings.Repeat("n", 32))}
	retired = token.Key{ID: "old", Secret: []byte(strings.Repeat("o", 32))}
	keys    = []token.Key{current, retired}
)

func TestEveryKeyOfTheRingVerifies(t *testing.T) {
	want := token.Claims{
		Room: "standup", Identity: "ada", Name: "Ada", Attributes: map[string]string{"team": "media"},
		Grants: token.Grants{Publish: true, Message: new(false), FullFeed: true}, ExpectedSize: 40,
		Issued: now.Add(-123 * time.Millisecond), Expires: now.Add(time.Hour),
	}
	for _, key := range keys {
		signed, err := token.Sign(key, want)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := token.Verify(keys, signed, now); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("key %s: got %+v, %v", key.ID, got, err)
		}
	}
}

func TestSignRefusesWeakKeysAndMissingClaims(t *testing.T) {
	if _, err := token.Sign(token.Key{Secret: []byte("short")}, token.Claims{Room: "r", Identity: "i", Expires: now}); err == nil {
		t.Error("signed with a short secret")
	}
	if _, err := token.Sign(current, token.Claims{Room: "r", Identity: "i"}); err == nil {
		t.Error("signed a token that never expires")
	}
}

func TestTokensFromOtherLibraries(t *testing.T) {
	set := func(name string, value any) func(*jwt.Token) {
		return func(t *jwt.Token) { t.Claims.(jwt.MapClaims)[name] = value }
	}
	for _, c := range []struct {
		name   string
		edit   func(*jwt.Token)
		secret any
		want   string
	}{
		{"no key id", func(*jwt.Token) {}, retired.Secret, ""},
		{"issuer's clock ahead", set("nbf", now.Unix()+5), current.Secret, ""},
		{"not valid yet", set("nbf", now.Unix()+45), current.Secret, "not valid before"},
		{"expired", set("exp", now.Unix()), current.Secret, "expired at"},
		{"no expiry", set("exp", nil), current.Secret, "no expiry"},
		{"expiry in milliseconds", set("exp", now.UnixMilli()), current.Secret, "not milliseconds"},
		{"issued by a clock that is ahead", set("iat", now.Unix()+5), current.Secret, ""},
		{"issued in the future", set("iat", now.Unix()+45), current.Secret, "in the future"},
		{"issued in milliseconds", set("iat", now.UnixMilli()), current.Secret, "not milliseconds"},
		{"no room", set("room", ""), current.Secret, "no room"},
		{"no identity", set("sub", ""), current.Secret, "no identity"},
		{"grants of the wrong type", set("grants", "all"), current.Secret, "malformed"},
		{"forged", func(*jwt.Token) {}, []byte(strings.Repeat("x", 32)), "signature is invalid"},
		{"another key's id", func(t *jwt.Token) { t.Header["kid"] = "new" }, retired.Secret, "signature is invalid"},
		{"unknown key id", func(t *jwt.Token) { t.Header["kid"] = []any{1} }, current.Secret, "not known"},
		{"unsigned", func(t *jwt.Token) { t.Method, t.Header["alg"] = jwt.SigningMethodNone, "none" },
			jwt.UnsafeAllowNoneSignatureType, "signing method none is invalid"},
	} {
		t.Run(c.name, func(t *testing.T) {
			minted := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"sub": "ada", "room": "standup", "exp": now.Unix() + 60})
			c.edit(minted)
			signed, err := minted.SignedString(c.secret)
			if err != nil {
				t.Fatal(err)
			}
			_, err = token.Verify(keys, signed, now)
			if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v, want %q", err, c.want)
			}
		})
	}
}
