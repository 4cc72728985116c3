package lead

import (
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Appends and their Acks are nearly all that a leader hears and says. The
// general codec allocates seven objects for each pair, on different cores, and
// the leader's one goroutine then misses the cache on all of them.

// Tags in store.proto, each of one byte.
const (
	tagAppend       = 6<<3 | byte(protowire.BytesType)
	tagRoom         = 1<<3 | byte(protowire.BytesType)
	tagEpoch        = 2<<3 | byte(protowire.VarintType)
	tagPosition     = 3<<3 | byte(protowire.VarintType)
	tagEntry        = 4<<3 | byte(protowire.BytesType)
	tagParticipants = 5<<3 | byte(protowire.VarintType)
	tagVersion      = 6<<3 | byte(protowire.VarintType)
	tagEnded        = 7<<3 | byte(protowire.VarintType)
	tagEssential    = 8<<3 | byte(protowire.VarintType)

	tagAcks = 4<<3 | byte(protowire.BytesType)
	tagAck  = 1<<3 | byte(protowire.BytesType)
)

// AppendParser parses Appends into one message that it reuses. Its zero value is ready.
type AppendParser struct {
	message clusterpb.ToStore
	kind    clusterpb.ToStore_Append
	append  clusterpb.Append
}

// Parse returns an encoded ToStore, with entries that share its bytes, if it is
// an Append and has only the fields known here. It leaves all else, with nil, to proto.Unmarshal.
func (p *AppendParser) Parse(encoded []byte) *clusterpb.ToStore {
	if len(encoded) == 0 || encoded[0] != tagAppend {
		return nil
	}
	fields, size := protowire.ConsumeBytes(encoded[1:])
	if size != len(encoded)-1 {
		return nil
	}
	a := &p.append
	a.Room, a.Epoch, a.Position, a.Entries, a.Participants, a.Version, a.Ended, a.Essential = "", 0, 0, a.Entries[:0], 0, 0, false, false
	for len(fields) > 0 {
		size = p.field(fields[0], fields[1:])
		if size < 0 {
			return nil
		}
		fields = fields[1+size:]
	}
	p.kind.Append, p.message.Kind = a, &p.kind
	return &p.message
}

// field takes a value off the front of b, and returns its size, or less than 0.
func (p *AppendParser) field(tag byte, b []byte) int {
	a := &p.append
	if tag == tagRoom || tag == tagEntry {
		value, size := protowire.ConsumeBytes(b)
		switch {
		case tag == tagEntry:
			a.Entries = append(a.Entries, value)
		case utf8.Valid(value):
			a.Room = string(value)
		default:
			return -1
		}
		return size
	}
	value, size := protowire.ConsumeVarint(b)
	switch tag {
	case tagEpoch:
		a.Epoch = value
	case tagPosition:
		a.Position = value
	case tagParticipants:
		a.Participants = uint32(value)
	case tagVersion:
		a.Version = uint32(value)
	case tagEnded:
		a.Ended = value != 0
	case tagEssential:
		a.Essential = value != 0
	default:
		return -1
	}
	return size
}

// appendAck adds to an encoded Acks. An Ack's tags are those of an Append.
func appendAck(b []byte, room string, epoch, position uint64) []byte {
	size := 3 + protowire.SizeBytes(len(room)) + protowire.SizeVarint(epoch) + protowire.SizeVarint(position)
	b = protowire.AppendVarint(append(b, tagAck), uint64(size))
	b = protowire.AppendString(append(b, tagRoom), room)
	b = protowire.AppendVarint(append(b, tagEpoch), epoch)
	return protowire.AppendVarint(append(b, tagPosition), position)
}

func acksMessage(acks []byte) *clusterpb.FromStore {
	return encodedMessage(protowire.AppendBytes(append(make([]byte, 0, len(acks)+8), tagAcks), acks))
}

func mustMarshal(m proto.Message) []byte {
	encoded, err := proto.Marshal(m)
	if err != nil {
		panic(err) // Only invalid UTF-8 fails, and these strings came out of parsed messages.
	}
	return encoded
}

// encodedMessage returns a message that marshals to the given bytes.
func encodedMessage(encoded []byte) *clusterpb.FromStore {
	m := &clusterpb.FromStore{}
	m.ProtoReflect().SetUnknown(encoded)
	return m
}
