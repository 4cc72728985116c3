package access

import (
	"bytes"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/lanternwork/lantern/token"
)

func TestATokenThatAGatewayRenewsKeepsItsKeysPrefix(t *testing.T) {
	keys := []token.Key{{ID: "own", Secret: bytes.Repeat([]byte("a"), 32)}, {ID: "acme", Secret: bytes.Repeat([]byte("b"), 32), RoomPrefix: "acme-"}}
	claims := Claims{RegisteredClaims: jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(time.Now().Add(time.Hour))}, RoomPrefix: "a"}
	for _, key := range []token.Key{keys[1], keys[0]} {
		signed, err := Sign(key, claims)
		if err == nil {
			claims, err = Verify(keys, signed, time.Now())
		}
		if err != nil || claims.RoomPrefix != "acme-" {
			t.Fatalf("under the key %s it has the prefix %q: %v", key.ID, claims.RoomPrefix, err)
		}
	}
}
