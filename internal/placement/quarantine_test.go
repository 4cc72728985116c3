package placement

import (
	"testing"
	"time"
)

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
