package main

import (
	"cmp"
	"slices"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// assign gives tracks of one kind the slots, and returns the changes. When there are too few, unmuted tracks go
// first, and of those a screen or its sound. Among equals, one that has a slot keeps it.
func assign(held *[slots]uint32, tracks []*signalpb.Track) (changes map[int]uint32) {
	rank := func(t *signalpb.Track) (rank int) {
		if t.Muted {
			rank += 4
		}
		if t.Source != signalpb.Source_SOURCE_SCREEN && t.Source != signalpb.Source_SOURCE_SCREEN_AUDIO {
			rank += 2
		}
		if !slices.Contains(held[:], t.Id) {
			rank++
		}
		return rank
	}
	var chosen []uint32
	for _, t := range slices.SortedStableFunc(slices.Values(tracks), func(a, b *signalpb.Track) int { return cmp.Compare(rank(a), rank(b)) }) {
		chosen = append(chosen, t.Id)
	}
	chosen, changes = chosen[:min(len(chosen), slots)], map[int]uint32{}
	for _, id := range chosen {
		if !slices.Contains(held[:], id) {
			slot := slices.IndexFunc(held[:], func(holder uint32) bool { return !slices.Contains(chosen, holder) })
			held[slot], changes[slot] = id, id
		}
	}
	return changes
}

// leftOut returns the unmuted tracks that have no slot.
func leftOut(tracks []*signalpb.Track, held []uint32) []*signalpb.Track {
	return slices.DeleteFunc(slices.Clone(tracks), func(t *signalpb.Track) bool { return t.Muted || slices.Contains(held, t.Id) })
}
