package owner

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// talkersSettle is time enough for those who talk through a handoff to be heard again.
const talkersSettle = 500 * time.Millisecond

// talkers announces who is heard. That is no part of the log, so it changes even while the store is down.
type talkers struct {
	*ownership
	audience *audience
	people   people
	// complete is set once everybody with an open microphone has had time to be heard since the takeover.
	complete bool
	// loudest is as in the Talkers message.
	loudest uint32
	// message is nil until this owner has listened for long enough to know.
	message *clusterpb.FromWorker
}

// hear reports whether more has changed than levels. Those alone go only to the gateways of LiveKit's clients, since ours measure their own.
func (t *talkers) hear(e plane.Talking) (news bool) {
	last := t.message.GetMessage().GetTalkers()
	news = last == nil || last.Loudest != e.Loudest || !slices.Equal(last.Tracks, e.Tracks)
	t.loudest = e.Loudest
	if news {
		t.set(e.Tracks, e.Levels)
		return true
	}
	t.compose(e.Tracks, e.Levels)
	for _, sub := range t.audience.subscriptions {
		var withGatewayDTLS []*Session
		for _, s := range sub.live {
			if s.person.peer.Transport.GatewayDTLS && !s.LinkFull() {
				withGatewayDTLS = append(withGatewayDTLS, s)
			}
		}
		sendToAll(withGatewayDTLS, t.message, t.audience.crowdWait())
	}
	return false
}

func (t *talkers) compose(tracks, levels []uint32) {
	m := &signalpb.Talkers{Tracks: tracks, Levels: levels, Complete: t.complete, Loudest: t.loudest}
	t.message = t.forClient(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Talkers{Talkers: m}})
}

func (t *talkers) set(tracks, levels []uint32) {
	t.compose(tracks, levels)
	t.audience.broadcast(t.message, t.audience.crowdWait())
}

// settle says that nobody is talking, if nobody has since the takeover.
// Clients still show whoever was talking under the last owner, and wait for her sound.
func (t *talkers) settle(now time.Duration) {
	if t.claim.Previous == nil || now-t.since < talkersSettle || t.complete {
		return
	}
	t.complete = t.allAreBack(now)
	if !t.complete && now-t.since < TickInterval {
		t.tickWithin(tickGrid)
	}
	if t.message == nil || t.complete && !t.anybody() {
		t.set(nil, nil)
	}
}

// allAreBack reports whether everybody with an open microphone has been in touch for long enough to be heard.
func (t *talkers) allAreBack(now time.Duration) bool {
	for _, track := range t.state.Tracks() {
		p := t.people[track.Participant]
		if p == nil || track.Muted || track.Source != signalpb.Source_SOURCE_MICROPHONE {
			continue
		}
		if reached, _ := p.peer.Checks(); reached == 0 || now-reached < talkersSettle {
			return false
		}
	}
	return true
}

// tell brings some sessions of one gateway up to date. They may still show somebody who has stopped.
func (t *talkers) tell(sessions ...*Session) {
	if t.message != nil {
		sendToAll(sessions, t.message, 0)
	}
}

func (t *talkers) anybody() bool { return len(t.message.GetMessage().GetTalkers().GetTracks()) > 0 }
