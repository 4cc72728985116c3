package placement

import (
	"maps"
	"testing"
	"time"
)

// Clients whose gateway is lost too would wait for seconds to hear of any other worker.
func TestARoomThatLosesItsOwnerAndItsDestinationGoesToItsFormerStandby(t *testing.T) {
	f := newFleet(t, 12)
	f.populate(120, 10)
	before, old, young := maps.Clone(f.standbys), f.members[0], f.add()
	f.run(2 * warmUp)
	old.stopping = true
	f.run(standbyLead / 2)
	var bound []string
	for name, owner := range f.owners {
		if owner == old && f.standbys[name].member == young && before[name].member != young {
			bound = append(bound, name)
		}
	}
	if len(bound) < 5 {
		t.Fatalf("only %d rooms are bound for the young worker", len(bound))
	}
	f.kill(old)
	f.kill(young)
	f.emptied(old, young)
	for _, name := range bound {
		if f.owners[name] != before[name].member {
			t.Errorf("%s went to worker %d, and its clients have pairs with %d", name, f.owners[name].id(), before[name].id())
		}
	}
}

func TestARoomIsNeverWithoutAStandbyInAnotherZoneAfterADrain(t *testing.T) {
	f := laidOut(t, 6, 1, 2)
	f.populate(120, 10)
	old := f.members[0]
	old.stopping = true
	f.until(func() bool {
		for _, move := range f.moves {
			for _, standby := range []*member{f.standbys[move.Room].member, f.seconds[move.Room].member} {
				if standby == nil || standby.hello.Zone == f.owners[move.Room].hello.Zone {
					t.Fatalf("%s has moved, and has the standby %+v", move.Room, standby)
				}
			}
		}
		return f.roomsOn(old) == 0
	})
}

func TestACrashGoesToAStandbyThatHasJustBegunToDrain(t *testing.T) {
	f := laidOut(t, 6, 1, 2)
	f.populate(120, 10)
	dead, leaving := f.members[0], f.members[5]
	leaving.stopping = true
	f.kill(dead)
	f.emptied(dead)
	f.expectMovesToStandbys(restTime)
	f.emptied(leaving)
}

func TestADrainWaitsUntilATakeoverIsOver(t *testing.T) {
	for name, c := range map[string]struct {
		lost  int
		along func(*fleet)
		wait  time.Duration
	}{
		"one worker":                     {1, func(*fleet) {}, settleTime},
		"one worker after an outage":     {1, func(f *fleet) { f.electAfter(time.Minute) }, settleTime},
		"many workers, and no gateway":   {3, func(*fleet) {}, settleTime},
		"many workers, and a gateway":    {3, func(f *fleet) { f.GatewaySilentSince(f.time) }, GatewayLeftWithin},
		"many workers, and their leader": {3, (*fleet).elect, GatewayLeftWithin},
	} {
		t.Run(name, func(t *testing.T) {
			f := laidOut(t, 9, 1, 3)
			f.populate(900, 13)
			f.run(GatewayLeftWithin)
			leaving, dead := f.members[8], f.members[:c.lost]
			leaving.stopping = true
			f.until(func() bool { return len(f.moves) > 10 })
			c.along(f)
			for _, m := range dead {
				f.kill(m)
			}
			takeover := f.emptied(dead...)
			left := f.roomsOn(leaving)
			f.run(c.wait - takeover - 2*TickEvery)
			if f.roomsOn(leaving) != left {
				t.Errorf("%d rooms were drained during the takeover", left-f.roomsOn(leaving))
			}
			f.expectWithin(f.emptied(leaving), 0, 3*time.Second)
		})
	}
}

func TestANewLeaderDoesNotSayThatADrainLacksSeats(t *testing.T) {
	f := laidOut(t, 9, 1, 3)
	f.populate(900, 13)
	f.members[8].stopping = true
	f.elect()
	f.run(100 * time.Millisecond)
	for _, m := range f.members[:3] {
		f.kill(m)
	}
	f.run(2 * stallAfterWait)
	for _, w := range f.Status() {
		if w.GetWaiting() != "" {
			t.Errorf("a drain waits because %q", w.GetWaiting())
		}
	}
}

func TestAHotWorkersRoomsGetNewStandbysSlowly(t *testing.T) {
	replaced := func(load float32) int {
		f := laidOut(t, 6, 1, 2)
		f.populate(900, 13)
		for _, m := range f.members {
			m.idleLoad = load
		}
		f.run(time.Second)
		f.kill(f.members[0])
		f.emptied(f.members[0])
		before := f.standbyChanges
		f.run(settleTime + 500*time.Millisecond)
		return f.standbyChanges - before
	}
	if cool, hot := replaced(0), replaced(hotFill+0.05); hot == 0 || 3*hot > cool {
		t.Errorf("hot workers' rooms got %d standbys, and cool ones' %d", hot, cool)
	}
}

// People behind that gateway have not heard of the destination, and would reach it only once they have found another.
func TestADrainToANewStandbyWaitsWhileAGatewayIsSilent(t *testing.T) {
	f := newFleet(t, 2)
	f.populate(20, 10)
	old := f.members[0]
	young := f.add()
	f.run(2 * warmUp)
	f.GatewaySilentSince(f.time)
	old.stopping = true
	f.run(GatewayLeftWithin - time.Second)
	if f.roomsOn(young) > 0 {
		t.Errorf("%d rooms went to a worker that some of their people do not know", f.roomsOn(young))
	}
	f.expectWithin(f.emptied(old), 0, 2*time.Second)
}
