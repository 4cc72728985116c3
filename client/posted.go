package client

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// followPosted takes a message that an owner has sent in the media, since the client has no signalling.
func (t *transport) followPosted(payload []byte, now time.Duration) {
	var m signalpb.ServerMessage
	if proto.Unmarshal(payload, &m) != nil || m.GetRoute() == nil || m.Epoch < t.ice.epoch {
		return
	}
	route := m.GetRoute()
	if t.c.signal.served() && m.Epoch <= t.c.session.Epoch {
		// It may be older than the last route that came by signalling. But its standbys are only a hint, and a frozen gateway passes for a good one for seconds.
		if route.IceUfrag == t.ice.ufrag && !isRelayed(route) {
			t.standbys.follow(route, now)
		}
		return
	}
	t.follow(m.Epoch, route, len(route.Succession) == 0, now)
	if route.Confirm {
		t.ice.unconfirmed = route.Ssrcs
		t.ice.check(now)
	}
	if route.Playable != nil {
		t.c.followPlayable(route.Playable, now)
	}
	for _, demand := range route.Demands {
		t.c.followDemand(demand)
	}
}

// confirmStandby spares the owner from posting a route that has come by signalling.
func (t *transport) confirmStandby(route *signalpb.Route) {
	if standby := route.GetStandby(); standby != 0 && standby != t.confirmedStandby && !isRelayed(route) {
		t.confirmedStandby = standby
		t.c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Confirm{Confirm: &signalpb.Confirm{Standby: standby}}})
	}
}
