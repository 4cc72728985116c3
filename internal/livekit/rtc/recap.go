package rtc

import (
	"cmp"

	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// recap passes on the others' messages in a feed from before the roster, which was that of a session, to a client that has just joined.
func (c *call) recap(session uint32, feed []*signalpb.Event) { c.recapSince(nil, session, feed) }

// recapSince is recap for a client whose token may prove which departures it has read. A sender who has left is introduced first,
// and leaves afterwards. But if she has come back, and the client may know that already, her messages get her new id.
func (c *call) recapSince(read *livekitpb.Told, session uint32, feed []*signalpb.Event) {
	senders := map[uint32]*signalpb.Participant{}
	var departures []*signalpb.Event
	for _, event := range feed {
		left := event.GetLeft()
		if left == nil || left.Hidden || left.Participant == session {
			continue
		}
		switch back := identified(c.roster.Participants, left.Identity); {
		case hasMissed(read, left.Participant, event.Position), read == nil && back == nil:
			senders[left.Participant], departures = &signalpb.Participant{Id: left.Participant, Identity: left.Identity}, append(departures, event)
		case read == nil:
			senders[left.Participant] = back
		}
	}
	for _, event := range feed {
		if order := model.OrderIn(event, session); order != nil {
			c.subscriptions.order(order)
		} else if event.GetMessage() != nil && event.Actor != session {
			c.deliveries.add(event, cmp.Or(senders[event.Actor], c.roster.Participant(event.Actor)))
		}
	}
	for _, event := range departures {
		// This description has no version, so a client that knows more of her ignores it.
		leaver := senders[event.GetLeft().Participant]
		c.news.doubt(leaver.Id)
		c.news.depart(event, c.meeting.Participant(leaver, nil))
	}
	c.news.withholdSuccessors()
}
