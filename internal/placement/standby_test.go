package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// laidOut returns a fleet in which a number of workers in a row share each host, and each zone.
func laidOut(t testing.TB, workers, perHost, perZone int) *fleet {
	f := newFleet(t, 0)
	for i := range workers {
		f.add(func(h *clusterpb.Hello) {
			h.Host, h.Zone, h.UptimeMs = fmt.Sprint("host-", i/perHost), fmt.Sprint("zone-", i/perZone), 3_600_000
		})
	}
	f.run(time.Second)
	return f
}

// expectStandbys fails unless every room has a live standby, as close to its owner as given.
func (f *fleet) expectStandbys(near int) {
	f.Helper()
	for name, owner := range f.owners {
		standby := f.standbys[name].member
		if standby == nil || standby == owner || standby.dead || standby.stopping {
			f.Fatalf("%s, on worker %d, has the standby %+v", name, owner.id(), standby)
		}
		if got := health.Closeness(&health.Observation{ID: 1, Hello: owner.hello}, &health.Observation{ID: 2, Hello: standby.hello}); got != near {
			f.Fatalf("%s is on %v, and its standby is %v", name, owner.hello, standby.hello)
		}
	}
}

// expectMovesToStandbys fails unless each move went to a worker that had stood by for a time.
func (f *fleet) expectMovesToStandbys(lead time.Duration) {
	f.Helper()
	if len(f.moves) == 0 {
		f.Fatal("no room moved")
	}
	for _, move := range f.moves {
		if move.standby.member == nil || move.standby.id() != move.To.GetId() || move.at.Sub(move.standby.since) < lead {
			f.Fatalf("%s went to worker %d, and its standby was %+v", move.Room, move.To.GetId(), move.standby)
		}
	}
}

func TestAStandbyIsAsFarFromItsOwnerAsTheFleetAllows(t *testing.T) {
	for near, c := range []struct{ perHost, perZone int }{{2, 4}, {2, 12}, {12, 12}} {
		f := laidOut(t, 12, c.perHost, c.perZone)
		for i := range 300 {
			f.create(fmt.Sprint(i), 1+i%20, 0)
		}
		f.expectStandbys(near)
		f.run(time.Minute)
		if f.standbyChanges != 300 {
			t.Errorf("%+v: 300 rooms were given %d standbys", c, f.standbyChanges)
		}
	}
}

func TestRoomsGetBetterStandbysAsTheFleetGrows(t *testing.T) {
	f := laidOut(t, 1, 1, 1)
	f.populate(20, 5)
	if f.standbyChanges > 0 {
		t.Fatal("a lone worker has a standby")
	}
	for i, place := range [][2]string{{"host-0", "zone-0"}, {"host-1", "zone-0"}, {"host-2", "zone-1"}} {
		f.add(func(h *clusterpb.Hello) { h.Host, h.Zone = place[0], place[1] })
		f.run(2 * time.Second)
		f.expectStandbys(2 - i)
	}
}

func TestACrashHandsRoomsToStandbysAllOverTheFleet(t *testing.T) {
	f := laidOut(t, 30, 2, 10)
	f.populate(30*100, 13)
	f.kill(f.members[0])
	f.expectWithin(f.emptied(f.members[0]), 0, TickEvery)
	f.expectMovesToStandbys(restTime)
	got := map[uint64]int{}
	for _, move := range f.moves {
		got[move.To.GetId()]++
	}
	if most := slices.Max(slices.Collect(maps.Values(got))); len(got) < 20 || most > 7 {
		t.Errorf("100 rooms went to %d workers, and %d to one", len(got), most)
	}
}

func TestStandbysHaveRoomForALostZone(t *testing.T) {
	f := laidOut(t, 30, 2, 10)
	for i := range 3000 {
		f.create(fmt.Sprint(i), 2+i*i%27, 0)
	}
	f.settleAt(1.0 / testCapacity)
	for _, m := range f.members[:10] {
		f.kill(m)
	}
	f.emptied(f.members[:10]...)
	f.expectMovesToStandbys(time.Second)
	f.expectEven(20, 1.25)
}

