package readings

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

type noSeal struct{}

func (noSeal) Seal(plain, _ []byte) []byte           { return plain }
func (noSeal) Open(sealed, _ []byte) ([]byte, error) { return sealed, nil }

func TestTheLargestReadingsFitTheirDatagramsAndAnyOrderLeavesTheNewest(t *testing.T) {
	var now time.Duration
	owner, standby := NewExchange(noSeal{}, nil), NewExchange(noSeal{}, func() time.Duration { return now })
	var sent [][]byte
	owner.Send = func(_ *logpb.Worker, datagram []byte) { sent = append(sent, datagram) }
	const people, most = 100, math.MaxInt64
	room := strings.Repeat("r", 256)
	for at := range int64(2) {
		m := &clusterpb.RoomReadings{Room: room, Epoch: most, TimeMs: at}
		for id := range uint32(people) {
			m.People = append(m.People, &clusterpb.Reading{Participant: ^id, Uplink: most - 1 + uint64(at), Downlink: most, Estimated: most, FromMs: most})
		}
		owner.Add(&logpb.Worker{Id: 1}, m)
		owner.Flush()
	}
	for _, datagram := range slices.Backward(sent) {
		if len(datagram) > 1+maxPlain {
			t.Errorf("a datagram has %d bytes", len(datagram))
		}
		standby.Receive(datagram)
		standby.Receive(datagram[:len(datagram)/2])
	}
	expectHeld := func(uplink uint64) {
		t.Helper()
		for id := range uint32(people) {
			if got := standby.Latest(room, ^id).GetUplink(); got != uplink {
				t.Fatalf("after %v, person %d has %d", now, id, got)
			}
		}
	}
	expectHeld(most)
	for _, standsBy := range []bool{true, false} {
		now += time.Hour
		standby.Expire(func(string) bool { return standsBy })
		expectHeld(map[bool]uint64{true: most}[standsBy])
	}
}
