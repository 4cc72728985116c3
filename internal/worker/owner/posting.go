package owner

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// postAfter is how long somebody has to find another gateway, before her routes go by the media path.
const postAfter = time.Second / 2

// postRoutes sends everybody who has no signalling her route, at each tick. So she learns of new standbys and SSRCs, and of a drain's successor.
func (t *transports) postRoutes() {
	var detached []uint32
	for id, p := range t.people {
		if len(p.sessions) == 0 { //mutant:post-routes
			detached = append(detached, id)
		}
	}
	slices.Sort(detached)
	for _, id := range detached {
		t.postRoute(t.people[id])
	}
}

func (t *transports) postRoute(p *person) {
	unsignalled := len(p.sessions) == 0 && t.clock()-max(t.since, p.detachedAt) >= postAfter
	// A relay follows the room by itself, and passes on no check that could confirm an SSRC.
	if !unsignalled || !p.connected() || p.peer.Transport.Relayed || !t.state.Member(p.id).GetCredentials().GetTransport().GetRoutesInMedia() {
		return
	}
	message, _ := proto.Marshal(&signalpb.ServerMessage{Epoch: t.epoch, Kind: &signalpb.ServerMessage_Route{Route: t.route(p)}}) // A route has nothing that could fail.
	p.peer.Post(message)
}
