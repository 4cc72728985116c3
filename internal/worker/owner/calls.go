package owner

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// calls helps the call of a client whose DTLS ends in a gateway to move to another. Nothing of that is in the log but the
// new gateway's first request, whose counter is far above the old one's, and so decides all that the old one may yet ask.
type calls struct {
	*ownership
	journal  *journal
	audience *audience
}

// hear reports whether a gateway's message was for this part.
func (c *calls) hear(s *Session, m *clusterpb.ToWorker) bool {
	member, request := c.state.Member(s.person.id), m.GetRequest()
	switch {
	case !room.HasGatewayDTLS(member):
		return false
	case m.GetDtls().GetDatagram() != nil:
		s.person.progress.note(m.GetDtls(), c.clock())
		return false
	case m.GetDtls().GetHandover() != nil:
		c.relay(s, m.GetDtls().GetHandover())
	case m.GetDtls().GetRecall():
		c.recall(s)
	// An earlier gateway would ask for her leave for ever, and its session would keep her in the room.
	case request.GetChange().GetLeave() != nil && request.Counter>>32 < member.Counter>>32: //mutant:outranked-leave
		c.audience.hangUp(s, gone("the call has moved to another gateway"))
	default:
		return false
	}
	return true
}

// relay passes a message to the participant's other sessions, whose feeds then have come as far as its sender's.
func (c *calls) relay(from *Session, handover []byte) {
	for _, s := range from.person.sessions {
		if s != from && !s.LinkFull() {
			c.tell(s, &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Handover{Handover: handover}})
		}
	}
}

// recall answers once all that it tells has committed.
func (c *calls) recall(s *Session) {
	if c.phase != Running || s.LinkFull() {
		return
	}
	member := c.state.Member(s.person.id)
	recalled := &signalpb.Recalled{
		Roster: c.state.RosterToSend(), Self: member.Participant, Transport: proto.CloneOf(member.Credentials.Transport),
		Subscriptions: slices.Clone(member.Subscriptions), Counter: member.Counter,
	}
	c.journal.after(func() {
		if s.unbound() {
			return
		}
		recalled.Sessions = uint32(len(s.person.sessions))
		if recalled.Sessions == 1 {
			recalled.FedThrough = s.person.fedThrough
		}
		d := s.person.progress
		recalled.AcknowledgedThrough, recalled.SentThrough, recalled.SentAgeMs = d.acknowledged, d.sent, uint32((c.clock() - d.sentAt).Milliseconds())
		recalled.ChannelState = d.channelState
		c.tell(s, &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Recalled{Recalled: recalled}})
	})
}

func (c *calls) tell(s *Session, m *signalpb.ServerMessage) {
	if !s.behind {
		s.send(delivery(c.journal.Committed(), nil))
	}
	s.send(c.forClient(m))
}
