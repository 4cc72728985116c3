package owner

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

func TestTheWorseOfTwoShortagesCounts(t *testing.T) {
	var g MemoryGauge
	disk, full := &clusterpb.Shortage{Resource: "disk space"}, &clusterpb.Shortage{Resource: "disk space", Severe: true}
	for _, c := range []struct {
		used        float64
		shard, want *clusterpb.Shortage
	}{
		{0.7, &clusterpb.Shortage{SavedFull: true}, &clusterpb.Shortage{Resource: room.WorkerMemory, SavedFull: true}},
		{0.7, disk, disk},
		{0.9, disk, &clusterpb.Shortage{Resource: room.WorkerMemory, Severe: true}},
		{0.9, full, full},
		{0.5, nil, nil},
	} {
		g.Note(c.used)
		if !proto.Equal(g.worsen(c.shard), c.want) {
			t.Errorf("with %v used, {%v} becomes {%v}", c.used, c.shard, g.worsen(c.shard))
		}
	}
}
