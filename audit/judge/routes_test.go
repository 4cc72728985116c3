package judge

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestARouteMayLagOnlyBehindAnotherOpenConnections(t *testing.T) {
	greet := func(ms int, connection uint32) message {
		return message{at: moment(ms) * time.Millisecond, connection: connection, out: &signalpb.ClientMessage{}}
	}
	route := func(ms int, connection uint32, epoch uint64, ssrc uint32) message {
		kind := &signalpb.ServerMessage_Route{Route: &signalpb.Route{Keyed: true, Ssrcs: []uint32{ssrc}}}
		return message{at: moment(ms) * time.Millisecond, connection: connection, in: &signalpb.ServerMessage{Epoch: epoch, Kind: kind}}
	}
	for name, c := range map[string]struct {
		broken   bool
		messages []message
	}{
		"both hear of a roll":          {false, []message{greet(0, 2), route(1, 1, 1, 5), route(2, 1, 1, 9), route(3, 2, 1, 5), route(4, 2, 1, 9)}},
		"one connection goes back":     {true, []message{route(1, 1, 1, 9), route(2, 1, 1, 5)}},
		"it does, with another beside": {true, []message{route(1, 2, 1, 9), route(2, 1, 1, 9), route(3, 2, 1, 5)}},
		"a later connection goes back": {true, []message{route(1, 1, 1, 9), greet(2, 2), route(3, 2, 1, 5)}},
		"a later owner goes back":      {true, []message{greet(0, 2), route(1, 1, 1, 9), route(2, 2, 2, 5)}},
		"the other lags for a second":  {true, []message{greet(0, 2), route(1, 1, 1, 9), route(1001, 2, 1, 5)}},
	} {
		judged := &trial{Verdict: newVerdict(&record.Record{})}
		r := &receiver{trial: judged, s: &session{room: &room{}, messages: c.messages}, tally: map[string]int{}}
		r.checkRoutes()
		if broken := len(judged.Findings) > 0; broken != c.broken {
			t.Errorf("%s: found %v", name, judged.Findings)
		}
	}
}
