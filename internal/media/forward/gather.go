package forward

import (
	"slices"
	"time"
)

// A browser paces a frame's packets some milliseconds apart, and each would then cross the kernel
// alone, once for every viewer. Nobody can decode part of a frame, so they wait for its last
// packet, and leave as one GSO batch. These bound the wait, and the burst on a viewer's link.
const (
	maxGatherTime    = 20 * time.Millisecond
	maxGatherPackets = 12
)

// gathering is a track's packets that no Flush has been asked to send yet.
type gathering struct {
	packets int
	// until is when they are sent at the latest, or 0.
	until time.Duration
	// listed says that the track is in its room's list of those that gather.
	listed bool
}

// gather reports whether the newest packet of a layer may wait for the rest of its frame.
func (t *track) gather(l *layer, p *Packet, now time.Duration) bool {
	if len(p.Payload) == 0 && t.info.Scalable { // It is another layer's.
		return true
	}
	g := &t.gathering
	endsBatch := p.Marker || len(p.Payload) == 0 || g.packets+1 == maxGatherPackets
	mayBeSwitchedTo := p.Index == l.key || t.dirty // Slots switch layers only while a keyframe is fresh.
	if endsBatch || mayBeSwitchedTo || len(t.watchers) == 0 {
		return false
	}
	t.flushBy(now + maxGatherTime)
	g.packets++
	return true
}

// flushBy has the first Flush from some time on look at the track's slots, unless an earlier one does.
func (t *track) flushBy(at time.Duration) {
	g := &t.gathering
	if g.until == 0 || at < g.until {
		g.until = at
	}
	if !g.listed {
		g.listed, t.room.gathering = true, append(t.room.gathering, t)
	}
}

// expireGathering gives up on frames whose last packet is late.
func (r *Room) expireGathering(now time.Duration) {
	r.gathering = slices.DeleteFunc(r.gathering, func(t *track) bool {
		g := &t.gathering
		if g.until != 0 && now >= g.until {
			t.touch()
		}
		g.listed = g.until != 0
		return !g.listed
	})
}
