package access

import (
	"bytes"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/lanternwork/lantern/token"
)

var testKeys = []token.Key{{ID: "own", Secret: bytes.Repeat([]byte("a"), 32)}, {ID: "acme", Secret: bytes.Repeat([]byte("b"), 32), RoomPrefix: "acme/"}}

// verified takes claims as JSON has them.
func verified(t *testing.T, key token.Key, claims jwt.MapClaims) (Claims, error) {
	t.Helper()
	claims["iss"], claims["exp"] = key.ID, time.Now().Add(time.Hour).Unix()
	signed, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(key.Secret)
	if err != nil {
		t.Fatal(err)
	}
	return Verify(testKeys, signed, time.Now())
}

func TestATokenThatAnOlderGatewayRenewedOnlyJoins(t *testing.T) {
	grants := Grants{Room: "acme/lobby", RoomJoin: true, RoomRecord: true, Agent: true, DestinationRoom: "acme/board", CanPublish: new(false)}
	for claim, value := range map[string]any{"lantern_stay": Session{MeetingID: 1, Participant: 2}, "lantern_pass": []byte("sealed")} {
		c, err := verified(t, testKeys[0], jwt.MapClaims{"video": grants, claim: value})
		if g := c.Video; err != nil || g.RoomRecord || g.Agent || g.DestinationRoom != "" || !g.RoomJoin || g.Permission().CanPublish {
			t.Errorf("with %s it has %+v: %v", claim, g, err)
		}
	}
}

func TestOnlyATokensKeyGivesItAPrefix(t *testing.T) {
	moved := jwt.MapClaims{"video": Grants{Room: "support", RoomJoin: true}, "lantern_stay": Session{Participant: 2}, "lantern_room_prefix": "acme/"}
	if _, err := verified(t, testKeys[0], moved); err != nil {
		t.Errorf("somebody who was moved out of her key's rooms gets %v", err)
	}
	if c, err := verified(t, testKeys[1], jwt.MapClaims{"lantern_room_prefix": "a"}); err != nil || c.RoomPrefix != "acme/" {
		t.Errorf("a customer's token has the prefix %q: %v", c.RoomPrefix, err)
	}
}
