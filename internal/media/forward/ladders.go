package forward

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/bwe"
)

// quality is a choice of spatial and temporal layer.
type quality struct {
	spatial  int
	temporal uint8
}

var (
	fullQuality = quality{media.MaxLayers, allTemporal}
	noQuality   = quality{-1, allTemporal}
)

func (q quality) above(other quality) bool {
	return q.spatial > other.spatial || q.spatial == other.spatial && q.temporal > other.temporal
}

// ladders is working memory for an allocation. Each tile is a slot, and each of
// its steps a quality.
type ladders struct {
	tiles     []bwe.Tile
	slots     []*slot
	rates     []int
	qualities []quality
}

// add lists the qualities at which a slot's track can be had, cheapest first.
func (all *ladders) add(s *slot, ceiling quality, now time.Duration) {
	t := s.track
	top := t.choose(min(s.want, ceiling.spatial), nil, now)
	tile := bwe.Tile{Size: s.size(), Step: bwe.Paused, Settled: now-s.member.downlink.changed > settleTime}
	first, cheaper := len(all.rates), 0
	if d := &s.member.downlink; t.screen() && d.Estimate() > 0 {
		// A screen's lowest step is a steady share of the link, since its own rate swings with every page.
		lowest := t.choose(0, nil, now)
		cheaper = min(max(lowest.declaredRate(), lowest.rates()[allTemporal-1]), max(d.Budget()-d.audioRate, 0)/100*screenPercent/d.member.slots.screens())
		all.rates, all.qualities = append(all.rates, cheaper), append(all.qualities, quality{lowest.number, allTemporal})
		if s.cap != noQuality {
			tile.Step = 0
		}
	}
	for _, l := range t.layers[:top.number+1] {
		if l != top && !l.sending() && now-t.since >= layerGrace {
			continue
		}
		rates := l.rates()
		if len(all.rates) == first && l.unweighed(now) {
			rates[0] /= 2
		}
		for temporal, rate := range rates {
			q, whole := quality{l.number, uint8(temporal)}, rate == rates[allTemporal-1]
			if whole {
				q.temporal = ceiling.temporal
			}
			// Halving the frame rate is a way down that needs no keyframe, but is not
			// worth one on the way up. Nor does it make keyframes smaller, so it cannot
			// fit a layer that is heavier than the whole link.
			halved := temporal > 0 && rate > cheaper && s.shows(l) && rates[allTemporal-1] < s.member.downlink.Estimate()
			if whole || halved || len(all.rates) == first {
				cheaper = max(cheaper, rate)
				if !q.above(s.cap) {
					tile.Step = len(all.rates) - first
				}
				all.rates, all.qualities = append(all.rates, cheaper), append(all.qualities, q)
			}
			if whole || q.temporal == ceiling.temporal {
				break
			}
		}
	}
	tile.Steps = slices.Clip(all.rates[first:])
	all.tiles, all.slots = append(all.tiles, tile), append(all.slots, s)
}

// size ranks a tile by the layer that its viewer chose.
func (s *slot) size() int {
	layers := s.track.info.Layers
	chosen := layers[min(s.want, len(layers)-1)]
	return int(chosen.Width*chosen.Height) + s.want
}

func (s *slot) shows(l *layer) bool {
	g := s.playing()
	return g != nil && g.layer == l
}

func (s *slot) limit(q quality) {
	if q == s.cap {
		return
	}
	s.cap = q
	if q == noQuality {
		s.stop()
	}
	if s.track != nil {
		s.track.touch()
	}
}

// temporalCap is the highest temporal layer of l that the slot may send. A lower
// layer that plays until the allotted one has a keyframe is sent whole.
func (s *slot) temporalCap(l *layer) uint8 {
	if l.number < s.cap.spatial {
		return allTemporal
	}
	return s.cap.temporal
}
