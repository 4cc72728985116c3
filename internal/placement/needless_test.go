package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// peopleBalanced sums the sizes of the rooms that have moved for balance.
func (f *fleet) peopleBalanced() (people int) {
	for _, move := range f.moves {
		if move.Why == WhyBalance {
			people += f.sizes[move.Room]
		}
	}
	return people
}

// plant makes a room on one worker.
func (f *fleet) plant(on *member, name string, size int) {
	for _, m := range f.members {
		f.Drain(m.id(), m != on)
	}
	f.create(name, size, 0)
	for _, m := range f.members {
		f.Drain(m.id(), false)
	}
}

// Bug 4620.
func TestAYoungWorkerThatTakesItsShareOfATakeoverHasNoPile(t *testing.T) {
	f := newFleet(t, 6)
	f.populate(120, 3)
	young := f.add()
	f.run(time.Second)
	f.populate(60, 3)
	f.kill(f.members[0])
	f.kill(f.members[1])
	f.run(time.Second)
	taken := len(slices.DeleteFunc(slices.Clone(f.moves), func(m timedMove) bool { return m.To.GetId() != young.id() }))
	f.add()
	f.run(20 * time.Second)
	if moved := f.peopleBalanced(); taken < pileRooms || moved > 0 {
		t.Errorf("the young worker took over %d rooms, and then %d people moved in a fleet that is all but idle", taken, moved)
	}
}

// Bug 4621.
func TestAWorkerThatIsShortOfCPUShedsTheRoomsThatUseIt(t *testing.T) {
	f := newFleet(t, 3)
	hot := f.members[0]
	for i := range 10 {
		f.plant(hot, fmt.Sprint("quiet-", i), 80)
	}
	for i := range 40 {
		f.plant(hot, fmt.Sprint("busy-", i), 4)
	}
	for _, m := range f.members[1:] {
		f.plant(m, fmt.Sprint("other-", m.id()), 1200)
	}
	f.setCost(0.00001)
	f.run(restTime)
	for i := range 40 {
		f.costs[fmt.Sprint("busy-", i)] = 0.005
	}
	f.run(20 * time.Second)
	if moved := f.peopleBalanced(); hot.load >= hotFill || moved > 80 {
		t.Errorf("%d people moved, and the worker's load is %.2f", moved, hot.load)
	}
}

// Bug 4621. Those rooms' people suffer most, and the link is clear by the time that the large one goes.
func TestASickWorkersBusiestRoomsLeaveFirst(t *testing.T) {
	f := newFleet(t, 4)
	sick := f.members[0]
	f.plant(sick, "webinar", 450)
	for i := range 150 {
		f.plant(sick, fmt.Sprint("quiet-", i), 2+i%3)
	}
	for i := range 10 {
		f.plant(sick, fmt.Sprint("busy-", i), 3)
		f.costs[fmt.Sprint("busy-", i)] = 0.0002
	}
	f.setCost(0.00001)
	f.run(restTime)
	sick.impaired = true
	f.expectWithin(f.until(func() bool {
		return !slices.ContainsFunc([]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, func(i int) bool { return f.owners[fmt.Sprint("busy-", i)] == sick })
	}), 0, 150*time.Millisecond)
	f.emptied(sick)
}

// Bug 4622.
func TestLargeRoomsThatATakeoverHasBroughtTogetherStayWhileThereIsSpace(t *testing.T) {
	f := newFleet(t, 2)
	f.plant(f.members[0], "first", 700)
	f.plant(f.members[1], "second", 600)
	f.run(restTime)
	f.kill(f.members[1])
	f.run(time.Second)
	other := f.add()
	f.run(time.Second)
	for i := range 20 {
		f.plant(other, fmt.Sprint("small-", i), 40)
	}
	f.run(time.Minute)
	if moved := f.peopleBalanced(); moved > 0 {
		t.Errorf("%d people moved", moved)
	}
}

func TestARoomThatGrowsLargeBesideAnotherLeavesEarly(t *testing.T) {
	f := newFleet(t, 2)
	f.plant(f.members[0], "webinar", 700)
	f.plant(f.members[0], "all-hands", 1)
	f.plant(f.members[1], "other", 490)
	f.plant(f.members[1], "another", 490)
	for size := 5; f.owners["all-hands"] == f.members[0]; size += 5 {
		if size > 700 {
			t.Fatal("it stayed")
		}
		f.resize("all-hands", size)
		f.run(100 * time.Millisecond)
	}
}

// Bug 4622.
func TestNoLargeRoomMovesToEvenOutAFleetWhileSmallOnesCould(t *testing.T) {
	f := newFleet(t, 1)
	f.create("largest", 600, 0)
	f.create("webinar", 450, 0)
	f.run(restTime)
	for i := range 60 {
		f.create(fmt.Sprint("small-", i), 12, 0)
	}
	added := f.add()
	f.run(20 * time.Second)
	if f.owners["webinar"] == added || f.people()[added] < 500 {
		t.Errorf("the added worker has %d people in %d rooms", f.people()[added], f.roomsOn(added))
	}
}

