package placement

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
)

// fleetAtTarget has as many people as three workers carry at the autoscaler's target.
func fleetAtTarget(t *testing.T, size int) *fleet {
	f := newFleet(t, size)
	f.populate(116, 10)
	f.settleAt(0.001)
	return f
}

func (f *fleet) expectOpen(want bool, when string) {
	f.Helper()
	if open := len(f.refusing()) == 0; open != want {
		f.Errorf("%s, at a load of %.2f, joins are let in: %v", when, f.Census().Load, open)
	}
}

func TestANewLeaderGoesOnUsingTheReserve(t *testing.T) {
	for name, noticed := range map[string]time.Duration{"lost with the worker": 0, "restarted later": time.Minute} {
		t.Run(name, func(t *testing.T) {
			f := fleetAtTarget(t, 3)
			f.kill(f.members[0])
			f.run(noticed)
			f.elect()
			f.run(10 * time.Second)
			f.expectOpen(true, "after the election")
			f.elect()
			f.run(reserveMemory - noticed)
			f.expectOpen(false, "five minutes after the loss")
		})
	}
}

func TestAFailureAfterAScaleInHasTheReserveForAllOfItsTime(t *testing.T) {
	f := fleetAtTarget(t, 4)
	f.members[3].stopping = true
	f.run(reserveMemory - 20*time.Second)
	f.kill(f.members[0])
	f.run(reserveMemory - 20*time.Second)
	f.expectOpen(true, "before the time is up")
	f.run(30 * time.Second)
	f.expectOpen(false, "afterwards")
}

func TestTheLossOfTheLeadersZoneLetsInNobodyWhoWasBeingRefused(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(162, 10)
	f.settleAt(0.001)
	f.kill(f.members[0])
	f.elect()
	f.run(10 * time.Second)
	f.expectOpen(false, "after the election")
}

func TestAWorkerIsUnheardUntilItCanBeGivenARoom(t *testing.T) {
	f := newFleet(t, 0)
	newcomer := f.add()
	newcomer.cutOff(true)
	for _, heard := range []bool{false, true} {
		newcomer.cutOff(!heard)
		f.run(2 * health.HeartbeatEvery)
		if unheard, none, placed := f.Status()[0].GetUnheard(), f.NoWorker(), f.create("r", 1, 0); unheard == heard || none == heard || placed != heard {
			t.Errorf("heard %v: it shows as unheard %v, the fleet as empty %v, and a room is placed %v", heard, unheard, none, placed)
		}
	}
}

func TestAnUpgradeHasTheReserveForAsLongAsARestartTakes(t *testing.T) {
	f := fleetAtTarget(t, 3)
	f.members[0].stopping = true
	f.run(restartTime - 5*time.Second)
	f.expectOpen(true, "while the worker may be restarting")
	f.elect()
	f.run(10 * time.Second)
	f.expectOpen(false, "afterwards")
}
