package model

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// packetTopic is that of a message which holds a whole DataPacket, such as part of an RPC or of a stream.
const packetTopic = prefix + "packet"

// NoteTopic is that of a message from a client to herself, in which her gateway logs what it has read of her data channel.
const NoteTopic = prefix + "note"

// Message returns a packet as a room's message. An app's own bytes keep their topic, so that clients of either protocol can read them.
func Message(packet *livekitpb.DataPacket) (topic string, data []byte) {
	user := packet.GetUser()
	if keepsTopic := user.GetTopic() != packetTopic && user.GetTopic() != OrderTopic && room.CheckWebhookTopic(user.GetTopic()) == nil; user != nil && keepsTopic {
		return user.GetTopic(), user.GetPayload()
	}
	bare := &livekitpb.DataPacket{User: user}
	bare.ProtoReflect().SetUnknown(packet.ProtoReflect().GetUnknown())
	data, _ = proto.Marshal(bare) // What was decoded encodes.
	return packetTopic, data
}

// Packet reverses Message. The sender is the room's word, whatever the data claims, and is nil for the app's server.
func (m Meeting) Packet(sender *signalpb.Participant, topic string, data []byte) (*livekitpb.DataPacket, error) {
	packet := &livekitpb.DataPacket{User: &livekitpb.UserPacket{Payload: data}}
	if topic == packetTopic {
		if err := proto.Unmarshal(data, packet); err != nil {
			return nil, err
		}
	} else if topic != "" {
		packet.User.Topic = &topic
	}
	packet.ParticipantSid, packet.ParticipantIdentity, packet.Sequence = "", sender.GetIdentity(), 0
	if sender != nil {
		packet.ParticipantSid = m.ParticipantSID(sender.GetId())
	}
	if user := packet.User; user != nil {
		user.ParticipantSid, user.ParticipantIdentity = packet.ParticipantSid, packet.ParticipantIdentity
	}
	return packet, nil
}
