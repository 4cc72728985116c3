package store

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// The gateway was cut off while the others were given a list with one shard fewer.
func TestAGatewayThatMissedAChangeOfShardsIsToldSoByAnEmptyShard(t *testing.T) {
	knownbug.Expect(t, "it is not refused")
	s, _ := startLocal(t, 1, 0)
	s.populate(1, 0)
	stale := shards.Dial(t.Context(), s.config(credentials.Gateway, &clusterpb.Hello{Gateway: "stale", Shards: 2, LayoutAgreed: true}))
	s.await("the store's word", func() bool { return stale.Refusal() != nil || stale.Prompt(0) })
	if time.Sleep(time.Second); stale.Refusal() == nil {
		t.Error("it is not refused")
	}
}
