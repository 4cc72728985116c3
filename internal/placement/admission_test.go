package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

func TestAdmissionKeepsSpareSeats(t *testing.T) {
	for _, c := range []struct{ workers, perHost, perZone, seats int }{
		{1, 1, 0, testCapacity},
		{2, 1, 0, 2 * testCapacity * 2 / 3},
		{5, 1, 0, 4 * testCapacity},
		{5, 5, 0, 4 * testCapacity},
		{12, 3, 0, 9 * testCapacity},
		{12, 1, 3, 9 * testCapacity},
		{12, 2, 12, 10 * testCapacity},
	} {
		f := newFleet(t, 0)
		for i := range c.workers {
			f.add(func(h *clusterpb.Hello) {
				h.Host = fmt.Sprint(i / c.perHost)
				if c.perZone > 0 {
					h.Zone = fmt.Sprint("zone-", i/c.perZone)
				}
			})
		}
		f.tick()
		for f.create(fmt.Sprint(len(f.owners)), 100, 100) {
		}
		if seats := 100 * len(f.owners); seats != c.seats {
			t.Errorf("%+v: admitted %d", c, seats)
		}
		if c.workers > 1 {
			f.kill(f.members[0])
			f.expectWithin(f.emptied(f.members[0]), 0, TickEvery)
		}
	}
}

func TestOverloadedWorkerGetsNoNewRooms(t *testing.T) {
	f := newFleet(t, 1)
	f.members[0].cost = 0.009
	f.populate(10, 10)
	if f.create("more", 1, 0) {
		t.Error("admitted at 90% load")
	}
}

// limits returns what workers are told within a moment.
func (f *fleet) limits() (limits []JoinLimit) {
	for range limitEvery / TickEvery {
		f.tick()
		limits = append(limits, f.lastPlan.JoinLimits...)
	}
	return limits
}

func (f *fleet) refusing() (workers []uint64) {
	for _, limit := range f.limits() {
		if limit.Refuse {
			workers = append(workers, limit.Worker)
		}
	}
	return workers
}

// letsIn reports whether each worker may take 15 people before it hears its next limit.
func (f *fleet) letsIn() bool {
	return !slices.ContainsFunc(f.limits(), func(l JoinLimit) bool { return l.Refuse || l.PerSecond*limitEvery.Seconds() < 15 })
}

func TestAdmissionKeepsTheLoadOfALostHostSpare(t *testing.T) { fillFleet(t, 200*time.Millisecond) }

// A twelfth of the fleet fills in each second, which is how long the reports take to show a room.
func TestARushOfNewRoomsLeavesSpaceForTheMeetingsToGrow(t *testing.T) {
	fillFleet(t, 20*time.Millisecond)
}

func fillFleet(t *testing.T, roomEvery time.Duration) {
	const cost = 0.001
	f := newFleet(t, 0)
	for i := range 8 {
		f.add(func(h *clusterpb.Hello) { h.Host = fmt.Sprint(i / 2) }).cost = cost
	}
	f.tick()
	for f.create(fmt.Sprint(len(f.owners)), 10, 0) {
		f.run(roomEvery)
	}
	rooms := len(f.owners)
	if load := float64(rooms)*10*cost/6 + stormMargin; load < maxLoad-0.02 || load > maxLoad+0.02 {
		t.Fatalf("with %d rooms, six workers would have, with the margin, a load of %.2f", rooms, load)
	}
	joined := 0
	for ; len(f.refusing()) == 0; joined += 10 {
		f.resize(fmt.Sprint(joined/10), 20)
	}
	if load := float64(rooms*10+joined)*cost/6 + stormMargin; load < fullLoad-0.02 || load > fullLoad+0.02 {
		t.Errorf("with %d more people, six workers would have, with the margin, a load of %.2f", joined, load)
	}
	for room := range joined / 20 {
		f.resize(fmt.Sprint(room), 10)
	}
	f.run(5 * time.Second)
	if len(f.refusing()) == 0 {
		t.Error("joins are let in again at the first dip")
	}
	for room := range joined / 10 {
		f.resize(fmt.Sprint(room), 5)
	}
	f.run(5 * time.Second)
	if len(f.refusing()) > 0 {
		t.Error("joins are still refused")
	}
}

func TestTheReserveIsSpentOnALostWorkerBeforeAnybodyIsRefused(t *testing.T) {
	f := newFleet(t, 3)
	f.setCost(0.001)
	f.populate(140, 10)
	f.kill(f.members[0])
	f.run(time.Minute)
	if len(f.refusing()) > 0 || !f.create("more", 1, 0) {
		t.Errorf("refused at a load of %.2f", f.Census().Load)
	}
	f.run(reserveMemory)
	if len(f.refusing()) != 2 {
		t.Error("the two that are left for good keep no reserve")
	}
}

