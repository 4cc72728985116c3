package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
)

// These tests are of bug 4760.

// loadedFleet has workers with enough load to fill a network, whatever their rooms.
func loadedFleet(t *testing.T, size int) *fleet {
	f := newFleet(t, size)
	for _, m := range f.members {
		m.idleLoad = 0.25
	}
	return f
}

func jam(members ...*member) {
	for _, m := range members {
		m.suffering = true
	}
}

// firstRooms returns some of those that a worker has.
func (f *fleet) firstRooms(m *member, count int) (rooms []string) {
	for name, owner := range f.owners {
		if owner == m {
			rooms = append(rooms, name)
		}
	}
	slices.Sort(rooms)
	return rooms[:count]
}

// loseIn has ten people of each of some rooms lose whichever worker has it.
func (f *fleet) loseIn(rooms []string) {
	for _, m := range f.members {
		m.lost = func(room string) int {
			if slices.Contains(rooms, room) {
				return 10
			}
			return 0
		}
	}
}

func TestAJamRefusesNewcomersWhereCallsSuffer(t *testing.T) {
	f := loadedFleet(t, 6)
	f.populate(60, 10)
	refusing := func() (ids []uint64) {
		for _, limit := range f.limits() {
			if limit.Refuse {
				ids = append(ids, limit.Worker)
			}
		}
		return ids
	}
	f.members[0].choked = true
	if ids := refusing(); ids != nil {
		t.Errorf("workers %v refuse joins for what may be their own clients' links", ids)
	}
	jam(f.members...)
	if ids := refusing(); !slices.Equal(ids, []uint64{1}) {
		t.Errorf("workers %v refuse joins, want the one that is choked", ids)
	}
	for _, m := range f.members[:5] {
		m.choked = true
	}
	f.tick()
	if !f.create("one more", 10, 0) || f.owners["one more"] != f.members[5] {
		t.Error("a new room did not go to the only worker that is not choked")
	}
	f.members[5].choked = true
	f.tick()
	if f.create("too many", 10, 0) || !f.Crowded() {
		t.Error("a fleet that is choked all over takes new rooms")
	}
	for _, m := range f.members {
		m.choked = false
	}
	if ids := refusing(); ids != nil || !f.create("later", 10, 0) {
		t.Errorf("afterwards a room is refused, or workers %v refuse joins", ids)
	}
	f.expectCalm()
}

func TestForAMinuteAfterAJamJoinsComeSlowlyAndNoWorkerIsEmptied(t *testing.T) {
	f := loadedFleet(t, 6)
	f.populate(600, 10)
	jam(f.members...)
	f.members[0].choked = true
	f.tick()
	for _, m := range f.members {
		m.suffering, m.choked = false, false
	}
	f.members[1].suffering, f.members[1].impaired = true, true
	f.run(50 * time.Second)
	f.expectCalm()
	perSecond := 0.0
	for _, limit := range f.limits() {
		perSecond += limit.PerSecond
	}
	if perSecond < 20 || perSecond > 40 {
		t.Errorf("6,000 people may grow by %.0f a second", perSecond)
	}
	f.expectWithin(f.emptied(f.members[1]), 9*time.Second, 12*time.Second)
	if limits := f.limits(); limits != nil {
		t.Errorf("joins are still limited: %+v", limits)
	}
}

func TestRoomsGoBackToTheFirstWorkerToShowAJamIfTheOthersAreAsFull(t *testing.T) {
	f := loadedFleet(t, 6)
	f.populate(60, 10)
	first, before := f.members[0], maps.Clone(f.owners)
	first.suffering, first.impaired = true, true
	f.emptied(first)
	f.Release(f.time, f.moves[0].Room, false) // Its handoff state did not get through.
	f.tick()
	moved := len(f.moves) - 1
	jam(f.members...)
	f.run(time.Minute)
	if !maps.Equal(f.owners, before) || len(f.moves) != 2*moved+1 {
		t.Errorf("%d rooms left it, and after %d more moves it has %d", moved, len(f.moves)-moved, f.roomsOn(first))
	}
}

func TestTheFirstWorkerToShowAJamIsPutBackInService(t *testing.T) {
	f := loadedFleet(t, 6)
	f.populate(600, 10)
	first := f.members[0]
	first.suffering, first.impaired = true, true
	f.until(func() bool { return len(f.moves) > 0 })
	jam(f.members...)
	f.tick()
	moved := len(f.moves)
	f.run(10 * time.Second)
	if left := slices.ContainsFunc(f.moves[moved:], func(m timedMove) bool { return m.Why == WhyImpaired }); left || f.Census().Sidelined > 0 {
		t.Errorf("rooms left it in the jam, or it is kept empty: %+v", f.moves[moved:])
	}
}

func TestTwoWorkersThatAreImpairedTogetherAreEmptiedOneAfterTheOther(t *testing.T) {
	f := loadedFleet(t, 10)
	f.populate(100, 10)
	f.members[0].impaired, f.members[1].impaired = true, true
	f.expectWithin(f.emptied(f.members[0]), 0, time.Second)
	f.expectWithin(f.emptied(f.members[1]), 4*time.Second, 6*time.Second)
}

