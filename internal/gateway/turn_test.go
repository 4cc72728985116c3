package gateway

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/ice"
)

func TestANewJoinBringsNoNewTURNQuota(t *testing.T) {
	now := time.Now()
	user := func(room, identity string, participant uint32) string {
		ufrag := ice.NewID(room, participant, identity, 0, []byte{byte(participant)}).Ufrag(uint64(participant))
		return new(TURN).servers(ufrag, now)[0].Username
	}
	if ada := user("r", "ada", 1); ada != user("r", "ada", 2) || ada == user("r", "bob", 1) || ada == user("q", "ada", 1) {
		t.Errorf("the user name %q does not stand for an identity in a room", ada)
	}
}
