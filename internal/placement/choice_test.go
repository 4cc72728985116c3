package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

func TestJoinsInRandomOrderEndUpEven(t *testing.T) {
	for seed := range uint64(5) {
		f, random := newFleet(t, 3), rand.New(rand.NewPCG(seed, 0))
		var joins []string
		for room := range 450 {
			for range 2 + min(int(random.ExpFloat64()*random.ExpFloat64()*10), 250) {
				joins = append(joins, fmt.Sprint(room))
			}
		}
		random.Shuffle(len(joins), func(i, j int) { joins[i], joins[j] = joins[j], joins[i] })
		for i, room := range joins {
			if f.owners[room] != nil {
				f.resize(room, f.sizes[room]+1)
			} else if !f.create(room, 1, 0) {
				t.Fatal("the fleet is full")
			}
			if i%10 == 0 {
				f.tick()
			}
		}
		f.expectEven(3, 1.25)
	}
}

func TestBurstOfEmptyRoomsDoesNotHerd(t *testing.T) {
	f := newFleet(t, 3)
	f.create("old", 60, 0)
	for i := range 600 {
		f.create(fmt.Sprint(i), 0, 0)
	}
	for _, m := range f.members {
		if count := f.roomsOn(m); count < 180 || count > 220 {
			t.Errorf("a worker got %d rooms of 600", count)
		}
	}
}

func TestCostlyWorkerGetsFewerPeople(t *testing.T) {
	f := newFleet(t, 2)
	f.members[0].cost, f.members[1].cost = 0.002, 0.001
	for i := range 60 {
		f.create(fmt.Sprint(i), 10, 0)
		f.run(500 * time.Millisecond)
	}
	if people := f.people()[f.members[0]]; people < 170 || people > 230 {
		t.Errorf("it has %d people of 600", people)
	}
}

func TestAnnouncedRoomKeepsItsSpace(t *testing.T) {
	f := newFleet(t, 3)
	f.create("all-hands", 1, 1500)
	f.populate(100, 10)
	if count := f.roomsOn(f.owners["all-hands"]); count != 1 {
		t.Errorf("it has %d neighbours", count-1)
	}
}

func TestAbsurdAnnouncementTakesOneWorker(t *testing.T) {
	f := newFleet(t, 3)
	if !f.create("typo", 1, 15_000_000) {
		t.Fatal("refused")
	}
	f.populate(200, 10)
}

func TestReclaimStaysWithItsWorker(t *testing.T) {
	f := newFleet(t, 2)
	f.populate(3, 50)
	owner := f.owners["room-0"]
	f.Release(f.time, "room-0", false)
	f.tick()
	if len(f.moves) != 1 || f.owners["room-0"] != owner || f.moves[0].Cause != logpb.Claim_CAUSE_RELEASED {
		t.Errorf("moves: %+v", f.moves)
	}
}

func TestDrainIsPaced(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(450, 13)
	f.members[0].stopping = true
	f.expectWithin(f.emptied(f.members[0]), time.Second, 2*time.Second)
	for i, move := range f.moves {
		if move.Cause != logpb.Claim_CAUSE_DRAINED || i >= 3 && move.at.Equal(f.moves[i-3].at) {
			t.Fatalf("move %d: %+v", i, move)
		}
	}
	f.kill(f.members[0])
	f.run(time.Second)
	f.expectFindings()
	f.expectEven(2, 1.02)
}

func TestDrainWaitsForSpaceAndCanBeUndone(t *testing.T) {
	f := newFleet(t, 1)
	f.populate(100, 10)
	f.Drain(1, true)
	f.run(time.Second)
	f.expectCalm()
	f.add()
	f.until(func() bool { return len(f.moves) > 0 })
	f.Drain(1, false)
	f.run(time.Second)
	if len(f.moves) > 2 {
		t.Errorf("%d rooms moved", len(f.moves))
	}
}

func TestHandoffSettlesBeforeTheNext(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(1, 5)
	for range 2 {
		owner := f.owners["room-0"]
		owner.stopping = true
		f.emptied(owner)
	}
	f.expectWithin(f.moves[1].at.Sub(f.moves[0].at), max(settleTime, standbyLead), max(settleTime, standbyLead)+TickEvery)
}

func TestRollingUpgradeMovesMostRoomsOnce(t *testing.T) {
	const size, wave, rooms = 24, 3, 2400
	f := newFleet(t, size)
	f.populate(rooms, 13)
	for first := 0; first < size; first += wave {
		leaving := f.members[first : first+wave]
		for _, m := range leaving {
			m.stopping = true
		}
		f.emptied(leaving...)
		for _, m := range leaving {
			f.kill(m)
			f.add()
		}
		f.run(2 * time.Second)
	}
	f.expectFindings()
	t.Logf("%d moves of %d rooms", len(f.moves), rooms)
	if len(f.moves) > rooms*5/4 {
		t.Fail()
	}
}