// Bug 4622.
func TestTheLargeRoomsOfOneHostLeaveItInTurn(t *testing.T) {
	f := newFleet(t, 12)
	leaving := f.members[:3]
	for _, m := range leaving {
		m.hello.Host = "shared"
	}
	for i, m := range leaving {
		f.plant(m, fmt.Sprint("all-hands-", i), 1500)
	}
	f.run(restTime)
	for _, m := range leaving {
		m.stopping = true
	}
	f.expectWithin(f.emptied(leaving...), 0, 3*time.Second)
	for i, move := range f.moves[1:] {
		if apart := move.at.Sub(f.moves[i].at); apart < 1500*personTime-TickEvery {
			t.Errorf("two rooms of 1,500 left one host %v apart", apart)
		}
	}
}

// refusesWithin reports whether any worker is told to refuse joins in some time.
func (f *fleet) refusesWithin(d time.Duration) bool {
	for began := f.time; f.time.Sub(began) < d; {
		f.tick()
		if len(f.lastPlan.Filled) > 0 {
			return true
		}
	}
	return false
}

// Bug 4623. Every worker has given a room to one that was added, and so for a time takes none for balance.
func TestAFullWorkerShedsToThoseThatHaveJustShed(t *testing.T) {
	f := newFleet(t, 6)
	f.populate(600, 12)
	added := f.add()
	f.setCost(0.0003)
	f.run(10 * time.Second)
	added.idleLoad, f.members[0].idleLoad = 0.65, 0.7
	if f.refusesWithin(10 * time.Second) {
		t.Errorf("a worker refuses joins at a fleet's load of %.2f", f.Census().Load)
	}
}

// Bug 4623.
func TestAFullWorkerShedsThoughAZoneHasJustBeenLost(t *testing.T) {
	f := laidOut(t, 9, 1, 3)
	f.setCost(0.0003)
	f.populate(600, 12)
	f.GatewaySilentSince(f.time)
	for _, m := range f.members[:3] {
		f.kill(m)
	}
	f.members[8].idleLoad = 0.6
	if f.refusesWithin(GatewayLeftWithin) {
		t.Errorf("a worker refuses joins at a fleet's load of %.2f", f.Census().Load)
	}
}

// stolenFleet has six hosts with two workers each. A hypervisor takes most of the first one's time.
func stolenFleet(t *testing.T) (f *fleet, stolen []*member) {
	f = laidOut(t, 12, 2, 4)
	f.populate(120, 5)
	stolen = f.members[:2]
	for _, m := range stolen {
		m.stolen = 0.6
	}
	f.run(time.Second)
	return f, stolen
}

func cutOff(cut bool, members ...*member) {
	for _, m := range members {
		m.cutOff(cut)
	}
}

// Bug 4624.
func TestAMachineThatItsHypervisorStarvesOutlastsAStall(t *testing.T) {
	f, stolen := stolenFleet(t)
	cutOff(true, stolen...)
	f.run(700 * time.Millisecond)
	cutOff(false, stolen...)
	f.run(time.Second)
	f.expectCalm()
	cutOff(true, stolen...)
	f.expectWithin(f.emptied(stolen...), health.StolenFailAfter, health.StolenFailAfter+TickEvery)
}

func TestStolenTimeExcusesOnlyTheSilenceOfOneWholeMachine(t *testing.T) {
	for name, silent := range map[string][]int{"one of its workers": {0}, "its zone": {0, 1, 2, 3}, "another machine": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			f, _ := stolenFleet(t)
			var lost []*member
			for _, i := range silent {
				f.members[i].unlinked, lost = true, append(lost, f.members[i])
			}
			cutOff(true, lost...)
			f.expectWithin(f.emptied(lost...), health.FailAfter, health.FailAfter+TickEvery)
		})
	}
}

// Bug 4625. A takeover can make its successors stutter, and their drains would add to it.
func TestASymptomThatBeginsInATakeoverWaitsForItsEnd(t *testing.T) {
	for name, c := range map[string]struct {
		sicken      func(*member)
		least, most time.Duration
	}{
		WhyStutters:    {func(m *member) { m.stutters, m.stallMs = true, 200 }, GatewayLeftWithin - 2*time.Second, GatewayLeftWithin},
		WhyUnreachable: {func(m *member) { m.lost = inEveryRoom(10) }, 0, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := laidOut(t, 9, 1, 3)
			f.populate(180, 10)
			f.GatewaySilentSince(f.time)
			for _, m := range f.members[:3] {
				f.kill(m)
			}
			f.run(1500 * time.Millisecond)
			c.sicken(f.members[8])
			f.expectWithin(f.emptied(f.members[8]), c.least, c.most)
		})
	}
}

func TestAWorkerThatWasSickBeforeATakeoverIsEmptiedDuringIt(t *testing.T) {
	f := laidOut(t, 9, 1, 3)
	f.populate(900, 10)
	sick := f.members[8]
	sick.stutters, sick.stallMs = true, 200
	f.until(func() bool { return len(f.moves) > 0 })
	f.GatewaySilentSince(f.time)
	for _, m := range f.members[:3] {
		f.kill(m)
	}
	f.expectWithin(f.emptied(sick), 0, 2*time.Second)
}

// Bug 4630. Its own average of the stolen time takes seconds to rise.
func TestAWorkerThatStartsOnAStarvedMachineGetsNoRooms(t *testing.T) {
	f, stolen := stolenFleet(t)
	f.populate(1200, 10)
	added := f.add(func(h *clusterpb.Hello) { h.Host = stolen[0].hello.GetHost() })
	f.run(5 * time.Second)
	if f.roomsOn(added) > 0 {
		t.Errorf("it has %d rooms", f.roomsOn(added))
	}
}
