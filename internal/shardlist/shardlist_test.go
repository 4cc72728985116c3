package shardlist

import (
	"fmt"
	"testing"

	"github.com/lanternwork/lantern/proto/logpb"
)

// Changing the hash would strand every running room in the wrong shard.
func TestHashIsFixed(t *testing.T) {
	if got := fmt.Sprint(Position("", 1000), Position("a", 1000)); got != fmt.Sprint(uint64(0xef46db3751d8e999)%1000, uint64(0xd24ec4f1a98c6e5b)%1000) {
		t.Error(got)
	}
}

func TestAListRemembersTheLastOnesBeforeIt(t *testing.T) {
	var list *logpb.ShardList
	for second := range uint64(rememberedLists + 2) {
		shards := []*logpb.ShardList_Shard{{Store: 100}, {Store: 1 + second}}
		list = Next(Next(list, shards, 0), shards, 0) // A change of addresses uses up no place.
	}
	for _, c := range []struct {
		stores  []uint64
		is, was bool
	}{
		{[]uint64{100, rememberedLists + 2}, true, false},
		{[]uint64{100, 2}, false, true},
		{[]uint64{100, 0}, true, true},
		{[]uint64{100, 1}, false, false},
		{[]uint64{2, 100}, false, false},
		{[]uint64{100}, false, false},
	} {
		if is, was := Is(list, c.stores), Was(list, c.stores); is != c.is || was != c.was {
			t.Errorf("%v is the list: %v, and was: %v", c.stores, is, was)
		}
	}
}