func TestStandbysAreReplacedAfterATakeoverAndAtAPace(t *testing.T) {
	f := laidOut(t, 4, 1, 4)
	f.populate(600, 13)
	firsts, seconds := maps.Clone(f.standbys), maps.Clone(f.seconds)
	dead, owners := f.members[0], maps.Clone(f.owners)
	f.kill(dead)
	failedAt := f.time
	f.run(4 * time.Second)
	f.expectStandbys(1)
	perTick := map[time.Time]int{}
	for name, owner := range owners {
		before, now := []standby{firsts[name], seconds[name]}, []standby{f.standbys[name], f.seconds[name]}
		named := slices.DeleteFunc(slices.Clone(now), func(s standby) bool { return slices.Contains(before, s) })
		hit := owner == dead || before[0].member == dead || before[1].member == dead
		if hit && len(named) != 1 || !hit && !slices.Equal(before, now) {
			t.Fatalf("%s had the standbys %+v, and has %+v", name, before, now)
		}
		for _, standby := range named {
			perTick[standby.since]++
			if standby.since.Sub(failedAt) < settleTime || perTick[standby.since] > 9 {
				t.Fatalf("%d standbys were named %v after the crash", perTick[standby.since], standby.since.Sub(failedAt))
			}
		}
	}
}

func TestTheLastStandbyToFailLeavesNone(t *testing.T) {
	f := newFleet(t, 2)
	f.populate(10, 5)
	f.kill(f.members[0])
	f.run(3 * time.Second)
	if len(f.standbys) > 0 {
		t.Errorf("the standbys are %v", f.standbys)
	}
}

func TestADrainHandsRoomsToTheStandbysThatTheyHad(t *testing.T) {
	f := laidOut(t, 6, 1, 2)
	f.populate(600, 13)
	f.members[0].stopping = true
	f.emptied(f.members[0])
	f.expectMovesToStandbys(restTime)
	f.run(3 * time.Second)
	f.expectStandbys(0)
}

func TestAPlannedMoveElsewhereFirstMakesItsTargetTheStandby(t *testing.T) {
	for _, upgrade := range []bool{false, true} {
		f := newFleet(t, 3)
		f.populate(300, 13)
		fresh := f.add()
		f.members[0].stopping = upgrade
		f.run(10 * time.Second)
		if f.roomsOn(fresh) < 30 {
			t.Fatalf("the new worker has %d rooms", f.roomsOn(fresh))
		}
		f.expectMovesToStandbys(standbyLead)
		f.expectStandbys(1)
	}
}

func TestARoomThatIsBoundForAWorkerThatFailsStaysOrGoesElsewhere(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(30, 13)
	fresh := f.add()
	f.members[0].stopping = true
	f.run(standbyLead / 2)
	f.expectCalm()
	f.kill(fresh)
	f.emptied(f.members[0])
	if len(f.moves) != 10 || f.roomsOn(fresh) > 0 {
		t.Errorf("10 rooms made %d moves", len(f.moves))
	}
	f.expectMovesToStandbys(standbyLead)
}

func TestStandbysOutliveTheirLeader(t *testing.T) {
	f := laidOut(t, 9, 1, 3)
	f.populate(400, 7)
	f.elect()
	f.run(time.Minute)
	// A store that starts again has yet to hear from any worker.
	for i := range f.observers {
		f.observers[i] = health.NewObserver(f.time)
	}
	for _, m := range f.members {
		m.cutOff(true)
	}
	f.elect()
	f.run(dialGrace)
	for _, m := range f.members {
		for _, o := range f.observers {
			o.Opened(f.time, m.hello)
		}
		m.cutOff(false)
		f.run(100 * time.Millisecond)
	}
	f.run(time.Minute)
	if f.standbyChanges != 400 {
		t.Fatalf("400 rooms were given %d standbys", f.standbyChanges)
	}
	f.kill(f.members[0])
	f.elect()
	f.expectWithin(f.emptied(f.members[0]), 0, TickEvery)
	f.expectMovesToStandbys(time.Minute)
}

func TestAWrongSuspicionChangesNoStandby(t *testing.T) {
	f := newWatchedFleet(t, 5, 1)
	for range 20 {
		f.stall(f.members[0], 50*time.Millisecond)
	}
	f.expectCalm()
	if f.standbyChanges != len(f.owners) || len(f.preloads) == 0 {
		t.Fatalf("%d rooms were given %d standbys, and %d were loaded", len(f.owners), f.standbyChanges, len(f.preloads))
	}
	for name, id := range f.preloads {
		if id != f.standbys[name].id() {
			t.Fatalf("worker %d loaded %s, and is not its standby", id, name)
		}
	}
}

