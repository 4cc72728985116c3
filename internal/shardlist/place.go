package shardlist

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Place is a shard's position in the list, from 0, and the number of shards that have names.
// The zero Place is that of a store which is pending, or not in the list.
type Place struct {
	Shard, Shards uint32
}

// Only is the place of a cluster's only shard.
var Only = Place{Shards: 1}

// PlaceOf returns a store's place among some stores.
func PlaceOf(store uint64, stores []uint64) Place {
	i := slices.Index(stores, store)
	if i < 0 {
		return Place{}
	}
	return Place{Shard: uint32(i), Shards: uint32(len(stores))}
}

// String counts from 1, as operators do: the second of three shards is 2/3.
func (p Place) String() string { return fmt.Sprintf("%d/%d", p.Shard+1, p.Shards) }

// MarshalText writes what String does.
func (p Place) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText reads what String writes.
func (p *Place) UnmarshalText(text []byte) error {
	first, second, _ := strings.Cut(string(text), "/")
	number, _ := strconv.Atoi(first) // What is no number is out of range.
	count, _ := strconv.Atoi(second)
	if number < 1 || number > count || count > MaxShards {
		return fmt.Errorf("%q is no place in a list of shards: write 1/1 for the only shard, or 2/3 for the second of three, with %d shards at most", text, MaxShards)
	}
	*p = Place{Shard: uint32(number - 1), Shards: uint32(count)}
	return nil
}
