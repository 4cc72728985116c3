package session

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// TURNRenewal is how often everybody in a room is given fresh TURN credentials.
// They can then be short-lived, and so of little use to somebody who was removed.
const TURNRenewal = 5 * time.Minute

// offerTURN adds any TURN servers to a Route, and keeps it to be sent again.
func (s *Session) offerTURN(now time.Time, route *signalpb.Route) {
	route.IceServers = s.room.host.Relays(route.IceUfrag)
	if len(route.IceServers) == 0 {
		return
	}
	s.turnRoute = proto.CloneOf(route)
	s.turnRoute.Probed = false
	if s.room.renewAt.IsZero() {
		s.room.renewAt = now.Add(TURNRenewal)
	}
}

// renewTURN repeats each client's last Route. One that has no owner gets a Route with its next Attached.
func (r *Room) renewTURN(now time.Time) {
	for _, s := range r.sessions {
		if s.state == live && s.turnRoute != nil {
			s.offerTURN(now, s.turnRoute)
			s.send(&signalpb.ServerMessage{Epoch: s.served.GetEpoch(), Kind: &signalpb.ServerMessage_Route{Route: s.turnRoute}})
		}
	}
	r.flush()
}
