package gateway_test

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/link"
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

// Every successor of a failed worker asks every gateway.
func TestEvictionsForOneWorkerShareALink(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		_, s := r.enter("r", 1)
		evictions := &clusterpb.Evictions{Of: r.workers[1].who, Requests: []*clusterpb.HandoffRequest{{Room: "r"}}}
		for range 2 {
			links := map[*link.Conn]bool{}
			for range 20 {
				s.conn.Send(&clusterpb.FromWorker{ShardsAvailable: []uint32{0}, Evictions: evictions})
			}
			for range 20 {
				links[r.workers[1].next().conn] = true
			}
			if len(links) != 1 {
				t.Errorf("the evictions came on %d links", len(links))
			}
			time.Sleep(4 * time.Second)
		}
	})
}
