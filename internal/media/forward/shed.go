package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/bwe"
)

// Each step of shedding first takes away the highest spatial layer. A worker's
// cost is in packets, and the lowest layer still has one for each frame, so
// further steps take frames and then tiles.
const (
	shedFrames = media.MaxLayers + iota // All but the base temporal layer.
	shedHalf                            // The smaller half of each member's tiles.
	shedSmall                           // All but its largest tile.
	// MaxShed leaves only audio.
	MaxShed
)

// Shed lightens an overloaded worker by some steps, at once.
func (r *Room) Shed(steps int, now time.Duration) {
	if steps == r.shed {
		return
	}
	more := steps > r.shed
	r.shed = steps
	for _, m := range r.members {
		if m.downlink.allocate(now); more {
			m.downlink.enforceCaps()
		}
		m.wake(now)
	}
}

func (r *Room) ceiling() quality {
	if r.shed >= shedFrames {
		return quality{0, 0}
	}
	return quality{media.MaxLayers - 1 - r.shed, allTemporal}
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
	return r.shed == MaxShed || r.shed == shedSmall && ahead > 0 || 2*ahead >= len(tiles)
}
