package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

func TestASickWorkerIsDrainedUnlessManyAre(t *testing.T) {
	for why, afflict := range map[string]func(*member, bool){
		WhyImpaired: func(m *member, on bool) { m.impaired = on },
		WhyStutters: func(m *member, on bool) { m.stutters = on },
	} {
		f := newFleet(t, 5)
		f.populate(500, 10)
		for _, m := range f.members[:3] {
			afflict(m, true)
			f.tick()
		}
		f.run(5 * time.Second)
		f.expectCalm()
		afflict(f.members[1], false)
		afflict(f.members[2], false)
		f.expectWithin(f.emptied(f.members[0]), 0, time.Second)
		afflict(f.members[0], false)
		f.run(health.MostAvoidance / 2)
		if f.roomsOn(f.members[0]) > 0 || f.moves[0].Cause != logpb.Claim_CAUSE_DRAINED || f.moves[0].Why != why {
			t.Errorf("it has %d rooms again, and the first move was %+v", f.roomsOn(f.members[0]), f.moves[0])
		}
	}
}

func TestStolenTimeKeepsNewRoomsAwayAndOnlyStallsMoveAny(t *testing.T) {
	f := newFleet(t, 10)
	f.populate(100, 10)
	robbed := f.members[0]
	before := f.roomsOn(robbed)
	robbed.stolen = 0.5
	f.run(5 * time.Second)
	for i := range 30 {
		f.create(fmt.Sprint("new", i), 10, 0)
	}
	f.expectCalm()
	if f.roomsOn(robbed) != before {
		t.Errorf("it had %d rooms, and has %d", before, f.roomsOn(robbed))
	}
	robbed.stutters = true
	f.expectWithin(f.emptied(robbed), 0, time.Second)
}

func TestStolenTimeDoesNotEmptyAWorkerThatWasOnceSick(t *testing.T) {
	f := newFleet(t, 10)
	robbed := f.members[0]
	robbed.stutters = true
	f.run(time.Second)
	robbed.stutters = false
	f.run(health.MostAvoidance + time.Second)
	f.populate(100, 10)
	before := f.roomsOn(robbed)
	robbed.stolen = 0.5
	f.run(5 * time.Second)
	if before == 0 || f.roomsOn(robbed) != before {
		t.Errorf("it had %d rooms, and has %d", before, f.roomsOn(robbed))
	}
}

func TestAWorkerThatIsShortOfMemoryGetsRoomsOnlyAsALastResort(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(12, 5)
	short := f.members[0]
	before := f.roomsOn(short)
	short.shortOfMemory = true
	f.run(5 * time.Second)
	for i := range 6 {
		f.create(fmt.Sprint("new", i), 5, 0)
	}
	f.kill(f.members[1])
	f.run(5 * time.Second)
	if f.roomsOn(short) != before {
		t.Errorf("it had %d rooms, and has %d", before, f.roomsOn(short))
	}
	f.kill(f.members[2])
	f.run(time.Second)
	if f.roomsOn(short) != 18 {
		t.Errorf("as the last worker it has %d rooms of 18", f.roomsOn(short))
	}
}

func TestAWorkerThatIsShortOfMemoryIsPreferredToASickOne(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(6, 5)
	sick := f.members[0]
	sick.stutters, f.members[1].shortOfMemory, f.members[2].shortOfMemory = true, true, true
	f.run(5 * time.Second)
	for i := range 6 {
		f.create(fmt.Sprint("new", i), 5, 0)
		if f.roomsOn(sick) > 0 {
			t.Fatal("the sick worker has a room")
		}
	}
}

func TestStolenTimeThatIsUsualKeepsNoRoomAway(t *testing.T) {
	for _, stolen := range []struct{ own, others float32 }{{0.35, 0}, {0.5, 0.3}} {
		f := newFleet(t, 10)
		for _, m := range f.members {
			m.stolen = stolen.others
		}
		f.members[0].stolen = stolen.own
		f.run(time.Second)
		f.populate(100, 10)
		if f.roomsOn(f.members[0]) == 0 {
			t.Errorf("%+v: the worker got no room", stolen)
		}
	}
}

func TestSicknessThatGoesRoundSidelinesAFifthOfTheFleet(t *testing.T) {
	f := newFleet(t, 20)
	f.populate(400, 10)
	for _, m := range f.members {
		m.stutters = true
		f.run(time.Second)
		m.stutters = false
	}
	if got := f.Census().Sidelined; got != 4 {
		t.Errorf("%d workers of 20 are sidelined", got)
	}
}

func TestASickWorkerKeepsRoomsThatWouldOverloadTheRest(t *testing.T) {
	f := newFleet(t, 2)
	f.populate(100, 10)
	f.settleAt(0.001)
	f.members[0].stutters = true
	f.run(5 * time.Second)
	f.expectCalm()
}