func TestAFleetThatHasJustShrunkKeepsAReserve(t *testing.T) {
	f := newFleet(t, 10)
	for _, m := range f.members[5:] {
		f.Drain(m.id(), true)
		f.run(time.Second)
		f.kill(m)
	}
	f.run(time.Minute)
	for f.create(fmt.Sprint(len(f.owners)), 100, 100) {
	}
	if seats := 100 * len(f.owners); seats > 4*testCapacity {
		t.Errorf("%d people were let in, and the survivors of a crash would seat %d", seats, 4*testCapacity)
	}
}

func TestAFailureLetsInNobodyWhoWasBeingRefused(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(162, 10)
	f.settleAt(0.001)
	f.kill(f.members[0])
	for range 20 {
		f.run(time.Second / 2)
		if len(f.refusing()) == 0 || f.create("more", 1, 0) {
			t.Fatalf("people are let in at a load of %.2f", f.Census().Load)
		}
	}
}

func TestAWorkerThatOneRoomHasFilledRefusesJoinsAlone(t *testing.T) {
	f := newFleet(t, 3)
	f.members[0].cost = 0.01
	f.populate(1, 100)
	if got := f.refusing(); len(got) != 1 || got[0] != 1 {
		t.Errorf("%v refuse joins", got)
	}
}

func TestAWorkerThatKeepsFailingDoesNotKeepAnIdleFleetFull(t *testing.T) {
	for _, withRooms := range []bool{false, true} {
		f := newFleet(t, 3)
		f.populate(30, 100)
		f.setCost(0.001)
		f.until(func() bool { return f.reserve.exhausted })
		for cycle := range 4 {
			flapper := f.add()
			f.run(2 * time.Second)
			if withRooms {
				f.move(f.rooms[fmt.Sprint("room-", cycle)], f.worker(flapper.id()), logpb.Claim_CAUSE_DRAINED, WhyDrain)
			}
			f.kill(flapper)
			f.setCost(0)
		}
		f.tick()
		if !f.create("new", 2, 0) {
			t.Errorf("with rooms %v: a fleet at load %.2f is full", withRooms, f.fleetLoad())
		}
	}
}

func TestAnAnnouncementThatFitsNoWorkerIsOnlyAPreference(t *testing.T) {
	f := newFleet(t, 6)
	f.populate(6, 2)
	if !f.create("webinar", 2, 5000) {
		t.Fatal("refused in an idle fleet")
	}
	owner := f.owners["webinar"]
	owner.stopping = true
	f.expectWithin(f.emptied(owner), 0, 2*settleTime)
}

func TestAFailedWorkersPeopleCountOnce(t *testing.T) {
	f := newFleet(t, 0)
	twoShards := func(h *clusterpb.Hello) { h.Shards = 2 }
	hung := f.add(twoShards)
	f.run(time.Second)
	f.populate(9, 300)
	f.add(twoShards)
	hung.cutOff(true)
	hung.unlinked = true
	f.emptied(hung)
	for i := range 6 {
		f.resize(fmt.Sprint("room-", i), 1)
	}
	f.run(time.Second)
	if !f.create("new", 2, 0) {
		t.Error("refused with a third of the seats taken")
	}
}

// As in scenarios/full-fleet-kill.yaml: 200 people come each second, and their media weighs a second later.
func TestARushLetsInNoMoreThanTheSurvivorsCanCarry(t *testing.T) {
	const cost = 0.0018
	f := laggingFleet(t, cost, 0)
	f.populate(30, 8)
	people := 240
	for ; f.letsIn(); people += 20 {
		for i := range 20 {
			room := fmt.Sprint("room-", (people+i)%30)
			f.resize(room, f.sizes[room]+1)
		}
	}
	if load := float64(people) * cost / 2; load > fullLoad-stormMargin {
		t.Errorf("with %d people, two survivors would have a load of %.2f", people, load)
	}
}

func TestARushThatFitsIsNotStopped(t *testing.T) {
	f := laggingFleet(t, 0.0002, 0)
	for room := range 600 {
		if !f.create(fmt.Sprint(room), 10, 0) {
			t.Fatalf("room %d was refused", room)
		}
		f.tick()
		if slices.ContainsFunc(f.lastPlan.JoinLimits, func(l JoinLimit) bool { return l.Refuse || l.PerSecond < 1000/3 }) {
			t.Fatalf("joins were refused at %d people", 10*room)
		}
	}
}

func TestATakeoverIsNoRush(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(150, 10)
	f.setCost(0.001)
	f.run(9 * time.Second)
	f.kill(f.members[0])
	for range 50 {
		if !f.letsIn() {
			t.Fatalf("joins are refused at a load of %.2f", f.Census().Load)
		}
	}
}

// Listeners cost next to nothing, which no report can show until they are in.
func TestARushOfCheapPeopleIsNeverRefused(t *testing.T) {
	f := busyFleet(t, 0.003)
	for range 50 {
		if len(f.refusing()) > 0 {
			t.Fatalf("joins are refused, and the survivors of a loss would have a load of %.2f", f.members[0].cost*600/2)
		}
	}
	if !f.letsIn() {
		t.Error("joins still wait")
	}
}
