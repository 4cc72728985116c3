package placement

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

func TestKilledWorkersRoomsAreSpreadInOneStep(t *testing.T) {
	f := newFleet(t, 4)
	f.populate(400, 13)
	f.kill(f.members[0])
	f.expectWithin(f.emptied(f.members[0]), 0, TickEvery)
	f.expectFindings(health.Closed)
	f.expectEven(3, 1.02)
}

// The rooms have no standbys, as just after another takeover.
func TestEmptyWorkerDoesNotGetTheWholeStorm(t *testing.T) {
	f := newFleet(t, 4)
	f.populate(400, 13)
	for _, r := range f.rooms {
		f.setStandby(r, nil)
	}
	empty := f.add()
	f.kill(f.members[0])
	f.emptied(f.members[0])
	if f.roomsOn(empty) < 50 || f.roomsOn(empty) > 70 {
		t.Errorf("it got %d rooms of 100", f.roomsOn(empty))
	}
}

func TestEmptyWorkerDoesNotStandByForAWholeStorm(t *testing.T) {
	f := newFleet(t, 5)
	f.populate(250, 13)
	empty := f.add()
	f.kill(f.members[4]) // Two standbys in five are chosen again.
	f.run(restTime)
	rooms, before := f.roomsOn(f.members[0]), f.roomsOn(empty)
	f.kill(f.members[0])
	f.emptied(f.members[0])
	if f.roomsOn(empty) == before || 10*(f.roomsOn(empty)-before) > 7*rooms {
		t.Errorf("it got %d rooms of %d", f.roomsOn(empty)-before, rooms)
	}
}

func TestSilentWorkerFailsAndReturnsOnProbation(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(30, 5)
	zombie := f.members[0]
	zombie.cutOff(true)
	f.expectWithin(f.emptied(zombie), health.FailAfter, health.FailAfter+TickEvery)
	zombie.cutOff(false)
	f.run(health.LeastAvoidance / 2)
	f.expectFindings(health.Silent, health.Recovered)
	f.create("early", 1, 0)
	if f.owners["early"] == zombie {
		t.Error("it got a room during its probation")
	}
	f.run(health.LeastAvoidance)
	f.create("late", 1, 0)
	if f.owners["late"] != zombie {
		t.Error("it got no room after its probation")
	}
}

func TestVerdictNeedsAMajorityWithTheLeader(t *testing.T) {
	for _, unheard := range [][3]bool{{true, false, false}, {false, true, false}, {false, true, true}} {
		f := newFleet(t, 3)
		f.populate(30, 5)
		f.members[0].unheard = unheard
		f.run(time.Second)
		f.expectCalm()
	}
}

func TestWorkerThatOnlyTheLeaderLostFailsLater(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(30, 5)
	f.members[0].unheard[0] = true
	f.expectWithin(f.emptied(f.members[0]), health.CutOffAfter, health.CutOffAfter+2*TickEvery)
	f.expectFindings(health.CutOff)
}

func TestLeaderThatHearsNobodyIsTheOneAtFault(t *testing.T) {
	f := newFleet(t, 5)
	f.populate(30, 5)
	for _, m := range f.members {
		m.unheard[0] = true
	}
	f.expectWithin(f.until(f.Health.Isolated), health.CutOffAfter, health.CutOffAfter+2*TickEvery)
	f.expectCalm()
}

func TestStalledObserversAbstain(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(30, 5)
	f.stalled = [3]bool{true, true, true}
	f.run(5 * time.Second)
	// They wake, and are slow to read one worker's socket.
	f.stalled = [3]bool{}
	f.members[0].cutOff(true)
	f.run(health.FailAfter - 2*TickEvery)
	f.members[0].cutOff(false)
	f.run(time.Second)
	f.expectCalm()
}

func TestBlipMovesNothing(t *testing.T) {
	for _, c := range []struct{ size, cut int }{{3, 2}, {4, 3}, {10, 3}, {100, 80}} {
		f := newFleet(t, c.size)
		f.populate(3*c.size, 5)
		// They do not go quiet in the same tick, and come back over two seconds.
		for i, m := range f.members[:c.cut] {
			m.cutOff(true)
			if i < 2 {
				f.run(2 * TickEvery)
			}
		}
		f.run(500 * time.Millisecond)
		for _, m := range f.members[:c.cut] {
			m.cutOff(false)
			f.run(2 * time.Second / time.Duration(c.cut))
		}
		f.run(2 * health.GuardLinger)
		f.expectCalm()
	}
}

func TestMassFailureMovesWhatGatewaysLostToo(t *testing.T) {
	f := newFleet(t, 20)
	f.populate(100, 5)
	for i, m := range f.members[:12] {
		m.cutOff(true)
		m.unlinked = i < 6
	}
	f.expectWithin(f.emptied(f.members[:6]...), health.FailAfter, health.FailAfter+TickEvery)
	f.run(partitionAfter - health.FailAfter - 5*TickEvery)
	if len(f.verdicts) != 6 || len(f.moves) != 30 {
		t.Errorf("%d verdicts and %d moves", len(f.verdicts), len(f.moves))
	}
	// The rest have lost only the store, and for too long to be a blip.
	f.expectWithin(f.emptied(f.members[:12]...), 5*TickEvery, 6*TickEvery)
	f.run(time.Minute)
	if len(f.verdicts) != 12 || len(f.moves) != 60 {
		t.Errorf("%d verdicts and %d moves", len(f.verdicts), len(f.moves))
	}
}

