package worker

import (
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// talkersSettle is time enough for those who talk through a handoff to be heard again.
const talkersSettle = 500 * time.Millisecond

// talking announces the talkers. They are no part of the log, so they change
// even while the store is down.
func (o *owner) talking(tracks []uint32) {
	o.talkers = &signalpb.Talkers{Tracks: tracks}
	o.broadcast(o.talkersMessage(), false, nil, o.crowdWait())
}

// settleTalkers says that nobody is talking, if nobody has since the takeover.
// Clients still show whoever was talking under the last owner.
func (o *owner) settleTalkers(now time.Duration) {
	if o.talkers == nil && o.handoff.claim.Previous != nil && now-o.since >= talkersSettle {
		o.talkers = &signalpb.Talkers{}
		o.broadcast(o.talkersMessage(), false, nil, o.crowdWait())
	}
}

// sendTalkers tells a session who is talking. One that resumes may still show somebody who has stopped.
func (o *owner) sendTalkers(s *session, resumes bool) {
	if len(o.talkers.GetTracks()) > 0 || o.talkers != nil && resumes {
		s.send(o.talkersMessage())
	}
}

func (o *owner) talkersMessage() *clusterpb.FromWorker {
	return forClient(o.epoch, &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Talkers{Talkers: o.talkers}})
}
