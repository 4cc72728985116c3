package store

import (
	"fmt"

	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// checkPosition refuses a process that takes a shard for another one of the list. It is for a shard that has no list
// yet, and knows only its position. Where there is a list, the leader sends it, and the process compares it with its own.
// A sealed shard is about to get another position, and a process that knows the new list may be the one to tell it.
// A process that holds a committed list may offer it, and uses the shard only once that has taken it.
func checkPosition(h *roomlog.Header, hello *clusterpb.Hello) error {
	if h.ListVersion != 0 || h.Seal != 0 || hello.GetListVersion() != 0 {
		return nil
	}
	if h.Shards == 0 || hello.GetShards() == 0 || h.Shard == hello.GetShard() && h.Shards == hello.GetShards() {
		return nil
	}
	return unfitError{fmt.Errorf("this is shard %d of %d, not %d of %d: give every process the same --store flags, one for each shard and in the same order",
		h.Shard+1, h.Shards, hello.GetShard()+1, hello.GetShards())}
}
