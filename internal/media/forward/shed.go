package forward

import (
	"slices"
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

// SetSwamped says whether input is waiting to be read, or is being lost. Publishers are then not asked again
// for packets or keyframes: the answers may be in that queue, and more would only lengthen it.
func (r *Room) SetSwamped(swamped bool) { r.swamped = swamped }

// heldUp reports that a swamped worker has had a packet for too long to send it on. Each queue has its own
// limit, but those add up: a socket, an inbox, a backlog, and in a drain the old owner's too. A screen's old frames may be all that it has.
func (t *track) heldUp(p *Packet, now time.Duration) bool {
	const oldest = 750 * time.Millisecond
	return t.room.swamped && !t.screen() && !p.retransmitted && now-p.Captured > oldest
}

// NextShed returns the first step after some that would take away any video, or 0 if there is none.
func (r *Room) NextShed(steps int) (next int) {
	consider := func(step int, bites bool) {
		if bites && step > steps && (next == 0 || step < next) {
			next = step
		}
	}
	for _, m := range r.members {
		main := m.slots.main()
		for s := range m.slots.video() {
			if s.track == nil || !s.track.filming() {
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
			consider(MaxShed, true)
		}
	}
	return next
}

// Carries reports whether any track has lately had a packet.
func (r *Room) Carries(now time.Duration) bool {
	for _, t := range r.tracks {
		if t.heard != 0 && now-t.heard < inboundSilence {
			return true
		}
	}
	return false
}

// Demand is the packets of video a second that a Room takes in and sends out.
type Demand struct {
	// After is what each number of steps would leave. Playing lags behind a change of steps, until slots have their keyframes.
	After   [MaxShed + 1]float64
	Playing float64
}

// Demand goes by the subscriptions and the layers' weights, since what an overloaded worker sends says little of what it is asked for.
func (r *Room) Demand() (d Demand) {
	for _, t := range r.tracks {
		if t.filming() {
			d.addTrack(t)
		}
	}
	var tiles []*slot
	for _, m := range r.members {
		tiles = slices.AppendSeq(tiles[:0], m.slots.video())
		tiles = slices.DeleteFunc(tiles, func(s *slot) bool { return s.track == nil || !s.track.filming() })
		slices.SortStableFunc(tiles, func(a, b *slot) int { return b.size() - a.size() })
		for steps := range d.After {
			d.After[steps] += packetsFor(tiles, steps, m.downlink.Estimate())
		}
	}
	return d
}

// addTrack adds what a track's publisher sends, and what its slots now play.
func (d *Demand) addTrack(t *track) {
	for _, l := range t.layers {
		rate := l.packetRate(allTemporal)
		for steps := 0; steps <= MaxShed && l.number < ShedLayers(steps); steps++ {
			d.After[steps] += rate
		}
		if l.sending() {
			d.Playing += rate
		}
	}
	for _, s := range t.watchers {
		if g := s.playing(); g != nil {
			d.Playing += g.layer.packetRate(g.temporal)
		}
	}
}

// packetsFor returns the packets a second of a member's tiles, largest first, on a link with an estimate or with 0.
func packetsFor(tiles []*slot, steps, estimate int) (packets float64) {
	bits := 0
	for rank, s := range tiles[:tilesLeft(steps, len(tiles))] {
		best := ceiling(steps, rank == 0)
		l, temporal := s.track.layers[min(s.want, best.spatial, len(s.track.layers)-1)], min(best.temporal, allTemporal-1)
		packets, bits = packets+l.packetRate(temporal), bits+l.rates()[temporal]
	}
	if estimate > 0 && bits > estimate {
		return packets * float64(estimate) / float64(bits)
	}
	return packets
}

func (t *track) filming() bool { return !t.audio() && !t.muted && t.heard != 0 }

// ceiling is the best that a tile may have after some steps.
func ceiling(steps int, main bool) quality {
	if steps >= shedMainFrames || steps >= shedFrames && !main {
		return quality{0, 0}
	}
	return quality{ShedLayers(steps) - 1, allTemporal}
}

// tilesLeft returns how many of a member's tiles play on after some steps.
func tilesLeft(steps, tiles int) int {
	switch {
	case steps == MaxShed:
		return 0
	case steps >= ShedSmall:
		return min(tiles, 1)
	case steps == shedHalf:
		return (tiles + 1) / 2
	}
	return tiles
}

// sheds reports whether one of a member's tiles is to be paused.
func (r *Room) sheds(tiles []bwe.Tile, which int) bool {
	left := tilesLeft(r.shed, len(tiles))
	if left == len(tiles) {
		return false
	}
	for i, t := range tiles {
		if t.Size > tiles[which].Size || t.Size == tiles[which].Size && i < which {
			left--
		}
	}
	return left <= 0
}
