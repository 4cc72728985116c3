// Package shardlist has the rules for a cluster's list of shards, which each shard commits. It is pure.
package shardlist

import (
	"slices"

	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// MaxShards is how many shards a list may have.
	MaxShards = 64
	// rememberedLists is how many changes a process's settings may be behind.
	rememberedLists = 16
)

// Stores returns the ids of some shards' stores, in order.
func Stores(shards []*logpb.ShardList_Shard) (stores []uint64) {
	for _, shard := range shards {
		stores = append(stores, shard.GetStore())
	}
	return stores
}

// Next returns a list that begins a new series, in which any name may have another shard. Floor is the highest epoch
// that the shards of either list have given out.
func Next(list *logpb.ShardList, shards []*logpb.ShardList_Shard, floor uint64) *logpb.ShardList {
	next := successor(list, shards)
	next.Series, next.Floor = list.GetSeries()+1, max(floor, list.GetFloor())
	return next
}

// Keeps reports whether some shards begin with all those of a list that have names.
func Keeps(list *logpb.ShardList, shards []*logpb.ShardList_Shard) bool {
	serving := Stores(Serving(list))
	return len(shards) >= len(serving) && slices.Equal(Stores(shards[:len(serving)]), serving)
}

// SameSeries reports whether two lists differ only by added shards. An early release stored no series, and hashed all names anew for each list.
func SameSeries(a, b *logpb.ShardList) bool {
	base := func(list *logpb.ShardList) []uint64 { return Stores(list.GetShards()[:LayoutOf(list).Base]) }
	return a.GetSeries() == b.GetSeries() && slices.Equal(base(a), base(b))
}

// Extend returns the next list of a series. The shards must be ones that Keeps accepts, and those without names are pending.
func Extend(list *logpb.ShardList, shards []*logpb.ShardList_Shard) *logpb.ShardList {
	next, layout := successor(list, shards), LayoutOf(list)
	next.Added, next.Pending = uint32(len(shards)-layout.Base), uint32(len(shards)-layout.Count)
	return next
}

// Activate returns the next list of a series, which gives the pending shards their names.
func Activate(list *logpb.ShardList) *logpb.ShardList {
	next := Extend(list, list.GetShards())
	next.Pending = 0
	return next
}

// Serving returns the shards that are not pending.
func Serving(list *logpb.ShardList) []*logpb.ShardList_Shard {
	return list.GetShards()[:len(list.GetShards())-int(list.GetPending())]
}

// Valid reports whether a list's numbers agree with each other. The other functions take only such a list.
func Valid(list *logpb.ShardList) bool {
	count := len(list.GetShards())
	return count <= MaxShards && int(list.GetAdded()) < count && list.GetPending() <= list.GetAdded()
}

func successor(list *logpb.ShardList, shards []*logpb.ShardList_Shard) *logpb.ShardList {
	next := &logpb.ShardList{Version: list.GetVersion() + 1, Shards: shards, Earlier: list.GetEarlier(), Floor: list.GetFloor(), Series: list.GetSeries(), Generation: list.GetGeneration()}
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
