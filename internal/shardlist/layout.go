package shardlist

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/lanternwork/lantern/proto/logpb"
)

// Layout divides the names among the shards.
type Layout struct {
	// Count shards have names. The series began with the first Base of them, and the rest were added.
	Base, Count int
}

// LayoutOf returns a list's layout.
func LayoutOf(list *logpb.ShardList) Layout {
	return Layout{Base: len(list.GetShards()) - int(list.GetAdded()), Count: len(Serving(list))}
}

// Even returns the layout of some shards of which none was added.
func Even(count int) Layout { return Layout{Base: count, Count: count} }

// Chain returns the positions of the shards that may have a name, in rising order. One of them has it at most, and only
// the last can take it. The nth shard joins one chain in n when it is added, so the last shards of all chains are spread evenly.
func (l Layout) Chain(room string) []int {
	hash := xxhash.Sum64String(room)
	chain := []int{int(hash % uint64(l.Base))}
	hash /= uint64(l.Base)
	for added := l.Base; added < l.Count; added++ {
		if hash%uint64(added+1) == uint64(added) {
			chain = append(chain, added)
		}
		hash = xxhash.Sum64(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), hash))
	}
	return chain
}

// Position returns which of count shards holds a room, if none of them was added.
func Position(room string, count int) int { return Even(count).Chain(room)[0] }
