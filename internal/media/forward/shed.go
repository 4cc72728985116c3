package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/bwe"
)

// Each step of shedding first takes away the highest spatial layer. A worker's
// cost is in packets, and the lowest layer still has one for each frame, so
// further steps take frames and then tiles. A member's main tile is its largest.
const (
	shedFrames = media.MaxLayers + iota // All but the base temporal layer, except in the main tile.
	shedHalf                            // The smaller half of each member's tiles.
	// ShedSmall leaves audio and the main tile, with all its frames.
	ShedSmall
	shedMainFrames
	// MaxShed leaves only audio.
	MaxShed
)

// ShedLayers returns how many of a track's lowest layers are still of use after some steps.
func ShedLayers(steps int) int { return max(media.MaxLayers-steps, 1) }

// Shed lightens an overloaded worker by some steps. A slot plays on until its lower layer has a keyframe.
func (r *Room) Shed(steps int, now time.Duration) {
	if steps == r.shed {
		return
	}
	r.shed = steps
	for _, m := range r.members {
		m.downlink.allocate(now)
		m.wake(now)
	}
}

// SetSwamped says whether input is waiting to be read. Publishers are then not asked again
// for packets or keyframes: the answers may be in that queue, and more would only lengthen it.
func (r *Room) SetSwamped(swamped bool) { r.swamped = swamped }

// NextShed returns the first step after some that would take away any video.
func (r *Room) NextShed(steps int) int {
	next := MaxShed
	consider := func(step int, bites bool) {
		if bites && step > steps {
			next = min(next, step)
		}
	}
	for _, m := range r.members {
		main := m.slots.main()
		for s := range m.slots.video() {
			if s.track == nil || s.track.muted || s.track.heard == 0 {
				continue
			}
			for step := 1; step < shedFrames; step++ {
				consider(step, min(s.want, len(s.track.layers)-1) >= ShedLayers(step))
			}
			rates := s.track.layers[0].rates()
			temporal := rates[0] < rates[allTemporal-1]
			consider(shedFrames, temporal && s != main)
			consider(shedHalf, s != main)
			consider(ShedSmall, s != main)
			consider(shedMainFrames, temporal)
		}
	}
	return next
}

// ceiling is the best that a tile may have.
func (r *Room) ceiling(main bool) quality {
	if r.shed >= shedMainFrames || r.shed >= shedFrames && !main {
		return quality{0, 0}
	}
	return quality{ShedLayers(r.shed) - 1, allTemporal}
}

// sheds reports whether one of a member's tiles is to be paused.
func (r *Room) sheds(tiles []bwe.Tile, which int) bool {
	if r.shed < shedHalf {
		return false
	}
	ahead := 0
	for i, t := range tiles {
		if t.Size > tiles[which].Size || t.Size == tiles[which].Size && i < which {
			ahead++
		}
	}
	return r.shed == MaxShed || r.shed >= ShedSmall && ahead > 0 || 2*ahead >= len(tiles)
}