func TestAddedWorkersTakeLoad(t *testing.T) {
	f := newFleet(t, 6)
	f.populate(900, 13)
	var added []*member
	for range 12 {
		added = append(added, f.add())
	}
	f.expectWithin(f.until(func() bool { return f.people()[added[11]] >= 400 }), balanceTimeout, 6*time.Second)
	f.run(10 * time.Second)
	f.expectEven(18, 2.1)
	f.moves = nil
	f.run(time.Minute)
	f.expectCalm()
}

// Under a CPU quota a load once read 0.2 and then 1, and rooms chased it.
func TestRoomsDoNotChaseALoadThatJumps(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(48, 10)
	for turn := range 10 {
		for i, m := range f.members {
			m.cost = 0.001
			if i == turn%3 {
				m.cost = 0.01
			}
		}
		f.run(3 * time.Second)
	}
	moved := map[string]bool{}
	for _, move := range f.moves {
		if moved[move.Room] {
			t.Fatalf("%s moved twice, in %d moves", move.Room, len(f.moves))
		}
		moved[move.Room] = true
	}
	t.Log(len(f.moves), "moves")
}

func TestLightFleetIsLeftAlone(t *testing.T) {
	f := newFleet(t, 2)
	f.populate(100, 10)
	f.add()
	f.run(time.Minute)
	f.expectCalm()
}

func TestSwellingRoomPushesItsNeighboursAway(t *testing.T) {
	f := newFleet(t, 6)
	f.populate(600, 15)
	f.create("all-hands", 1, 0)
	host := f.owners["all-hands"]
	most := 0
	for size := 15; size <= 1500; size += 15 {
		f.resize("all-hands", size)
		f.run(100 * time.Millisecond)
		most = max(most, f.people()[host])
	}
	t.Log("its worker had at most", most)
	if f.owners["all-hands"] != host || most > testCapacity*4/5 {
		t.Fail()
	}
}

// BenchmarkStep is the placer's cost in each commit, at the busiest hour.
func BenchmarkStep(b *testing.B) {
	f := newFleet(b, 300)
	for i := range 40_000 {
		f.create(fmt.Sprint(i), 15, 0)
	}
	f.tick()
	for b.Loop() {
		f.Step(f.time, f.observers[0].Tick(f.time), 2)
	}
}

func TestMassLossIsClaimedInBoundedCommits(t *testing.T) {
	f := newFleet(t, 4)
	f.populate(2*maxClaims, 0)
	for _, m := range f.members[:3] {
		f.kill(m)
	}
	f.run(5 * time.Second)
	perStep := map[time.Time]int{}
	for _, move := range f.moves {
		perStep[move.at]++
		if perStep[move.at] > maxClaims {
			t.Fatal("one step claimed too many rooms")
		}
	}
	if held := f.roomsOn(f.members[3]); held != 2*maxClaims {
		t.Errorf("the survivor has %d rooms", held)
	}
}

func TestEachReplacementIsFilledAsQuicklyAsTheFirst(t *testing.T) {
	f := newFleet(t, 1)
	f.populate(50, 36)
	f.populate(200, 4)
	var filled []int
	for victim := f.members[0]; len(filled) < 4; {
		fresh := f.add()
		f.run(6 * time.Second)
		filled = append(filled, f.people()[fresh])
		f.kill(victim)
		f.run(restTime)
		victim = fresh
	}
	if 10*slices.Min(filled) < 9*filled[0] {
		t.Errorf("after 6 s they had %v people", filled)
	}
}

func TestADrainWithNowhereToGoCostsLittleAndSaysWhy(t *testing.T) {
	f := newFleet(t, 1)
	f.populate(2500, 1)
	f.members[0].stopping = true
	// The harness is not timed, and each pass stands alone, so that a busy machine spoils only some.
	quickest := time.Hour
	for range 10 {
		f.run(stuckRetry)
		f.workers[0].standbyPace = pace{}
		began := time.Now()
		f.drain()
		quickest = min(quickest, time.Since(began))
	}
	if quickest > 2*TickEvery {
		t.Errorf("a pass over the rooms took %v", quickest)
	}
	if why := f.Status()[0].GetWaiting(); !strings.Contains(why, "no other worker") {
		t.Errorf("it waits because %q", why)
	}
}

