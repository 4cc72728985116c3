package load

import (
	"cmp"
	"slices"

	"github.com/lanternwork/lantern/internal/sim/scenario"
)

// sessionsPerProcess is what a generator aims for. A session takes two files,
// and a room is never split, so this leaves a wide margin under a limit of
// 20,000 open files.
const sessionsPerProcess = 3000

// split deals the rooms out to generators, largest first to the emptiest.
func split(job Job) [][]scenario.Room {
	rooms := slices.Clone(job.Rooms)
	slices.SortStableFunc(rooms, func(a, b scenario.Room) int { return cmp.Compare(b.Size, a.Size) })
	people := 0
	for _, room := range rooms {
		people += room.Size
	}
	shares := make([][]scenario.Room, min(len(rooms), (people+sessionsPerProcess-1)/sessionsPerProcess))
	sizes := make([]int, len(shares))
	for _, room := range rooms {
		emptiest := slices.Index(sizes, slices.Min(sizes))
		shares[emptiest] = append(shares[emptiest], room)
		sizes[emptiest] += room.Size
	}
	return shares
}
