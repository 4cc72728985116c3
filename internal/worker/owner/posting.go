package owner

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// postAfter is how long signalling has to bring somebody her route, before that goes by the media path.
const postAfter = time.Second / 2

// After that, a successor that has renewed somebody's SSRCs posts her route every renewalSpacing, for renewalSpan.
const renewalSpacing, renewalSpan = 100 * time.Millisecond, 2 * time.Second

// renewUnresumed runs at each tick. After a store outage a successor sends nobody anything until her resume, which may never come.
func (t *transports) renewUnresumed() {
	wait := t.since + postAfter - t.clock()
	if !t.inDoubt || wait < -renewalSpan {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(t.people)) {
		p := t.people[id]
		switch {
		case len(p.sessions) > 0 || !p.keyed || !t.takesPosts(p):
		case wait > 0:
			t.tickWithin(wait)
		case !p.connected() || p.confirm:
			p.peer.RenewAll() //mutant:renew-unresumed
			t.tickWithin(renewalSpacing)
		}
	}
}

// postRoutes runs at each tick. So somebody with no signalling learns of new standbys and SSRCs, and of a drain's successor.
func (t *transports) postRoutes() {
	if wait := max(t.since, t.appointed) + postAfter + busyTickInterval - t.clock(); wait > 0 {
		t.tickWithin(wait) // The next tick could be a second later, and until then she would not outlast a crash.
	}
	var due []uint32
	forSecond := t.takeSecondPost()
	for id, p := range t.people {
		lacksSignalling := t.lacksSignalling(p) //mutant:post-routes
		if lacksSignalling || forSecond && !p.peer.Transport.Relayed {
			due = append(due, id)
		}
	}
	slices.Sort(due)
	for _, id := range due {
		t.postRoute(t.people[id])
	}
}

// takeSecondPost reports that it is time to post a new second standby. Clients confirm only the first, so anybody may lack it.
func (t *transports) takeSecondPost() bool {
	now := t.clock()
	due := len(t.secondPosts) > 0 && now >= t.secondPosts[0]
	if due {
		t.secondPosts = t.secondPosts[1:]
	}
	if len(t.secondPosts) > 0 {
		t.tickWithin(max(t.secondPosts[0]-now, busyTickInterval))
	}
	return due
}

// lacksSignalling also holds if she has not acted on her route. A session can outlast its client's connection by many seconds.
func (t *transports) lacksSignalling(p *person) bool {
	now := t.clock()
	if len(p.sessions) == 0 {
		return now-max(t.since, p.detachedAt) >= postAfter
	}
	needsStandby := t.standby != nil && !p.peer.Transport.Relayed
	lacksStandby := needsStandby && p.knownStandby != t.appointment(t.standby) && now-t.appointed >= postAfter
	return now-p.routed >= postAfter && (lacksStandby || p.confirm || p.relayed)
}

func (t *transports) takesPosts(p *person) bool {
	return readsRoutes(t.state.Member(p.id).GetCredentials().GetTransport())
}

// readsRoutes is false for a page of the last release that cannot see its frames. It asks for routes, and would play them as sound.
func readsRoutes(description *signalpb.Transport) bool {
	seesNoFrames := description.GetRelayed() && !description.GetResumesMedia()
	return description.GetRoutesInMedia() && !seesNoFrames
}

// tellNews sends somebody a route that cannot wait for the next tick.
func (t *transports) tellNews(p *person) {
	t.tell(p, t.route(p))
	if len(p.sessions) == 0 && t.lacksSignalling(p) {
		t.postRoute(p)
	}
}

func (t *transports) postRoute(p *person) {
	if !p.connected() || !t.takesPosts(p) {
		return
	}
	route := t.route(p)
	route.Playable, route.Demands = t.playable.of(p), t.demands.of(p)
	if len(p.sessions) == 0 && len(p.tracks) > 0 {
		route.UnheardMs = uint32(p.peer.Silence().Milliseconds())
	}
	message, _ := proto.Marshal(&signalpb.ServerMessage{Epoch: t.epoch, Kind: &signalpb.ServerMessage_Route{Route: route}}) // A route has nothing that could fail.
	p.peer.Post(message)
}
