package owner

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// postAfter is how long signalling has to bring somebody her route, before that goes by the media path.
const postAfter = time.Second / 2

// postRoutes runs at each tick. So somebody with no signalling learns of new standbys and SSRCs, and of a drain's successor.
func (t *transports) postRoutes() {
	var due []uint32
	for id, p := range t.people {
		if t.lacksSignalling(p) { //mutant:post-routes
			due = append(due, id)
		}
	}
	slices.Sort(due)
	for _, id := range due {
		t.postRoute(t.people[id])
	}
}

// lacksSignalling also holds if she has not acted on her route. A session can outlast its client's connection by many seconds.
func (t *transports) lacksSignalling(p *person) bool {
	now := t.clock()
	if len(p.sessions) == 0 {
		return now-max(t.since, p.detachedAt) >= postAfter
	}
	lacksStandby := t.appointment != 0 && p.knownStandby != t.appointment && now-t.appointed >= postAfter
	return now-p.routed >= postAfter && (lacksStandby || p.confirm || p.relayed)
}

func (t *transports) postRoute(p *person) {
	// A relay follows the room by itself, and passes on no check that could confirm an SSRC.
	if !p.connected() || p.peer.Transport.Relayed || !t.state.Member(p.id).GetCredentials().GetTransport().GetRoutesInMedia() {
		return
	}
	message, _ := proto.Marshal(&signalpb.ServerMessage{Epoch: t.epoch, Kind: &signalpb.ServerMessage_Route{Route: t.route(p)}}) // A route has nothing that could fail.
	p.peer.Post(message)
}
