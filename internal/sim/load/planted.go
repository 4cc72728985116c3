package load

import (
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
)

const (
	// The last seat of one room in plantedRooms loses its media plantedAfter each fault, which is while the successors are busiest.
	plantedRooms = 8
	plantedAfter = 100 * time.Millisecond
)

// withholds reports whether a packet that lands at a time falls into a planted gap.
func (p *person) withholds(at time.Duration) bool {
	r, played := p.room, p.room.g.job.Scenario
	if !played.Plant || p.seat != r.plan.Size-1 || r.plan.Seed%plantedRooms != 0 || r.group.PoorPath() {
		return false
	}
	for _, fault := range played.Faults {
		if began := r.g.record.Measured().From + fault.At + plantedAfter; at >= began && at < began+check.PlantedGap {
			p.record.Withheld(began)
			return true
		}
	}
	return false
}