// videoFleet has quiet rooms, and one that brings its worker a load.
func videoFleet(t *testing.T, load func(now time.Time) float32) *fleet {
	f := newFleet(t, 3)
	f.populate(12, 3)
	f.create("video", 2, 0)
	f.eachTick = func() {
		f.costs["video"] = load(f.time) / 2
	}
	f.run(40 * time.Second)
	f.moves = nil
	return f
}

func TestARoomThatIsItsWorkersWholeLoadStopsMoving(t *testing.T) {
	for name, peak := range map[string]float32{"steady": 0.4, "with small bursts": 0.55, "with large ones": 0.8} {
		t.Run(name, func(t *testing.T) {
			f := videoFleet(t, func(now time.Time) float32 {
				if now.Unix()%4 == 0 {
					return peak
				}
				return 0.4
			})
			f.run(3 * time.Minute)
			f.expectCalm()
		})
	}
}

func TestARoomThatAllButSaturatesAnyWorkerStopsMoving(t *testing.T) {
	load := float32(0.96)
	f := videoFleet(t, func(time.Time) float32 { return load })
	f.run(time.Minute)
	load = 0.995
	f.run(time.Minute)
	f.expectCalm()
}

func TestAHeavyRoomStaysAndItsNeighboursLeave(t *testing.T) {
	f := videoFleet(t, func(time.Time) float32 { return 0.85 })
	if owner := f.owners["video"]; owner.id() != f.firstOwners["video"].GetId() || f.roomsOn(owner) != 1 {
		t.Errorf("it is on worker %d, among %d rooms", owner.id(), f.roomsOn(owner))
	}
}

func TestAWorkerThatBalanceHasFilledShedsRoomsOnceItIsHot(t *testing.T) {
	f := newFleet(t, 1)
	f.populate(75, 10)
	f.settleAt(0.001)
	fresh := f.add()
	fresh.cost = 0.001
	f.run(2 * reversalTime)
	before := f.roomsOn(fresh)
	f.members[0].cost, fresh.cost = 0, 0.075/float32(before)
	f.run(5 * time.Second)
	if f.roomsOn(fresh) == before {
		t.Errorf("it keeps all of its %d rooms", before)
	}
}

func TestRoomsThatStartTogetherDoNotAllGoToAFreshWorker(t *testing.T) {
	f := newFleet(t, 4)
	f.populate(40, 20)
	fresh := f.add()
	f.run(3 * time.Second)
	for i := range 5 {
		f.create(fmt.Sprint("all-hands-", i), 0, 0)
		f.run(100 * time.Millisecond)
	}
	if got := f.roomsOn(fresh); got == 0 || got > 2 {
		t.Errorf("%d of 5 began on it", got)
	}
}

// Joins are bounded by load, and not by --capacity.
func TestARoomThatHasOutgrownEveryWorkerIsDrainedIfItsLoadFits(t *testing.T) {
	f := newFleet(t, 2)
	f.populate(2, 2)
	from := f.owners["room-0"]
	f.resize("room-0", testCapacity)
	f.members[0].cost, f.members[1].cost = 0.001, 0.001
	f.run(restTime)
	from.stopping = true
	f.run(time.Minute)
	f.expectCalm()
	f.members[0].cost, f.members[1].cost = 0.0001, 0.0001
	f.expectWithin(f.emptied(from), 0, time.Second)
}

func TestAllHandsThatStartTogetherUnannouncedGetAWorkerEach(t *testing.T) {
	f := newFleet(t, 9)
	f.populate(90, 20)
	for range 3 {
		f.add()
	}
	f.run(3 * time.Second)
	owners := map[*member]bool{}
	for i := range 10 {
		name := fmt.Sprint("all-hands-", i)
		f.create(name, 0, 0)
		owners[f.owners[name]] = true
	}
	if len(owners) != 10 {
		t.Errorf("ten of them began on %d workers", len(owners))
	}
}

func TestANewWorkerDoesNotGetEverybodysCostliestRoom(t *testing.T) {
	f := newFleet(t, 30)
	f.populate(1200, 30)
	for i := range 90 {
		name := fmt.Sprint("video", i)
		f.costs[name] = 0.002
		f.create(name, 10, 0)
	}
	f.settleAt(0.00002)
	added := f.add()
	added.cost = 0.00002
	f.run(20 * time.Second)
	if added.load > 2*f.members[0].load || f.roomsOn(added) < 20 {
		t.Errorf("it has %d rooms and a load of %.2f, and another worker has %.2f", f.roomsOn(added), added.load, f.members[0].load)
	}
}
