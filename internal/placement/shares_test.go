package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// grownCell has three zones of four hosts with two workers each. Its rooms have all begun with one person, and a few are very large.
func grownCell(t *testing.T, seed uint64) *fleet {
	f, random := laidOut(t, 24, 2, 8), rand.New(rand.NewPCG(seed, 0))
	sizes := map[string]int{}
	for _, kind := range []struct{ count, least, most int }{{600, 2, 8}, {250, 10, 80}, {16, 100, 500}, {3, 1000, 1000}} {
		for range kind.count {
			sizes[fmt.Sprint(random.Uint64())] = kind.least + random.IntN(kind.most-kind.least+1)
		}
	}
	names := slices.Sorted(maps.Keys(sizes))
	for _, name := range names {
		f.create(name, 1, 0)
	}
	for step := 1; step <= 10; step++ {
		for _, name := range names {
			f.resize(name, max(sizes[name]*step/10, 1))
		}
		f.run(time.Second)
	}
	return f
}

// Bug 4627.
func TestNoHostTakesFarMoreThanItsShareOfALostZone(t *testing.T) {
	for seed := range uint64(3) {
		f := grownCell(t, seed)
		changes := f.standbyChanges
		f.run(20 * time.Second)
		settled := maps.Clone(f.stored)
		f.run(10 * time.Second)
		if !maps.Equal(settled, f.stored) {
			t.Error("standbys go on changing")
		}
		lost := f.members[8*seed:][:8]
		f.moves = nil
		for _, m := range lost {
			f.kill(m)
		}
		f.emptied(lost...)
		taken, all := map[string]int{}, 0
		for _, move := range f.moves {
			taken[f.owners[move.Room].hello.GetHost()] += f.sizes[move.Room]
			all += f.sizes[move.Room]
		}
		most, share := slices.Max(slices.Collect(maps.Values(taken))), all/8
		t.Logf("a host took %d people, and its share is %d; %d new standbys", most, share, f.standbyChanges-changes)
		if most > max(share, 1000)+leastExcess {
			t.Errorf("the hosts took %v", taken)
		}
	}
}