func TestAStandbyThatHasFilledUpIsPassedOverAndReplaced(t *testing.T) {
	for _, wait := range []time.Duration{0, 3 * time.Second} {
		f := newFleet(t, 6)
		f.create("all-hands", 1, 100)
		full := f.owners["all-hands"]
		f.populate(50, 10)
		f.resize("all-hands", testCapacity)
		f.run(wait)
		dead, had := f.owners["room-1"], f.roomsOn(full)
		f.kill(dead)
		f.emptied(dead)
		if f.roomsOn(full) > had {
			t.Errorf("after %v, the full worker took %d rooms", wait, f.roomsOn(full)-had)
		}
		if wait > 0 {
			f.expectMovesToStandbys(time.Second)
		}
	}
}

func TestTheLogOfAnEndedMeetingKeepsAStandby(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(1, 5)
	traits := f.rooms["room-0"].Traits
	traits.Participants, traits.Ended = 0, true
	before := f.standbys["room-0"]
	f.Update("room-0", traits)
	f.run(3 * time.Second)
	f.expectStandbys(1)
	if now := f.standbys["room-0"]; now != before {
		t.Errorf("its standby was %+v, and is %+v, which has yet to get a copy", before, now)
	}
	f.Release(f.time, "room-0", false)
	f.tick()
	f.expectStandbys(1)
}

// The meeting page invites exactly this.
func TestEveryCrashOfOneCallGoesToItsStandby(t *testing.T) {
	f := youngFleet(t, 10)
	for range 20 {
		f.restart(f.owners["room-0"], time.Second)
		f.run(3 * time.Second)
	}
	f.expectMovesToStandbys(time.Second)
}

func TestWithNoGatewayACrashGoesToTheStandbyThoughThatHasJustStalled(t *testing.T) {
	f := newWatchedFleet(t, 4, 1)
	f.gateways = 0
	f.run(time.Second)
	f.stop(f.members[1])
	f.run(health.SuspectAfter + TickEvery)
	f.kill(f.members[0])
	f.emptied(f.members[0])
	f.wake(f.members[1])
	f.run(time.Second)
	f.expectMovesToStandbys(time.Second)
}

func TestWithNoGatewayRoomsKeepTheStandbysThatTheirClientsKnow(t *testing.T) {
	f := laidOut(t, 3, 1, 3)
	f.populate(300, 13)
	f.gateways = 0
	f.run(time.Second)
	f.add(func(h *clusterpb.Hello) { h.Host, h.Zone = "host-3", "zone-1" })
	f.run(20 * time.Second)
	f.expectCalm()
	f.add(func(h *clusterpb.Hello) { h.Host, h.Zone = "host-4", "zone-1" })
	f.members[0].stopping = true
	f.emptied(f.members[0])
	f.expectMovesToStandbys(20 * time.Second)
	f.gateways = 2
	f.run(time.Minute)
	f.expectStandbys(0)
}

// No gateway can have linked to it, and clients learn of it from their owner.
func TestWithNoGatewayAWorkerThatHasJustStartedStandsBy(t *testing.T) {
	f := newFleet(t, 2)
	f.populate(1, 5)
	f.run(5 * time.Second)
	f.gateways = 0
	f.kill(f.standbys["room-0"].member)
	f.run(2 * time.Second)
	f.add(func(*clusterpb.Hello) {})
	fresh := f.members[len(f.members)-1]
	fresh.neverLinked = true
	f.run(2 * time.Second)
	if f.standbys["room-0"].member != fresh {
		t.Error("the room has no standby")
	}
}

func TestWithNoGatewayAStandbyOutlastsItsStall(t *testing.T) {
	f := newFleet(t, 4)
	f.populate(1, 5)
	f.run(5 * time.Second)
	f.gateways = 0
	owner, known := f.owners["room-0"], f.standbys["room-0"].member
	known.cutOff(true)
	f.run(1200 * time.Millisecond)
	known.cutOff(false)
	f.run(8 * time.Second)
	f.kill(owner)
	f.emptied(owner)
	if f.owners["room-0"] != known {
		t.Error("the room went to a worker that its clients do not know")
	}
}

func TestANewLeaderImprovesNoStandbyUntilItHearsAGateway(t *testing.T) {
	f := laidOut(t, 3, 1, 3)
	f.populate(3, 5)
	f.run(5 * time.Second)
	f.gateways = 0
	f.add(func(h *clusterpb.Hello) { h.Host, h.Zone = "host-3", "zone-1" })
	f.run(5 * time.Second)
	before := f.standbyChanges
	f.elect()
	f.run(5 * time.Second)
	if f.standbyChanges != before {
		t.Errorf("%d standbys changed", f.standbyChanges-before)
	}
}
