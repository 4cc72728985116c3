package bwe

import "math"

// Paused is the step of a tile that gets no video.
const Paused = -1

// risePercent is the price of a step that a tile does not have yet, so that a layer whose rate
// wavers around the budget does not cost a keyframe each time. Once a tile has settled the price is
// settledPercent, which is more than the rates drift as they forget the last keyframes.
const risePercent, settledPercent = 110, 125

// Tile is one video that a subscriber watches.
type Tile struct {
	// Steps are the rates at which it can be sent, rising through temporal and spatial layers
	// and ending at the subscriber's choice.
	Steps []int
	// Size ranks the tiles. The largest are served first, and equals share.
	Size int
	// Step is what is being sent, or Paused.
	Step int
	// Settled says that neither the link nor the subscriber's choice has changed lately.
	Settled bool

	next, round int // the step reached so far, and the round that gave it
}

func (t *Tile) price(step int) int {
	switch {
	case step == Paused:
		return 0
	case step > t.Step && t.Settled:
		return t.Steps[step] / 100 * settledPercent
	case step > t.Step:
		return t.Steps[step] / 100 * risePercent
	}
	return t.Steps[step]
}

// Allocate shares a budget, and sets each tile's Step. Audio is paid first. Then every tile gets
// its lowest step, the largest tiles first; then the largest rise as far as they can, and the
// others share what is left. It returns the budget that would give every tile its last step.
func Allocate(budget, audio int, tiles []Tile) (wanted int) {
	largest, wanted := 0, audio
	for i := range tiles {
		t := &tiles[i]
		t.next, t.round, largest = Paused, 0, max(largest, t.Size)
		wanted += t.price(len(t.Steps) - 1)
	}
	left, round, most := budget-audio, 0, math.MaxInt
	// raise lifts each of the largest tiles, or each of the others, by a step if there is room.
	// Those that have the step already go first, so that equals do not trade places.
	raise := func(large bool) (raised bool) {
		round++
		for _, holders := range [...]bool{true, false} {
			for i := range tiles {
				t := &tiles[i]
				if (t.Size == largest) != large || t.round == round || (t.next < t.Step) != holders || t.next+1 == len(t.Steps) {
					continue
				}
				if cost := t.price(t.next+1) - t.price(t.next); cost <= left && (t.next == Paused || t.Steps[t.next+1] <= most) {
					left, t.next, t.round, raised = left-cost, t.next+1, round, true
				}
			}
		}
		return raised
	}
	raise(true)
	raise(false)
	for raised := true; raised; {
		raised = raise(true)
	}
	// What a large tile cannot use must not make a small one plainly the better picture.
	for _, t := range tiles {
		if t.Size == largest && t.next != Paused && t.next+1 < len(t.Steps) {
			most = min(most, t.Steps[t.next]*5/4)
		}
	}
	for raised := true; raised; {
		raised = raise(false)
	}
	for i := range tiles {
		tiles[i].Step = tiles[i].next
	}
	return wanted
}

// Needed returns the budget that would give every tile its lowest step, or 0 if none is paused.
func Needed(audio int, tiles []Tile) int {
	needed, paused := audio, false
	for _, t := range tiles {
		needed, paused = needed+t.price(0), paused || t.Step == Paused
	}
	if !paused {
		return 0
	}
	return needed
}
