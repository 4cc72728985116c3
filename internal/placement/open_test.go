package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/worker/handoff"
)

// Bug 4760. The first jam is all that shows how much the network carries, and placement forgets that.
func TestAFleetDoesNotGrowIntoTheSameJamAgain(t *testing.T) {
	knownbug.Expect(t, "joins are let in")
	f := loadedFleet(t, 6)
	f.populate(600, 10)
	for _, jammed := range []bool{true, false} { // Paused tiles soon hide it.
		for _, m := range f.members {
			m.suffering, m.impaired, m.choked = jammed, jammed, jammed
		}
		f.run(15 * time.Second)
	}
	if !slices.ContainsFunc(f.limits(), func(limit JoinLimit) bool { return limit.Refuse }) {
		t.Error("joins are let in, though nobody has left since the network was full")
	}
}

// Bug 3271. Its last room's relay then waits for anybody who has vanished. The audit allows a stop 20 s.
func TestAWorkerThatIsToldToStopAsAZoneIsLostIsGoneIn20Seconds(t *testing.T) {
	knownbug.Expect(t, "it may stop only after")
	f := laidOut(t, 9, 1, 3)
	f.populate(900, 13)
	f.run(GatewayLeftWithin)
	f.GatewaySilentSince(f.time)
	for _, m := range f.members[:3] {
		f.kill(m)
	}
	leaving := f.members[8]
	leaving.stopping = true
	if took := f.emptied(leaving) + handoff.RelaySilence; took > 20*time.Second {
		t.Errorf("it may stop only after %v", took)
	}
}
