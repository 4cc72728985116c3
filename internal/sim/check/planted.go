package check

import (
	"fmt"
	"slices"
	"time"
)

// On noisy machines the controls could excuse so much that a run passes whatever the servers do. So a large run
// withholds the media of a few people just after each fault, and is void unless the usual rules find those gaps.

const (
	// PlantedGap is just too long for a bystander.
	PlantedGap = noticeableGap + 30*time.Millisecond
	// Somebody who would have had fewer packets in that time may have had no stream that was due throughout.
	fewestWithheld = 10
	// plantedAftermath is how long repairs and a keyframe may add to a planted gap. Any longer one is the servers' doing.
	plantedAftermath = time.Second
)

// plant is a time in which the generator withheld some packets from a participant.
type plant struct {
	Span
	packets int
}

// Plants counts the gaps that were planted on bystanders, and those of them that broke a limit.
type Plants struct {
	Planted int `json:"planted"`
	Found   int `json:"found"`
}

// Withheld takes a packet that the generator drops, as part of a planted gap that began at a time.
func (p *Participant) Withheld(began time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.plants) == 0 || p.plants[len(p.plants)-1].From != began {
		p.plants = append(p.plants, plant{Span: Span{began, began + PlantedGap}})
	}
	p.plants[len(p.plants)-1].packets++
}

// judgePlants returns a participant's gaps without those that were planted.
func (t *trial) judgePlants(p *Participant, gaps []gap) []gap {
	for _, plant := range p.plants {
		reach := Span{plant.From - frozenGap, plant.To + plantedAftermath}
		planted := func(g gap) bool { return g.touches(plant.Span) && reach.Contains(g.From) && reach.Contains(g.To) }
		bystander := touches(plant.Span, t.watched) && !touches(reach, t.struck) && p.session.Contains(reach.To)
		if bystander && plant.packets >= fewestWithheld {
			t.summary.Plants.Planted++
			if slices.ContainsFunc(gaps, func(g gap) bool { return g.touches(plant.Span) && t.breaksLimit(p, g) }) {
				t.summary.Plants.Found++
			}
		}
		gaps = slices.DeleteFunc(gaps, planted)
	}
	return gaps
}

// void says why the plants show the verdict to be blind, or is empty.
func (p Plants) void() string {
	if 2*p.Found > p.Planted {
		return ""
	}
	return fmt.Sprintf("only %d of %d planted gaps were found", p.Found, p.Planted)
}
