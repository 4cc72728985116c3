package gateway

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// smallMessage is the size below which parsing a roster costs less than avoiding it.
const smallMessage = 1 << 10

// Field numbers from FromWorker down to a Roster, and of its position.
var rosterPath = []protowire.Number{2, 2, 6}

const rosterPosition = 1

// decode parses a worker's message, except for the people and tracks in a roster.
// Those are most of what a rush of joins costs, and the gateway only passes them on.
// They stay in encoded, so m is good only for as long as that is.
func decode(encoded []byte, m *clusterpb.FromWorker) error {
	if len(encoded) < smallMessage {
		return proto.Unmarshal(encoded, m)
	}
	rest, roster := cut(encoded, rosterPath)
	if err := proto.Unmarshal(rest, m); err != nil {
		return err
	}
	if attached := m.GetMessage().GetAttached(); attached != nil && roster != nil {
		// The position is then sent twice, which is as good as once.
		attached.Roster = new(signalpb.Roster)
		if start, end := find(roster, rosterPosition); end > start {
			if err := proto.Unmarshal(roster[start:end], attached.GetRoster()); err != nil {
				return err
			}
		}
		attached.GetRoster().ProtoReflect().SetUnknown(roster)
	}
	return nil
}

// cut takes a nested message out of an encoded one. If it is not there, inner is nil.
func cut(encoded []byte, path []protowire.Number) (rest, inner []byte) {
	start, end := find(encoded, path[0])
	_, kind, tag := protowire.ConsumeTag(encoded[start:end])
	if tag < 0 || kind != protowire.BytesType {
		return encoded, nil
	}
	value, _ := protowire.ConsumeBytes(encoded[start+tag : end])
	if len(path) == 1 {
		return slices.Concat(encoded[:start], encoded[end:]), value
	}
	if value, inner = cut(value, path[1:]); inner == nil {
		return encoded, nil
	}
	return slices.Concat(encoded[:start+tag], protowire.AppendBytes(nil, value), encoded[end:]), inner
}

// find returns the bounds of the first field with a number, or two zeros.
func find(encoded []byte, field protowire.Number) (start, end int) {
	for start < len(encoded) {
		number, _, size := protowire.ConsumeField(encoded[start:])
		if size < 0 {
			break
		}
		if number == field {
			return start, start + size
		}
		start += size
	}
	return 0, 0
}
