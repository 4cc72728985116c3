package rtc

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

// Field numbers in rtc.proto.
const (
	toClientJoined, joinedOthers              = 1, 3
	toClientParticipants, participantsChanged = 5, 1
)

// A description of sharedFrom bytes is worth two more parts of a message.
const sharedFrom = 256

// encodeInParts encodes a message so that the long descriptions of [people] in it are not copied. A full room's
// come to 12 MiB, which every client is sent when it joins or resumes. It may take them out of the message.
func encodeInParts(m *livekitpb.ToClient) (head []byte, tail [][]byte) {
	if joined := m.GetJoined(); joined != nil {
		others := joined.Others
		joined.Others = nil
		return nestPeople(toClientJoined, session.Encode(joined), joinedOthers, others)
	}
	if changed := m.GetParticipants().GetChanged(); changed != nil {
		return nestPeople(toClientParticipants, nil, participantsChanged, changed)
	}
	return session.Encode(m), nil
}

// nestPeople encodes a field that holds a message, of which people are a list and the rest is encoded already.
func nestPeople(field protowire.Number, rest []byte, list protowire.Number, people []*livekitpb.ParticipantInfo) (head []byte, tail [][]byte) {
	var parts [][]byte
	part, size := rest, 0
	for _, info := range people {
		described := info.ProtoReflect().GetUnknown()
		info.ProtoReflect().SetUnknown(nil)
		own := session.Encode(info)
		info.ProtoReflect().SetUnknown(described)
		part = append(appendLength(part, list, len(own)+len(described)), own...)
		if len(described) < sharedFrom {
			part = append(part, described...)
		} else {
			parts, size, part = append(parts, part, described), size+len(part)+len(described), nil
		}
	}
	parts = append(parts, part)
	return append(appendLength(nil, field, size+len(part)), parts[0]...), parts[1:]
}

func appendLength(b []byte, field protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.BytesType), uint64(length))
}
