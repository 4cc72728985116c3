package shardlist

import (
	"fmt"
	"slices"
	"testing"
)

func TestAnAddedShardTakesAnEvenShareAndOnlyLengthensChains(t *testing.T) {
	const names = 100_000
	for _, layout := range []Layout{{1, 2}, {1, 4}, {2, 3}, {2, 4}, {3, 6}, {3, MaxShards}} {
		taken := make([]int, layout.Count)
		for i := range names {
			name := fmt.Sprint("room-", i)
			chain, before := layout.Chain(name), Layout{layout.Base, layout.Count - 1}.Chain(name)
			if !slices.Equal(chain, before) && !slices.Equal(chain, append(before, layout.Count-1)) {
				t.Fatalf("%v: the chain of %s went from %v to %v", layout, name, before, chain)
			}
			taken[slices.Max(chain)]++
		}
		if even := names / layout.Count; slices.Min(taken) < even*9/10 || slices.Max(taken) > even*11/10 {
			t.Errorf("%v: the shards take %v", layout, taken)
		}
	}
}
