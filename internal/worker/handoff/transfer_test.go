package handoff

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

func TestDecodeKeepsEveryFieldOfEveryPart(t *testing.T) {
	first := &clusterpb.HandoffState{TalkerSlots: []uint32{7, 0, 9}}
	later := &clusterpb.HandoffState{Demands: map[uint32]uint32{7: 3}}
	// Reflection fills the lists, so that a field which is added later is tested too.
	message := later.ProtoReflect()
	for i := range message.Descriptor().Fields().Len() {
		if field := message.Descriptor().Fields().Get(i); field.IsList() && field.Message() != nil {
			message.Mutable(field).List().AppendMutable()
		}
	}
	parts, want := &clusterpb.Parts{}, &clusterpb.HandoffState{}
	for _, part := range []*clusterpb.HandoffState{first, later, later} {
		encoded, err := proto.Marshal(part)
		if err != nil {
			t.Fatal(err)
		}
		parts.Encoded = append(parts.Encoded, encoded)
		proto.Merge(want, part)
	}
	if got, err := Decode(parts); err != nil || !proto.Equal(got, want) {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
}
