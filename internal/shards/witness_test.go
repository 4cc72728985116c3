package shards

import (
	"testing"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

func TestATicketThatComesBeforeAnyLeaderIsKeptForTheFirst(t *testing.T) {
	s := &Set{shards: []*shard{{}}}
	if s.Testify(0, &clusterpb.LeaderHeartbeat{Store: 1, History: 2, Progress: 3}); len(s.shards[0].witness.shown) != 1 || s.History(0) != 0 {
		t.Errorf("it keeps %v, in history %d", s.shards[0].witness.shown, s.History(0))
	}
}
