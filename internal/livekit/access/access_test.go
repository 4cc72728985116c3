package access

import (
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/lanternwork/lantern/token"
)

var (
	key = token.Key{ID: "abcdefgh", Secret: []byte(strings.Repeat("s", token.MinSecret))}
	now = time.Unix(1_800_000_000, 0)
)

func TestABadTokenIsRefusedWithItsCause(t *testing.T) {
	hour := now.Add(time.Hour).Unix()
	for cause, c := range map[string]struct {
		method jwt.SigningMethod
		secret any
		claims jwt.MapClaims
	}{
		"":                     {jwt.SigningMethodHS256, key.Secret, jwt.MapClaims{"iss": key.ID, "exp": hour, "nbf": now.Unix() + 5}},
		"API key":              {jwt.SigningMethodHS256, key.Secret, jwt.MapClaims{"iss": "another", "exp": hour}},
		"signature is invalid": {jwt.SigningMethodHS256, []byte("guessed"), jwt.MapClaims{"iss": key.ID, "exp": hour}},
		"signing method":       {jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, jwt.MapClaims{"iss": key.ID, "exp": hour}},
		"no expiry":            {jwt.SigningMethodHS256, key.Secret, jwt.MapClaims{"iss": key.ID}},
		"expired":              {jwt.SigningMethodHS256, key.Secret, jwt.MapClaims{"iss": key.ID, "exp": now.Unix()}},
		"not valid before":     {jwt.SigningMethodHS256, key.Secret, jwt.MapClaims{"iss": key.ID, "exp": hour, "nbf": hour}},
	} {
		signed, err := jwt.NewWithClaims(c.method, c.claims).SignedString(c.secret)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Verify([]token.Key{key}, signed, now); (err == nil) != (cause == "") || err != nil && !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}

func TestNeitherKindOfTokenPassesForTheOther(t *testing.T) {
	expires := now.Add(time.Hour)
	ours, err := token.Sign(key, token.Claims{Room: "r", Identity: "ada", Issued: now, Expires: expires})
	if _, refusal := Verify([]token.Key{key}, ours, now); err != nil || refusal == nil {
		t.Errorf("one of ours passes for LiveKit's (%v)", err)
	}
	theirs, err := Sign(key, Claims{RegisteredClaims: jwt.RegisteredClaims{Subject: "ada", ExpiresAt: jwt.NewNumericDate(expires)}, Video: Grants{Room: "r", RoomJoin: true, RoomAdmin: true}})
	if _, refusal := token.Verify([]token.Key{key}, theirs, now); err != nil || refusal == nil {
		t.Errorf("one of LiveKit's passes for ours (%v)", err)
	}
}
