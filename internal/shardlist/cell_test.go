package shardlist

import (
	"slices"
	"testing"
)

func TestACellServesItsOwnShardAndTheNextTwo(t *testing.T) {
	for _, c := range []struct {
		cell        Cell
		count       int
		own, served []int
	}{
		{EveryCell, 4, []int{0, 1, 2, 3}, []int{0, 1, 2, 3}},
		{1, 1, []int{0}, []int{0}},
		{2, 2, []int{1}, []int{0, 1}},
		{9, 10, []int{8}, []int{0, 8, 9}},
		{11, 10, []int{0}, []int{0, 1, 2}}, // Its shard is pending.
		{MaxShards, MaxShards, []int{63}, []int{0, 1, 63}},
	} {
		own, served := slices.Collect(c.cell.Own(c.count).All()), slices.Collect(c.cell.Served(c.count).All())
		if !slices.Equal(own, c.own) || !slices.Equal(served, c.served) {
			t.Errorf("cell %d of %d has %v, and serves %v", c.cell, c.count, own, served)
		}
	}
	if all := EveryCell.Own(MaxShards); !all.Has(MaxShards - 1) {
		t.Errorf("a process of every cell has the shards %b", all)
	}
}
