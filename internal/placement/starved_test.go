package placement

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
)

// starvedFleet has four workers, of which the first few have less CPU than they need.
func starvedFleet(t *testing.T, starved int) *fleet {
	f := newFleet(t, 4)
	f.populate(40, 5)
	for _, m := range f.members[:starved] {
		m.idleLoad = 1
	}
	f.run(ReportEvery + TickEvery)
	return f
}

func TestWorkersThatAreAllStarvedOutlastTheirStalls(t *testing.T) {
	f := starvedFleet(t, 4)
	for _, m := range f.members {
		m.cutOff(true)
		f.run(900 * time.Millisecond)
		m.cutOff(false)
		f.run(time.Second)
	}
	f.expectFindings()
}

func TestNoRoomMovesFromOneStarvedWorkerToAnother(t *testing.T) {
	f := newFleet(t, 4)
	f.populate(40, 5)
	for _, m := range f.members {
		m.stutters, m.stallMs = true, 200
	}
	f.run(time.Second)
	f.members[0].impaired = true
	f.run(5 * time.Second)
	f.expectCalm()
	f.members[3].stutters = false
	f.emptied(f.members[0])
	if f.roomsOn(f.members[3]) != 20 {
		t.Errorf("the worker that has CPU to spare has %d rooms", f.roomsOn(f.members[3]))
	}
}

func TestADeathInAStarvedFleetIsStillFoundInTime(t *testing.T) {
	f := starvedFleet(t, 4)
	f.members[0].cutOff(true)
	f.expectWithin(f.emptied(f.members[0]), health.StarvedFailAfter, health.StarvedFailAfter+TickEvery)
	f.kill(f.members[1])
	f.expectWithin(f.emptied(f.members[1]), 0, TickEvery)
}

func TestASilenceIsJudgedAsUsualUnlessBothSidesAreStarved(t *testing.T) {
	for _, c := range []struct{ starved, silent int }{{1, 0}, {3, 3}} {
		f := starvedFleet(t, c.starved)
		f.members[c.silent].cutOff(true)
		f.expectWithin(f.emptied(f.members[c.silent]), health.FailAfter, health.FailAfter+TickEvery)
	}
}
