package shards

import (
	"testing"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

func TestATestimonyNeverLagsAnAcknowledgement(t *testing.T) {
	beat := func(progress uint64) *clusterpb.FromStore {
		return &clusterpb.FromStore{Kind: &clusterpb.FromStore_LeaderHeartbeat{LeaderHeartbeat: &clusterpb.LeaderHeartbeat{Progress: progress}}}
	}
	assign := &clusterpb.FromStore{Kind: &clusterpb.FromStore_Assign{Assign: &clusterpb.Assign{Progress: 9}}}
	synced := &clusterpb.FromStore{Kind: &clusterpb.FromStore_Synced{Synced: &clusterpb.Synced{}}}
	acks := &clusterpb.FromStore{Kind: &clusterpb.FromStore_Acks{Acks: &clusterpb.Acks{}}}
	for name, c := range map[string]struct {
		heard []*clusterpb.FromStore
		want  uint64
	}{
		"heartbeats in a roll call":             {[]*clusterpb.FromStore{beat(7), assign}, 0},
		"an Assign":                             {[]*clusterpb.FromStore{synced, assign}, 9},
		"an Assign before the answer to a Sync": {[]*clusterpb.FromStore{assign, synced}, 9},
		"an acknowledgement before that":        {[]*clusterpb.FromStore{assign, acks}, 9},
		"an older heartbeat after an Assign":    {[]*clusterpb.FromStore{synced, assign, beat(7)}, 9},
	} {
		var testimony Testimony
		testimony.Follow(beat(5).GetLeaderHeartbeat())
		for _, m := range c.heard {
			testimony.Hear(m)
		}
		testimony.Follow(beat(1).GetLeaderHeartbeat())
		if got := testimony.Served().GetProgress(); got != c.want {
			t.Errorf("after %s the next leader is told of commit %d, want %d", name, got, c.want)
		}
	}
}
