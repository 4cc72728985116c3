package handoff

import (
	"slices"
	"testing"
	"time"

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

// counter is a connection that counts what it is sent.
type counter struct{ sent int }

func (c *counter) Send(proto.Message) { c.sent++ }
func (*counter) Close()               {}

func TestPrecopiesToAFarSuccessorKeepInStepWithTCP(t *testing.T) {
	for roundTrip, want := range map[time.Duration][]int{time.Millisecond: {15}, 70 * time.Millisecond: {1, 2, 4, 8}} {
		conn, hub := &counter{}, &Hub{SmallPrecopy: smallPrecopy, Network: Network{Now: func() time.Duration { return 0 }}}
		l := hub.Accept(conn)
		l.roundTrip.Store(int64(roundTrip))
		transfer := hub.NewTransfer(&stream{link: l})
		step := transfer.Send(&clusterpb.Parts{Encoded: slices.Repeat([][]byte{make([]byte, coldWindow)}, 15)})
		var flights []int
		for step == Wait {
			flights, conn.sent = append(flights, conn.sent), 0
			for range flights[len(flights)-1] {
				step = transfer.Answered()
			}
		}
		if !slices.Equal(flights, want) {
			t.Errorf("at %v the pieces went in flights of %v, want %v", roundTrip, flights, want)
		}
		if transfer.Send(&clusterpb.Parts{Encoded: [][]byte{make([]byte, 64<<10)}}) != Cut {
			t.Errorf("at %v the cut waits for what a warm link takes at once", roundTrip)
		}
	}
}
