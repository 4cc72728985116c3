package roomservice

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/livekit/access"
)

func TestATokenThatIsSignedAfterAnAnswerIsNewerThanItsChange(t *testing.T) {
	for _, c := range []struct{ name, change string }{
		{"RemoveParticipant", ``},
		{"UpdateParticipant", `, "permission": {"can_subscribe": true}`},
		{"UpdateParticipant", `, "name": "Ada L."`},
	} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(300 * time.Millisecond)
			changed := time.Now()
			answer, _ := post(access.Grants{RoomAdmin: true, Room: "board"}, c.name, jsonType, []byte(`{"room": "board", "identity": "ada"`+c.change+`}`))
			if issued := time.Now().Truncate(time.Second); answer.Code != http.StatusOK || !issued.After(changed) || time.Since(changed) > time.Second {
				t.Errorf("%+v gets %d after %v, and a token from then is dated %v", c, answer.Code, time.Since(changed), issued)
			}
		})
	}
}