func TestADrainEndsThoughTheOnlyOtherWorkerIsSidelined(t *testing.T) {
	f := newFleet(t, 2)
	f.populate(20, 10)
	f.members[0].stutters = true
	f.emptied(f.members[0])
	f.members[0].stutters, f.members[1].stopping = false, true
	f.expectWithin(f.emptied(f.members[1]), 0, 2*time.Second)
}

func TestAStutteringWorkerStaysIfTheOthersStallAsLong(t *testing.T) {
	f := newFleet(t, 2)
	f.populate(20, 10)
	f.members[0].stutters, f.members[0].stallMs, f.members[1].stallMs = true, 140, 80
	f.run(5 * time.Second)
	f.expectCalm()
	f.members[1].stallMs = 40
	f.expectWithin(f.emptied(f.members[0]), 0, time.Second)
}

func TestTroubleThatFollowsARoomMovesItOnce(t *testing.T) {
	f := newFleet(t, 20)
	f.populate(400, 10)
	f.create("all-hands", 400, 400)
	f.run(restTime)
	for range 30 {
		for _, m := range f.members {
			m.impaired = m == f.owners["all-hands"]
		}
		f.run(time.Second)
	}
	moves := 0
	for _, move := range f.moves {
		if move.Room == "all-hands" {
			moves++
		}
	}
	if sidelined := f.Census().Sidelined; moves != 1 || sidelined != 1 {
		t.Errorf("it moved %d times, and %d workers are sidelined", moves, sidelined)
	}
}

func TestAWorkerWhoseNetworkFillsUnderARoomThatHasFledIsDrained(t *testing.T) {
	f := newFleet(t, 10)
	f.populate(20, 10)
	f.create("all-hands", 400, 400)
	f.run(restTime)
	first := f.owners["all-hands"]
	first.impaired = true
	f.emptied(first)
	f.run(2 * time.Minute)
	second := f.owners["all-hands"]
	second.impaired = true
	f.run(10 * time.Second)
	if f.owners["all-hands"] == second {
		t.Error("the room is still on the full network")
	}
}

func TestWorkersWithNoisyNeighboursAreDrainedIfTheRestHaveRoom(t *testing.T) {
	f := newFleet(t, 10)
	f.populate(100, 10)
	for _, m := range f.members[:3] {
		m.stutters = true
	}
	f.run(10 * time.Second)
	for _, m := range f.members[:3] {
		if rooms := f.roomsOn(m); rooms > 0 {
			t.Errorf("worker %d still stutters under %d rooms", m.id(), rooms)
		}
	}
}

func TestOverAFifthOfTheFleetIsNotEmptiedIntoTheReserve(t *testing.T) {
	f := newFleet(t, 10)
	f.populate(100, 10)
	f.settleAt(0.0055)
	for _, m := range f.members[:3] {
		m.stutters = true
	}
	f.run(10 * time.Second)
	f.expectCalm()
}

func TestATakeoverUsesASickWorkerRatherThanOverloadAHealthyOne(t *testing.T) {
	t.Run("many light people", func(t *testing.T) { crashBesideASickWorker(t, 90, 10, 0.0015) })
	t.Run("few heavy ones", func(t *testing.T) { crashBesideASickWorker(t, 12, 4, 0.028) })
}

// mixedFleet has a hall of light people, and ten rooms of heavy ones.
func mixedFleet(t *testing.T) *fleet {
	f := newFleet(t, 3)
	f.create("hall", 82, 0)
	f.populate(10, 4)
	f.costs["hall"] = 0.001
	f.settleAt(0.03)
	return f
}

func TestALightRoomLeavesASickWorkerThoughTheOthersPeopleAreHeavy(t *testing.T) {
	f := mixedFleet(t)
	sick := f.owners["hall"]
	sick.stutters = true
	f.run(time.Minute)
	if f.owners["hall"] == sick {
		t.Error("the hall stays")
	}
}

func TestATakeoverInAMixedFleetOverloadsNoHealthyWorker(t *testing.T) {
	f := mixedFleet(t)
	dead := f.owners["hall"]
	others := slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return m == dead })
	sick, healthy := others[0], others[1]
	sick.stutters = true
	f.emptied(sick)
	f.run(5 * time.Second)
	f.kill(dead)
	f.emptied(dead)
	f.run(5 * time.Second)
	if load := healthy.load; load > fullLoad {
		t.Errorf("the healthy worker has a load of %.2f, and the sick one %d rooms", load, f.roomsOn(sick))
	}
}

