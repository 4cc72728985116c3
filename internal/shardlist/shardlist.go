// Package shardlist has the rules for a cluster's list of shards, which each shard commits. It is pure.
package shardlist

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// MaxShards is how many shards a list may have.
	MaxShards = 64
	// rememberedLists is how many changes a process's settings may be behind.
	rememberedLists = 16
)

// Position returns which of count shards holds a room.
func Position(room string, count int) int {
	return int(xxhash.Sum64String(room) % uint64(count))
}

// Stores returns the ids of some shards' stores, in order.
func Stores(shards []*logpb.ShardList_Shard) (stores []uint64) {
	for _, shard := range shards {
		stores = append(stores, shard.GetStore())
	}
	return stores
}

// Next returns the list that follows another. Floor is the highest epoch that any of their shards has given out.
func Next(list *logpb.ShardList, shards []*logpb.ShardList_Shard, floor uint64) *logpb.ShardList {
	next := &logpb.ShardList{Version: list.GetVersion() + 1, Shards: shards, Earlier: list.GetEarlier(), Floor: max(floor, list.GetFloor())}
	if stores := Stores(list.GetShards()); len(stores) > 0 && !slices.Equal(stores, Stores(shards)) {
		next.Earlier = append([]*logpb.ShardList_Earlier{{Stores: stores}}, next.Earlier[:min(len(next.Earlier), rememberedLists-1)]...)
	}
	return next
}

// Is reports whether some stores may be those of a list. A 0 among them is one whose id is not known yet.
func Is(list *logpb.ShardList, stores []uint64) bool {
	return matches(Stores(list.GetShards()), stores)
}

// Was is Is for the lists that came before.
func Was(list *logpb.ShardList, stores []uint64) bool {
	return slices.ContainsFunc(list.GetEarlier(), func(earlier *logpb.ShardList_Earlier) bool { return matches(earlier.GetStores(), stores) })
}

// EverHad reports whether a store is in a list, or in one of those before it.
func EverHad(list *logpb.ShardList, store uint64) bool {
	return slices.Contains(Stores(list.GetShards()), store) ||
		slices.ContainsFunc(list.GetEarlier(), func(earlier *logpb.ShardList_Earlier) bool { return slices.Contains(earlier.GetStores(), store) })
}

// Repeats reports whether a store is among some more than once.
func Repeats(stores []uint64) bool {
	for i, store := range stores {
		if store != 0 && slices.Contains(stores[:i], store) {
			return true
		}
	}
	return false
}

func matches(listed, stores []uint64) bool {
	return slices.EqualFunc(listed, stores, func(want, got uint64) bool { return got == 0 || got == want })
}
