package room

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func (d decision) message(message *signalpb.AppMessage) *signalpb.Error {
	// A gateway's call logs how far it has read, also where all that it has read was refused.
	onlyMarks := message.GetMark() != 0 && message.GetTo() == d.self && len(message.GetData()) == 0
	if refusal := needs(MaySend(d.grants) || onlyMarks, "message"); refusal != nil {
		return refusal
	}
	limit, size := MaxMessage, len(message.GetTopic())+len(message.GetData())+len(message.GetSpeaksFor())
	if HasGatewayDTLS(d.actor) {
		limit = MaxChannelMessage
	}
	if size > limit {
		return refuse(signalpb.Error_CODE_LIMIT, "%v", tooLong("the message", size, limit))
	}
	message, refusal := d.address(message)
	if refusal != nil {
		return refusal
	}
	if who := d.actor.GetParticipant(); message.GetTo() == 0 && d.Policy().GetMessageWebhooks() {
		if err := CheckWebhookTopic(message.GetTopic()); err != nil {
			return refuse(signalpb.Error_CODE_LIMIT, "%v", err)
		}
		d.entry.Sender = &signalpb.Participant{Id: who.GetId(), Identity: who.GetIdentity(), Name: who.GetName()}
	}
	d.entry.Event.Kind = &signalpb.Event_Message{Message: message}
	return nil
}

// address returns a message with the ids of its recipients. Those who are named by identity are whoever has that now.
func (d decision) address(message *signalpb.AppMessage) (*signalpb.AppMessage, *signalpb.Error) {
	switch to, listed := message.GetTo(), len(message.GetToIdentities()) > 0; {
	case len(message.GetAlsoTo()) > 0 || listed && to != 0:
		return nil, refuse(signalpb.Error_CODE_INVALID, "a message names its recipients either by to or by to_identities")
	case to != 0 && !d.reaches(to):
		return nil, refuse(signalpb.Error_CODE_NOT_FOUND, "there is no participant %d", to)
	case !listed:
		return message, nil
	}
	var ids []uint32
	for _, identity := range message.ToIdentities {
		if id := d.byIdentity[identity]; id != d.self && d.reaches(id) {
			ids = append(ids, id)
		}
	}
	if ids == nil {
		return nil, refuse(signalpb.Error_CODE_NOT_FOUND, "none of the recipients is in the room")
	}
	slices.Sort(ids)
	message = proto.CloneOf(message)
	message.To, message.AlsoTo, message.ToIdentities = ids[0], slices.Compact(ids)[1:], nil
	return message, nil
}
