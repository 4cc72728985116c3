package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
)

func TestRoomThatKillsItsOwnersIsQuarantined(t *testing.T) {
	for _, size := range []int{4, 30} {
		f := newFleet(t, size)
		f.populate(50*size, 5)
		deaths := 0
		for began := f.time; f.time.Sub(began) < time.Minute; f.run(100 * time.Millisecond) {
			if owner := f.owners["room-7"]; !owner.dead {
				deaths++
				f.kill(owner)
				f.add()
			}
		}
		t.Logf("%d workers: %d deaths in a minute", size, deaths)
		if !slices.Equal(f.alerts, []string{"room-7"}) || deaths > 12 {
			t.Fatalf("quarantined %v after %d deaths", f.alerts, deaths)
		}
		// Once it stops killing, it runs alone for a while and is then cleared.
		f.until(func() bool { return !f.owners["room-7"].dead })
		f.until(func() bool { return f.roomsOn(f.owners["room-7"]) == 1 })
		f.expectWithin(f.until(func() bool { return !f.Quarantined("room-7") }), clearAfter-5*time.Second, clearAfter+2*time.Second)
	}
}

func TestARoomWhoseOwnersComeBackIsInnocent(t *testing.T) {
	for _, silence := range []time.Duration{health.FailAfter + 50*time.Millisecond, 2 * time.Second} {
		f := newFleet(t, 30)
		f.populate(1500, 5)
		var silenced []*member
		for range 4 {
			victim := f.owners["room-7"]
			victim.cutOff(true)
			f.emptied(victim)
			silenced = append(silenced, victim)
			if silence < time.Second {
				f.run(silence - health.FailAfter)
				victim.cutOff(false)
			}
			f.run(100 * time.Millisecond)
		}
		if quick := silence < time.Second; quick == f.Quarantined("room-7") || quick && len(f.alerts) > 0 {
			t.Errorf("after silences of %v, the alerts are %v", silence, f.alerts)
		}
		for _, m := range silenced {
			m.cutOff(false)
		}
		f.run(100 * time.Millisecond)
		if f.Census().Quarantined > 0 || f.rooms["room-7"].streak > 0 {
			t.Errorf("after silences of %v, its record is %+v", silence, f.rooms["room-7"].crashHistory)
		}
	}
}

func TestRoomThatKillsSlowlyIsQuarantinedWithoutWaiting(t *testing.T) {
	f := newFleet(t, 30)
	f.populate(1500, 5)
	deaths := 0
	for ; len(f.alerts) == 0 && deaths < 10; deaths++ {
		victim := f.owners["room-7"]
		f.kill(victim)
		f.add()
		f.expectWithin(f.emptied(victim), 0, TickEvery)
		f.run(5 * time.Second)
	}
	if !slices.Equal(f.alerts, []string{"room-7"}) || deaths > 6 {
		t.Errorf("quarantined %v after %d deaths", f.alerts, deaths)
	}
}

func TestUnluckyRoomsNeverWait(t *testing.T) {
	for _, c := range [][2]int{{2, 100}, {3, 150}, {4, 200}, {5, 250}, {6, 300}, {3, 156}, {5, 253}} {
		size, f := c[0], newFleet(t, c[0])
		f.populate(c[1], 5)
		for range 30 {
			people := f.people()
			victim := slices.MaxFunc(f.members, func(a, b *member) int { return people[a] - people[b] })
			f.kill(victim)
			f.add()
			if took := f.emptied(victim); took > TickEvery || len(f.alerts) > 0 {
				t.Fatalf("of %d workers: a takeover took %v, with %v quarantined", size, took, f.alerts)
			}
			f.run(4 * time.Second)
		}
	}
}

func TestPanicsBackOff(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(30, 5)
	var waits []time.Duration
	for range 5 {
		waits = append(waits, f.until(func() bool {
			last := len(f.moves) - 1
			if last >= 0 && f.moves[last].Room == "room-0" && f.moves[last].at.Equal(f.time) {
				return true
			}
			f.Release(f.time, "room-0", true) // Its owner repeats this until it is answered.
			return false
		})-TickEvery)
	}
	if got := fmt.Sprint(waits); got != "[50ms 100ms 200ms 400ms 800ms]" || !f.Quarantined("room-0") {
		t.Errorf("it waited %s", got)
	}
	f.expectFindings()
}

// The meeting page invites exactly this.
func TestARoomBesideIdleWorkersNeverWaitsForKillsSecondsApart(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(1, 2)
	for kill := range 10 {
		victim := f.owners["room-0"]
		f.kill(victim)
		f.add()
		if took := f.emptied(victim); took > TickEvery {
			t.Fatalf("the room waited %v after kill %d", took, kill+1)
		}
		f.run(2 * time.Second)
	}
}

