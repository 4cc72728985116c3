package gateway_test

import (
	"fmt"
	"testing"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestTheSpreadOfRedialsGrowsWithAGatewaysClients(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		first, _ := r.enter("room", 1)
		last := first
		for i := range 79 {
			last, _ = r.enter(fmt.Sprint("room-", i), 1)
		}
		if alone, crowded := first.last.GetRedialSpreadMs(), last.last.GetRedialSpreadMs(); alone != 0 || crowded != 10 {
			t.Errorf("the first client was told %d ms, and the 80th %d", alone, crowded)
		}
		first.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Ping{Ping: &signalpb.Ping{}}})
		if m := first.next(); m.GetPong().GetRedialSpreadMs() != 10 {
			t.Errorf("the first client then got %v", m)
		}
	})
}
