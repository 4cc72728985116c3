package store

import (
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Each hello has the fields that its release sends.
func TestOlderServersAreRefusedByNameAsEarlyAsTheyCanBeToldApart(t *testing.T) {
	worker := &logpb.Worker{Id: 1, Name: "w1"}
	for _, c := range []struct {
		hello *clusterpb.Hello
		name  string
		// refusedFrom is the lowest cluster version that refuses it.
		refusedFrom uint32
	}{
		{&clusterpb.Hello{Worker: worker, Version: 1}, "worker w1", version.Previous},
		{&clusterpb.Hello{Worker: worker, Version: 2, Asks: true}, "worker w1", version.Previous},
		{&clusterpb.Hello{Gateway: "g1"}, "gateway g1", version.Previous},
		{&clusterpb.Hello{Gateway: "g1", Asks: true}, "gateway g1", version.Previous},
		{&clusterpb.Hello{Worker: worker, Version: 3, Asks: true}, "worker w1", version.Current},
		{&clusterpb.Hello{Gateway: "g1/ABCDEFGH", Asks: true}, "gateway g1", version.Current},
		{&clusterpb.Hello{Node: "s2"}, "store node s2", version.Current},
		{&clusterpb.Hello{Worker: worker, Version: version.Current}, "worker w1", version.Current + 1},
	} {
		for _, committed := range []uint32{version.Previous, version.Current} {
			err := checkVersion(committed, c.hello)
			if (err != nil) != (committed >= c.refusedFrom) || err != nil && !strings.HasPrefix(err.Error(), c.name+" is too old") {
				t.Errorf("at version %d, {%v} gets: %v", committed, c.hello, err)
			}
		}
	}
}

func TestAShardWithoutAListHoldsProcessesToItsPosition(t *testing.T) {
	header := &roomlog.Header{Shard: 1, Shards: 2}
	for hello, refused := range map[*clusterpb.Hello]bool{{Shard: 1, Shards: 2}: false, {}: false, {Shards: 1}: true, {Shards: 2}: true, {Shard: 1, Shards: 3}: true} {
		if err := checkPosition(header, hello); (err != nil) != refused {
			t.Errorf("{%v} gets: %v", hello, err)
		}
	}
}