func TestARoomThatCrashesOwnersAtOnceSparesIdleWorkers(t *testing.T) {
	f := newFleet(t, 30)
	f.populate(1, 2)
	deaths := 0
	for began := f.time; f.time.Sub(began) < time.Minute; f.run(100 * time.Millisecond) {
		if owner := f.owners["room-0"]; !owner.dead {
			deaths++
			f.kill(owner)
		}
	}
	if deaths > 12 {
		t.Errorf("it crashed %d workers in a minute", deaths)
	}
}

func TestAHeldRoomIsAnnouncedOnceWithItsWait(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(1, 2)
	for len(f.holds) == 0 {
		f.kill(f.owners["room-0"])
		f.add()
		f.tick()
	}
	hold := f.holds[0]
	if hold.Room != "room-0" || f.HeldFor("room-0") != hold.For {
		t.Fatalf("the plan says %+v, and HeldFor %v", hold, f.HeldFor("room-0"))
	}
	f.expectWithin(f.emptied(f.owners["room-0"]), hold.For, hold.For+TickEvery)
	if len(f.holds) != 1 || f.HeldFor("room-0") != 0 {
		t.Errorf("afterwards the holds are %+v, and HeldFor is %v", f.holds, f.HeldFor("room-0"))
	}
}

func TestAWorkerThatKeepsCrashingIsNotFedHealthyCalls(t *testing.T) {
	for _, uptime := range []time.Duration{3 * time.Second, 20 * time.Second} {
		f := newFleet(t, 2)
		f.populate(16, 150)
		bad := f.add(named("bad"))
		f.run(uptime)
		bad = f.restart(bad, time.Second)
		f.moves = nil
		for range 30 {
			f.run(uptime)
			f.create(fmt.Sprint("new-", len(f.owners)), 2, 0)
			bad = f.restart(bad, time.Second)
		}
		if len(f.moves) > 0 || len(f.alerts) > 0 {
			t.Fatalf("with a life of %v: %d moves, and %v quarantined", uptime, len(f.moves), f.alerts)
		}
		f.expectWithin(f.until(func() bool { return f.roomsOn(bad) > 0 }), uptime, health.MostAvoidance+3*time.Second)
	}
}

func TestDrainsWaitForABusyWorkerRatherThanFeedOneThatKeepsCrashing(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(18, 2)
	bad := f.add(named("bad"))
	for range 2 {
		f.run(12 * time.Second)
		bad = f.restart(bad, time.Second)
	}
	f.run(3 * time.Second)
	f.Drain(f.members[0].id(), true)
	f.Drain(f.members[1].id(), true)
	f.emptied(f.members[0])
	f.emptied(f.members[1])
	if f.roomsOn(bad) > 0 {
		t.Errorf("it was given %d rooms", f.roomsOn(bad))
	}
}

func TestCrashesWithAGoodRunBetweenThemAreNotInARow(t *testing.T) {
	f := newFleet(t, 1)
	f.populate(1, 5)
	for range 2 * maxQuickCrashes {
		good, bad := f.owners["room-0"], f.add()
		f.Drain(good.id(), true)
		f.emptied(good)
		f.Drain(good.id(), false)
		f.run(time.Second)
		f.kill(bad)
		f.emptied(bad)
		f.run(restTime)
	}
	if len(f.alerts) > 0 {
		t.Errorf("quarantined %v", f.alerts)
	}
}

func TestARoomThatKillsSlowlyIsQuarantinedInASmallFleet(t *testing.T) {
	f := newFleet(t, 4)
	f.populate(13, 2)
	for range 10 {
		f.run(4 * time.Second)
		victim := f.owners["room-12"]
		f.restart(victim, TickEvery)
		f.expectWithin(f.emptied(victim), 0, TickEvery)
	}
	if !slices.Equal(f.alerts, []string{"room-12"}) {
		t.Errorf("quarantined %v", f.alerts)
	}
}

// As in scenarios/bench/recovery-light-kill.yaml.
func TestWorkersThatHaveAllDiedYoungStillShareTheRooms(t *testing.T) {
	f := newFleet(t, 0)
	pair := []*member{f.add(named("a")), f.add(named("b"))}
	f.run(time.Second)
	f.populate(200, 20)
	const kills = 20
	hit := 0
	for range kills {
		people, busiest := f.people(), 0
		if people[pair[1]] > people[pair[0]] {
			busiest = 1
		}
		hit += people[pair[busiest]]
		pair[busiest] = f.restart(pair[busiest], 500*time.Millisecond)
		f.run(5500 * time.Millisecond)
	}
	t.Log(hit / kills)
	if hit/kills > 2800 {
		t.Errorf("each kill hit %d people of 4000", hit/kills)
	}
}

func TestTwoOwnersThatDiedTogetherAreOneStrokeOfBadLuck(t *testing.T) {
	f := newFleet(t, 100)
	f.populate(200, 5)
	for _, lasts := range []time.Duration{0, 0, 30 * time.Second} {
		f.run(lasts)
		owner := f.owners["room-0"]
		f.kill(owner)
		f.emptied(owner)
	}
	if len(f.alerts) > 0 {
		t.Errorf("%v were quarantined", f.alerts)
	}
}