func TestLongPartitionDoesNotOverloadTheRest(t *testing.T) {
	for name, c := range map[string]struct {
		size int
		cost float32
	}{"seats": {testCapacity / 20, 0}, "load": {5, 0.01}} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 10)
			f.setCost(c.cost)
			f.populate(100, c.size)
			f.run(5 * time.Second)
			f.moves = nil
			for _, m := range f.members[:6] {
				m.cutOff(true)
			}
			f.run(time.Minute)
			f.expectCalm()
		})
	}
}

func TestOutageGivesFreshTime(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(30, 5)
	f.electAfter(time.Minute)
	f.members[0].cutOff(true)
	f.run(2 * time.Second)
	f.members[0].cutOff(false)
	f.run(health.GuardLinger)
	f.expectCalm()
}

func TestTheGuardDoesNotCoverAWorkerThatWasRestarted(t *testing.T) {
	f := newFleet(t, 3)
	old := f.members[0]
	old.hello.Worker.Address = "w1:7100"
	f.populate(30, 5)
	f.electAfter(time.Minute)
	f.kill(old)
	f.add(func(h *clusterpb.Hello) { h.Worker.Address = "w1:7100" })
	old.unlinked = false // The gateways reach the new process.
	f.expectWithin(f.emptied(old), 0, health.FailAfter)
}

func TestRoomsWaitForAWorker(t *testing.T) {
	f := newFleet(t, 1)
	f.populate(10, 5)
	f.kill(f.members[0])
	f.run(time.Minute)
	if f.create("new", 1, 0) || f.Census().Unassigned != 10 {
		t.Errorf("with no worker: %+v", f.Census())
	}
	f.add()
	f.expectWithin(f.emptied(f.members[0]), 0, TickEvery)
}

func TestOnlyWorkerKeepsItsRoomsThroughAPause(t *testing.T) {
	f := newFleet(t, 1)
	f.populate(10, 5)
	f.members[0].cutOff(true)
	f.run(time.Second)
	f.members[0].cutOff(false)
	f.run(TickEvery)
	f.expectFindings(health.Silent, health.Recovered)
	if len(f.moves) > 0 || !f.create("new", 1, 0) {
		t.Errorf("%d moves, census %+v", len(f.moves), f.Census())
	}
}

func TestTheGuardCountsAWorkerThatHasJustBeenFailed(t *testing.T) {
	f := newFleet(t, 5)
	f.populate(25, 2)
	f.members[0].cutOff(true)
	f.until(func() bool { return len(f.verdicts) > 0 })
	f.members[1].cutOff(true)
	f.members[2].cutOff(true)
	f.run(1500 * time.Millisecond)
	f.expectFindings(health.Silent)
}

// diesUnseen kills a worker in a mass silence, while no gateway reaches the store.
func diesUnseen(t *testing.T) (*fleet, *member) {
	f := newFleet(t, 10)
	f.populate(30, 5)
	f.gateways = 0
	for _, m := range f.members[:5] {
		m.cutOff(true)
	}
	f.run(time.Second)
	f.kill(f.members[0])
	f.run(2 * time.Second)
	return f, f.members[0]
}

func TestAWorkerThatDiesUnderTheGuardIsReplacedWithNoGateway(t *testing.T) {
	knownbug.Expect(t, "the dead worker still has")
	if f, dead := diesUnseen(t); f.roomsOn(dead) > 0 {
		t.Errorf("the dead worker still has %d rooms", f.roomsOn(dead))
	}
}

func TestTheGuardTellsALaterCrashFromAPartitionThatWidens(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*fleet)
		want  []health.Finding
	}{
		"a process dies":        {func(f *fleet) { f.kill(f.members[9]) }, []health.Finding{health.Closed}},
		"a machine goes silent": {func(f *fleet) { f.members[9].cutOff(true) }, []health.Finding{health.Silent}},
		"the partition widens": {func(f *fleet) {
			for _, m := range f.members[7:] {
				m.cutOff(true)
				f.run(health.HeartbeatEvery)
			}
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 10)
			f.populate(30, 5)
			f.gateways = 0
			for _, m := range f.members[:4] {
				m.cutOff(true)
			}
			f.run(2 * time.Second)
			c.fault(f)
			f.run(health.FailAfter + 2*health.HeartbeatEvery)
			f.expectFindings(c.want...)
			f.run(10 * time.Second)
			f.expectFindings(c.want...)
		})
	}
}

func TestAWorkerThatDiedUnderTheGuardIsReplacedOnceGatewaysAreBack(t *testing.T) {
	f, dead := diesUnseen(t)
	f.gateways = 2
	f.expectWithin(f.emptied(dead), 0, 2*TickEvery)
}