func crashBesideASickWorker(t *testing.T, rooms, size int, cost float32) {
	f := newFleet(t, 3)
	f.populate(rooms, size)
	f.settleAt(cost)
	sick, dead, healthy := f.members[0], f.members[1], f.members[2]
	sick.stutters = true
	f.emptied(sick)
	f.run(5 * time.Second)
	f.kill(dead)
	f.emptied(dead)
	for range 2 * health.MostAvoidance / time.Second {
		if load := float32(f.people()[healthy]) * cost; load > fullLoad {
			t.Fatalf("the healthy worker has a load of %.2f, and the sick one %d rooms", load, f.roomsOn(sick))
		}
		f.run(time.Second)
	}
}

func TestAJamInFrontOfEveryWorkerMovesNoRoomAndNoStandby(t *testing.T) {
	for _, hosts := range []int{1, 4} {
		f := newFleet(t, 0)
		for i := range 4 {
			f.add(func(h *clusterpb.Hello) { h.Host = fmt.Sprint("host-", i%hosts) })
		}
		f.run(time.Second)
		f.populate(40, 10)
		before := f.standbyChanges
		for _, m := range f.members[:3] {
			m.suffering = true
		}
		f.members[0].impaired = true // The others have too few people with media to say so.
		f.run(10 * time.Second)
		f.expectCalm()
		if f.standbyChanges != before {
			t.Errorf("%d standbys changed", f.standbyChanges-before)
		}
		f.members[1].suffering, f.members[2].suffering = false, false
		f.expectWithin(f.emptied(f.members[0]), 0, time.Second)
	}
}

func TestTheWorkersOfOneHostAreEmptiedThoughAllTheirClientsSuffer(t *testing.T) {
	f := newFleet(t, 0)
	for i := range 6 {
		f.add(func(h *clusterpb.Hello) { h.Host = fmt.Sprint("host-", i/3) })
	}
	f.run(time.Second)
	f.populate(30, 10)
	for _, m := range f.members[:3] {
		m.suffering, m.impaired = true, true
	}
	f.expectWithin(f.emptied(f.members[:3]...), 0, time.Second)
}

func TestAWorkerWhoseLinkHasBeenFullIsNotFilledAsFarAgain(t *testing.T) {
	f := newFleet(t, 6)
	f.setCost(1.0 / testCapacity)
	narrow, filled := f.members[0], 0
	f.eachTick = func() {
		full := f.people()[narrow] > 600
		if full && !narrow.impaired {
			filled++
		}
		narrow.impaired = full
	}
	for range 28 {
		f.populate(16, 15)
	}
	f.run(3 * time.Minute)
	if people := f.people()[narrow]; filled != 1 || people < 300 {
		t.Errorf("its link was filled %d times, and it ends with %d people", filled, people)
	}
}

func TestTheFirstToStutterInAStarvedFleetIsNotEmptied(t *testing.T) {
	f := newFleet(t, 4)
	f.populate(40, 10)
	for _, m := range f.members {
		m.stallMs = 120
	}
	first := f.members[0]
	first.stutters, first.stallMs = true, 280
	f.run(1500 * time.Millisecond)
	for _, m := range f.members {
		m.stutters, m.stallMs = true, 280
	}
	f.run(10 * time.Second)
	f.expectCalm()

	first.stallMs = 600
	f.expectWithin(f.emptied(first), 2*time.Second, 3*time.Second)
}

// narrowFleet has two workers, of which the first has just been emptied, since its link is full at 600 people.
func narrowFleet(t *testing.T, cost float32) (f *fleet, narrow *member) {
	f = newFleet(t, 2)
	f.bytesEach, narrow = 10_000, f.members[0]
	f.setCost(cost)
	f.populate(120, 10)
	f.run(5 * time.Second)
	narrow.impaired = true
	f.emptied(narrow)
	narrow.impaired = false
	return f, narrow
}

// Bug 4823.
func TestAWorkerThatIsOnlyAvoidedDoesNotFillAnothersNarrowLink(t *testing.T) {
	f, narrow := narrowFleet(t, 1.0/testCapacity)
	f.members[1].stolen = 0.5
	f.run(health.MostAvoidance / 2)
	if f.roomsOn(narrow) > 0 || len(f.moves) > 60 {
		t.Errorf("the worker that is kept empty has %d rooms, after %d moves", f.roomsOn(narrow), len(f.moves))
	}
	f.run(health.MostAvoidance)
	for range 10 {
		f.populate(4, 10)
	}
	if people := f.people()[narrow]; people > 450 {
		t.Errorf("it has %d people again", people)
	}
}

// Bug 4823. A worker's load is mostly CPU, and the same calls take more of that while its machine is busy.
func TestALinksSizeIsRememberedThoughItsCallsHaveBecomeCheaper(t *testing.T) {
	f, narrow := narrowFleet(t, 1.5/testCapacity)
	f.setCost(0.5 / testCapacity)
	f.run(2 * health.MostAvoidance)
	for range 10 {
		f.populate(4, 10)
	}
	if people := f.people()[narrow]; people > 450 || people < 300 {
		t.Errorf("it has %d people again", people)
	}
}
