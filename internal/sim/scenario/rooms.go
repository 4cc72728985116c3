package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
)

// Room is one room of a scenario.
type Room struct {
	// Name is unique in the scenario, and valid whatever its group is called.
	Name string
	// Group indexes the scenario's Groups.
	Group int
	Size  int
	// Readers is Size less the stalled readers, who have the last seats.
	Readers int
	// These are at most Readers.
	Cameras, Screens, Talkers, Messengers int
	// Media is the group's, or None for its share without media.
	Media Media
	// Seed is for every random choice within the room.
	Seed uint64
}

// Rooms expands the groups, in order. The same scenario always gives the same
// rooms, and a change to one group leaves the others' alone.
func (s *Scenario) Rooms() []Room {
	var rooms []Room
	for g, group := range s.Groups {
		random := rand.New(rand.NewPCG(s.Seed, uint64(g)))
		sizes := group.Size.draw(group.Count, random)
		for rank, i := range random.Perm(group.Count) {
			size := sizes[i]
			readers := size - int(math.Round(group.StalledReaders*float64(size)))
			room := Room{
				Name:       fmt.Sprintf("group%d-room%d", g+1, rank+1),
				Group:      g,
				Size:       size,
				Readers:    readers,
				Cameras:    min(group.Cameras.among(size), readers),
				Screens:    min(group.Screens, readers),
				Talkers:    min(group.Talkers, readers),
				Messengers: min(group.Messages.Senders, readers),
				Media:      group.Media,
				Seed:       random.Uint64(),
			}
			// Evenly along the order of size, so that the share holds for people too.
			if math.Round(float64(i+1)*group.WithoutMedia) > math.Round(float64(i)*group.WithoutMedia) {
				room.Media = Media{Kind: None}
			}
			rooms = append(rooms, room)
		}
	}
	return rooms
}

// People is about how many the rooms hold together.
func (s *Scenario) People() (people float64) {
	for _, group := range s.Groups {
		people += float64(group.Count) * group.Size.Mean
	}
	return people
}

func (c Cameras) among(size int) int {
	if c.Share > 0 {
		const slack = 1e-9 // 35% of 20 is 7, whatever the rounding of 0.35.
		return int(math.Ceil(c.Share*float64(size) - slack))
	}
	return min(c.Most, size)
}

// draw returns n sizes in rising order. Each comes from its own n-th of the
// distribution, so that even a few rooms come close to the mean.
func (s Size) draw(n int, random *rand.Rand) []int {
	cumulative := s.fit()
	sizes := make([]int, n)
	for i := range sizes {
		quantile := (float64(i) + random.Float64()) / float64(n)
		sizes[i] = min(s.Min+sort.SearchFloat64s(cumulative, quantile), s.Max)
	}
	return sizes
}

// fit returns the cumulative distribution of the power law from Min to Max
// that has the wanted mean. The mean falls as the exponent rises.
func (s Size) fit() []float64 {
	cumulative := make([]float64, s.Max-s.Min+1)
	low, high := -1e4, 1e4
	for range 60 {
		exponent := (low + high) / 2
		heaviest := float64(s.Min) // Weights are relative to it, lest they overflow.
		if exponent < 0 {
			heaviest = float64(s.Max)
		}
		var total, people float64
		for i := range cumulative {
			size := float64(s.Min + i)
			weight := math.Pow(size/heaviest, -exponent)
			total += weight
			people += weight * size
			cumulative[i] = total
		}
		for i := range cumulative {
			cumulative[i] /= total
		}
		if people/total > s.Mean {
			low = exponent
		} else {
			high = exponent
		}
	}
	return cumulative
}
