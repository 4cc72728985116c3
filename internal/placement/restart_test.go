package placement

import (
	"fmt"
	"testing"
	"time"
)

// youngFleet has three named workers that have just started, and people in rooms of ten who each cost 0.001.
func youngFleet(t *testing.T, people int) *fleet {
	f := newFleet(t, 0)
	for i := range 3 {
		f.add(named(fmt.Sprint("w", i)))
	}
	f.tick()
	f.populate(people/10, 10)
	for _, m := range f.members {
		m.cost, m.lags = 0.001, true
	}
	f.run(9 * time.Second)
	return f
}

func TestATakeoverUsesARestartedWorkerRatherThanOverloadAnother(t *testing.T) {
	t.Run("many light people", func(t *testing.T) { crashBesideARestartedWorker(t, 1380, 0.001) })
	t.Run("few heavy ones", func(t *testing.T) { crashBesideARestartedWorker(t, 60, 0.022) })
}

func crashBesideARestartedWorker(t *testing.T, people int, cost float64) {
	f := youngFleet(t, people)
	f.settleAt(float32(cost))
	f.restart(f.members[0], time.Second).cost = float32(cost)
	f.run(11 * time.Second)
	f.kill(f.members[1])
	f.emptied(f.members[1])
	for m, people := range f.people() {
		if load := float64(people) * cost; load > maxLoad+0.01 {
			t.Errorf("worker %d has a load of %.2f", m.id(), load)
		}
	}
}

func TestARoomIsNotCheapBecauseItsOwnerDiedBeforeItsLoadShowed(t *testing.T) {
	const people, cost = 11, 0.047
	f := youngFleet(t, 0)
	f.restart(f.members[0], time.Second)
	f.setCost(cost)
	f.create("old", people, 0)
	f.run(8 * time.Second)
	f.create("rush", people, 0)
	f.run(100 * time.Millisecond)
	dead := f.owners["rush"]
	if dead == f.owners["old"] {
		t.Fatal("the rooms began on one worker")
	}
	f.kill(dead)
	f.emptied(dead)
	if f.owners["rush"] == f.owners["old"] {
		t.Errorf("one worker has a load of %.2f, and another no room", 2*people*cost)
	}
}

func TestACrashLetsInNoCrowdThatWasBeingRefusedRooms(t *testing.T) {
	f := youngFleet(t, 1500)
	if f.create("before", 10, 0) {
		t.Fatal("the fleet has space")
	}
	f.kill(f.members[0])
	for step := range 100 {
		if step == 10 {
			f.add(named("w0")).cost = 0.001
		}
		f.run(limitEvery)
		f.create(fmt.Sprint("after-", step), 10, 0)
	}
	if made := len(f.owners) - 150; made > 0 {
		t.Errorf("%d rooms were made", made)
	}
}

func TestAFleetThatHasEmptiedTakesRoomsThoughAWorkerKeepsCrashing(t *testing.T) {
	f := youngFleet(t, 1500)
	if f.create("before", 10, 0) {
		t.Fatal("the fleet has space")
	}
	f.setCost(0)
	for range 3 {
		f.restart(f.owners["room-0"], 2*time.Second)
		f.run(time.Second)
		f.create(fmt.Sprint("meanwhile-", len(f.members)), 2, 0)
	}
	if !f.create("after", 2, 0) {
		t.Errorf("refused at a load of %.2f", f.Census().Load)
	}
}

// The joins that a dead worker was holding come again as repeats.
func TestACrashDuringAHeldRushKeepsTheReserve(t *testing.T) {
	f := youngFleet(t, 1300)
	people, room := 1300, 0
	join := func() {
		f.resize(fmt.Sprint("room-", room), 60)
		people, room = people+50, room+1
	}
	for f.letsIn() {
		join()
	}
	f.kill(f.members[0])
	for repeats := 0; repeats < 300 && f.letsIn(); repeats += 50 {
		join()
	}
	if load := float64(people) * 0.001 / 2; load > 1.1*(fullLoad-stormMargin) {
		t.Errorf("with %d people, two survivors have a load of %.2f", people, load)
	}
}

func TestAWorkerThatCrashesEveryFewMinutesGetsNoRoomsAfterItsSecondCrash(t *testing.T) {
	f := youngFleet(t, 300)
	faulty := f.members[0]
	for uptime := range 4 {
		for i := range 4 {
			f.run(30 * time.Second)
			f.create(fmt.Sprint(uptime, "-", i), 2, 0)
		}
		if rooms := f.roomsOn(faulty); (rooms > 0) != (uptime < 2) {
			t.Errorf("after %d crashes it got %d rooms", uptime, rooms)
		}
		faulty = f.restart(faulty, time.Second)
	}
}
