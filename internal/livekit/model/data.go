package model

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// packetTopic is that of a message which holds a whole DataPacket, such as part of an RPC or of a stream.
const packetTopic = prefix + "packet"

// NoteTopic is that of a message from a client to herself, in which her gateway logs what it has read of her data channel.
const NoteTopic = prefix + "note"

// payloadRule says who may send a kind of payload.
type payloadRule struct {
	// onlyAgents keeps others from sending it, and onBehalf lets an agent send it under somebody's identity.
	onlyAgents, onBehalf bool
}

// transcriptionField is that of a DataPacket's payload which names whose words it holds.
const transcriptionField = 7

// payloadRules has the payloads that are passed on unread, by their fields in a DataPacket. Its other fields are the server's word.
var payloadRules = map[protowire.Number]payloadRule{
	6:                  {}, // A telephone's key.
	transcriptionField: {onlyAgents: true, onBehalf: true},
	9:                  {onBehalf: true}, // A chat message.
	10:                 {},               // An RPC's request,
	11:                 {},               // its acknowledgement,
	12:                 {},               // and its response.
	13:                 {onBehalf: true}, // A stream's header,
	14:                 {onBehalf: true}, // one of its chunks,
	15:                 {onBehalf: true}, // and its trailer.
	18:                 {},               // Any of these, encrypted.
}

var errNoPayload = errors.New("the packet has no payload that its sender may send")

// payloadOf returns a new packet that has nothing but one payload of another, and the field of that unless it is a user's.
//
// Go keeps a field that has the wrong wire type among the unknown ones, while livekit-client goes by its number alone. So nothing
// is copied but a payload's contents. Those are encoded last, where no length inside them can reach over the sender's name.
func payloadOf(packet *livekitpb.DataPacket) (bare *livekitpb.DataPacket, field protowire.Number) {
	bare = new(livekitpb.DataPacket)
	if user := packet.GetUser(); user != nil {
		bare.User = &livekitpb.UserPacket{Payload: user.Payload, Topic: user.Topic}
		return bare, 0
	}
	var contents []byte
	for rest := []byte(packet.ProtoReflect().GetUnknown()); len(rest) > 0; {
		number, wireType, size := protowire.ConsumeField(rest) // What was decoded is well formed.
		if _, listed := payloadRules[number]; listed && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(rest)
			contents, _ = protowire.ConsumeBytes(rest[tagSize:])
			field = number
		}
		rest = rest[size:]
	}
	if field != 0 {
		bare.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), contents))
	}
	return bare, field
}

// NeedsAgent reports whether only an agent may send a packet.
func NeedsAgent(packet *livekitpb.DataPacket) bool {
	_, field := payloadOf(packet)
	return payloadRules[field].onlyAgents
}

// Message returns a packet as a room's message. An app's own bytes keep their topic, so that clients of either protocol can read them.
func Message(packet *livekitpb.DataPacket) (topic string, data []byte) {
	user := packet.GetUser()
	if keepsTopic := user.GetTopic() != packetTopic && user.GetTopic() != OrderTopic && room.CheckWebhookTopic(user.GetTopic()) == nil; user != nil && keepsTopic {
		return user.GetTopic(), user.GetPayload()
	}
	bare, _ := payloadOf(packet)
	data, _ = proto.Marshal(bare) // What was decoded encodes.
	return packetTopic, data
}

// Packet reverses Message. The sender is the room's word, whatever the data claims, and is nil for the app's server.
func (m Meeting) Packet(sender *signalpb.Participant, message *signalpb.AppMessage) (*livekitpb.DataPacket, error) {
	packet, rule, err := unpack(message)
	if err != nil {
		return nil, err
	}
	// Only an agent's gateway sets that, and so vouches for one that is hidden or has left.
	speaksFor := message.GetSpeaksFor()
	if rule.onlyAgents && speaksFor == "" && ClientOf(sender).Kind != livekitpb.ParticipantInfo_AGENT {
		return nil, errNoPayload
	}
	if sender != nil {
		packet.ParticipantSid, packet.ParticipantIdentity = m.ParticipantSID(sender.GetId()), sender.GetIdentity()
	}
	if rule.onBehalf && speaksFor != "" {
		packet.ParticipantIdentity = speaksFor
	}
	if user := packet.User; user != nil {
		user.ParticipantSid, user.ParticipantIdentity = packet.ParticipantSid, packet.ParticipantIdentity
	}
	return packet, nil
}

// unpack returns a packet with nothing but a message's payload.
func unpack(message *signalpb.AppMessage) (*livekitpb.DataPacket, payloadRule, error) {
	if topic := message.GetTopic(); topic != packetTopic {
		user := &livekitpb.UserPacket{Payload: message.GetData()}
		if topic != "" {
			user.Topic = &topic
		}
		return &livekitpb.DataPacket{User: user}, payloadRule{}, nil
	}
	claimed := new(livekitpb.DataPacket)
	if err := proto.Unmarshal(message.GetData(), claimed); err != nil {
		return nil, payloadRule{}, err
	}
	packet, field := payloadOf(claimed)
	if packet.User == nil && field == 0 {
		return nil, payloadRule{}, errNoPayload
	}
	return packet, payloadRules[field], nil
}
