package gateway_test

import (
	"testing"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

func TestAGatewayPassesEvictionsOn(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		_, s := r.enter("r", 1)
		evictions := &clusterpb.Evictions{Of: r.workers[1].who, Requests: []*clusterpb.HandoffRequest{{Room: "r"}}}
		s.conn.Send(&clusterpb.FromWorker{ShardsAvailable: []uint32{0}, Evictions: evictions})
		if got := r.workers[1].next(); len(got.GetEvictions().GetRequests()) != 1 {
			t.Errorf("the failed worker gets %v", got)
		}
	})
}