func TestInAJamOnlyAWorkerThatNearlyAllHaveLostIsUnreachable(t *testing.T) {
	f := loadedFleet(t, 6)
	f.populate(60, 10)
	jam(f.members...)
	f.members[0].lost = inEveryRoom(7)
	f.run(10 * time.Second)
	f.expectCalm()
	f.members[0].lost = inEveryRoom(10)
	f.expectWithin(f.emptied(f.members[0]), 0, rescueTimeout)
}

// One of the clients' networks is full. Its rooms are on all workers, and too few for any to say that its people suffer.
func TestRoomsThatAreStrandedOnEveryWorkerStay(t *testing.T) {
	f := loadedFleet(t, 8)
	f.populate(240, 10)
	var stranded []string
	for i, m := range f.members {
		stranded = append(stranded, f.firstRooms(m, 2+i%3)...)
	}
	f.loseIn(stranded)
	f.run(time.Minute)
	f.expectCalm()

	grey := f.members[0]
	f.loseIn(append(stranded, f.firstRooms(grey, 12)...))
	f.run(rescueTimeout)
	if left := f.roomsOn(grey); left != 30-12 {
		t.Errorf("a worker with far more stranded rooms than the others has %d rooms left of 30", left)
	}
}

func TestRoomsBehindFirewallsHoldUpNoLaterRescue(t *testing.T) {
	f := loadedFleet(t, 4)
	f.populate(120, 10)
	var stranded []string
	for i := range 24 {
		stranded = append(stranded, fmt.Sprint("room-", i))
		f.loseIn(stranded)
		from := f.owners[stranded[i]]
		f.expectWithin(f.until(func() bool { return f.owners[stranded[i]] != from }), 0, rescueTimeout+TickEvery)
		f.run(time.Second)
	}
}

func TestOneLargeRoomThatIsStrandedDoesNotEmptyItsWorker(t *testing.T) {
	f := loadedFleet(t, 4)
	f.populate(80, 10)
	owner := f.owners["room-0"]
	f.resize("room-0", 400)
	owner.rooms, owner.lost = uint32(f.roomsOn(owner)), func(room string) int { return map[string]int{"room-0": 400}[room] }
	f.run(time.Second)
	if len(f.moves) != 1 || f.owners["room-0"] == owner {
		t.Errorf("%d rooms moved, want only the stranded one", len(f.moves))
	}
}

func TestAJamThatHoldsUpLinksBetweenServersFailsNoWorker(t *testing.T) {
	f := loadedFleet(t, 6)
	f.populate(60, 10)
	jam(f.members...)
	f.members[0].impaired = true
	f.tick()
	for _, m := range f.members {
		m.cutOff(true)
		f.run(time.Second)
		m.cutOff(false)
		m.unlinked = true
		f.run(3 * time.Second)
		m.unlinked = false
		f.run(time.Second)
	}
	f.expectCalm()
	f.kill(f.members[1])
	f.expectWithin(f.emptied(f.members[1]), 0, TickEvery)
	f.members[2].cutOff(true)
	f.expectWithin(f.emptied(f.members[2]), health.StarvedFailAfter, health.StarvedFailAfter+health.FailAfter)
}

func TestClientsWhoSufferALittleEverywhereSlowNoVerdict(t *testing.T) {
	f := newWatchedFleet(t, 6, 1)
	f.setCost(0.001)
	jam(f.members...)
	f.run(time.Second)
	f.stop(f.members[0])
	f.expectWithin(f.emptied(f.members[0]), health.QuickAfter, health.QuickAfter+TickEvery)
}

// Bug 4824. A class on one worker has a poor network of its own, and so have most people of a small meeting on another.
func TestAFewPoorClientsKeepNobodyOutOfAnIdleFleet(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(3, 12)
	jam(f.members[:2]...)
	f.members[0].impaired, f.members[0].choked = true, true
	f.run(5 * time.Second)
	if limits := f.limits(); limits != nil {
		t.Errorf("joins are limited: %+v", limits)
	}
	f.members[2].lost = inEveryRoom(7)
	f.expectWithin(f.emptied(f.members[2]), 0, rescueTimeout)
	f.members[1].cutOff(true)
	f.expectWithin(f.emptied(f.members[1]), health.FailAfter, health.FailAfter+TickEvery)
}

func TestAnIdleWorkerTakesJoinsFreelyAfterAJam(t *testing.T) {
	f := loadedFleet(t, 6)
	idle := f.members[5]
	idle.idleLoad = 0
	f.populate(5, 10)
	jam(f.members[:5]...)
	f.members[0].choked = true
	limits := f.limits()
	if len(limits) != 5 || slices.ContainsFunc(limits, func(l JoinLimit) bool { return l.Worker == idle.id() }) {
		t.Errorf("the limits are %+v", limits)
	}
}
