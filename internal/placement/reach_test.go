package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

func TestAWorkerThatMostClientsCannotReachIsEmptiedAtOnceButNotFailed(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(300, 10)
	f.members[0].lost = inEveryRoom(5)
	f.run(time.Second)
	f.expectCalm()
	f.members[0].lost = inEveryRoom(6)
	f.expectWithin(f.emptied(f.members[0]), 0, TickEvery)
	// With no clients left to complain it looks well, and idle. That must not draw rooms back.
	f.run(health.MostAvoidance)
	f.expectFindings()
	if f.roomsOn(f.members[0]) > 0 || f.moves[0].Cause != logpb.Claim_CAUSE_DRAINED {
		t.Errorf("it has %d rooms again, and the first move was %+v", f.roomsOn(f.members[0]), f.moves[0])
	}
}

func TestClientsThatReachNoWorkerMoveNothing(t *testing.T) {
	for _, size := range []int{1, 2, 10} {
		f := newFleet(t, size)
		f.populate(size, 10)
		for _, m := range f.members {
			m.lost = inEveryRoom(10)
		}
		f.run(5 * time.Second)
		f.expectCalm()
	}
}

func TestAZoneThatClientsCannotReachIsEmptiedWithinASecond(t *testing.T) {
	f := newFleet(t, 0)
	for i := range 12 {
		f.add(func(h *clusterpb.Hello) { h.Zone = fmt.Sprint(i / 4) })
	}
	f.tick()
	f.populate(1800, 13)
	for _, m := range f.members[:4] {
		m.lost = inEveryRoom(13)
	}
	f.expectWithin(f.emptied(f.members[:4]...), 0, time.Second)
}

// They are too many to be sidelined, and each looks well again as soon as its rooms have left.
func TestRoomsDoNotGoFromOneUnreachableWorkerToAnother(t *testing.T) {
	f := newFleet(t, 12)
	f.populate(170, 7)
	for _, m := range f.members[:4] {
		m.lost = inEveryRoom(7)
		f.run(40 * time.Millisecond)
	}
	f.expectWithin(f.emptied(f.members[:4]...), 0, rescueTimeout)
	f.create("new", 1, 0)
	for name, owner := range f.owners {
		if owner.lost != nil {
			t.Errorf("%s is on worker %d", name, owner.id())
		}
	}
}

func TestOnePersonsFirewallMovesNothing(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(3, 1)
	f.members[0].lost = inEveryRoom(1)
	f.run(5 * time.Second)
	f.expectCalm()
}

func TestARoomThatCannotReachItsWorkerMovesAloneAndEverMoreRarely(t *testing.T) {
	f := newFleet(t, 5)
	f.populate(50, 10)
	office := func(room string) int {
		if room == "room-7" {
			return 6
		}
		return 0
	}
	f.owners["room-7"].lost = office
	f.run(rescueTimeout + TickEvery)
	if len(f.moves) != 1 || f.moves[0].Room != "room-7" {
		t.Fatalf("moves: %+v", f.moves)
	}
	for _, m := range f.members {
		m.lost = office
	}
	f.run(2 * time.Minute)
	if len(f.moves) != 4 {
		t.Errorf("%d moves in two minutes", len(f.moves))
	}
}

func TestPeopleWhoHaveVanishedDoNotKeepARoomOnAWorkerThatTheOthersHaveLost(t *testing.T) {
	for absent, moves := range map[uint32]int{2: 0, 6: 1} {
		f := newFleet(t, 5)
		f.absent = absent
		f.populate(50, 10)
		f.run(2 * ReportEvery)
		f.owners["room-7"].lost = func(room string) int { return map[string]int{"room-7": 4}[room] }
		f.run(rescueTimeout + TickEvery)
		if len(f.moves) != moves {
			t.Errorf("4 people of 10 have lost the worker, and %d are absent: %d moves", absent, len(f.moves))
		}
	}
}

func TestARolloutHaltsAtTheFirstUnreachedWorker(t *testing.T) {
	f := newFleet(t, 4)
	f.populate(80, 5)
	old, fresh := f.members[0], f.add()
	old.stopping = true
	f.emptied(old)
	lent := f.roomsOn(fresh)
	fresh.unreached = true
	f.run(time.Minute)
	if lent == 0 || f.roomsOn(old) != lent {
		t.Fatalf("the stopping worker got %d of %d rooms back, and kept them", f.roomsOn(old), lent)
	}
	f.kill(fresh)
	f.expectWithin(f.emptied(old), 0, standbyLead+time.Second/4)
}

func TestARolloutOfUnreachedWorkersGivesItsRoomsBack(t *testing.T) {
	f := newFleet(t, 1)
	f.populate(20, 5)
	old, fresh := f.members[0], []*member{f.add(), f.add(), f.add()}
	old.stopping = true
	f.emptied(old)
	for _, m := range fresh {
		m.unreached = true
	}
	f.expectWithin(f.emptied(fresh...), 0, TickEvery)
	f.run(2 * health.MostAvoidance)
	f.expectFindings(health.Unreachable, health.Unreachable, health.Unreachable)
	if f.roomsOn(old) != 20 {
		t.Fatalf("the old worker has %d rooms of 20", f.roomsOn(old))
	}
	// With nobody else left they are better than nothing, since some client may reach them.
	f.kill(old)
	f.expectWithin(f.emptied(old), 0, 2*TickEvery)
}

func TestGatewaysThatLoseEveryWorkerFailNone(t *testing.T) {
	f := newFleet(t, 5)
	f.populate(30, 5)
	for _, m := range f.members {
		m.unlinked = true
		f.run(100 * time.Millisecond)
	}
	f.run(5 * time.Second)
	f.expectCalm()
}

func TestNoDrainGoesToAWorkerThatGatewaysCannotReach(t *testing.T) {
	for _, saysSo := range []bool{true, false} { // A worker of an older build does not.
		f := newFleet(t, 1)
		f.populate(20, 5)
		closed := []*member{f.add(), f.add(), f.add()}
		for _, m := range closed {
			m.unlinked, m.neverLinked = true, saysSo
		}
		f.run(5 * time.Second)
		f.members[0].stopping = true
		f.run(5 * time.Second)
		// Gateways are slow to find the next leader.
		for _, m := range closed {
			m.unlinked = false
		}
		f.elect()
		f.run(map[bool]time.Duration{true: 5 * time.Second, false: reachReportLifetime / 2}[saysSo])
		f.expectCalm()
	}
}

func TestAGatewayThatReachesNoWorkerStopsNoDrain(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(9, 2)
	f.eachTick = func() {
		for _, m := range f.members {
			f.Health.Sight(f.time, "b", &clusterpb.ReachReport{Worker: m.id(), LinkLost: true})
		}
	}
	f.run(4 * time.Second)
	if f.GatewayStanding("a").Unlinked || !f.GatewayStanding("b").Unlinked || f.WorkerStanding(1).Unlinked {
		t.Error("only that gateway should be told that it is unlinked")
	}
	f.members[0].stopping = true
	f.expectWithin(f.emptied(f.members[0]), 0, time.Second)
}

func TestEverybodyIsToldWhileNoGatewayReachesAWorker(t *testing.T) {
	f := newFleet(t, 3)
	for _, blind := range [][]string{{"b"}, {"a", "b"}, nil} {
		f.eachTick = func() {
			for _, m := range f.members {
				for _, gateway := range blind {
					f.Health.Sight(f.time, gateway, &clusterpb.ReachReport{Worker: m.id(), LinkLost: true})
				}
			}
		}
		f.run(2*reachReportLifetime + time.Second)
		if all := len(blind) == 2; f.GatewayStanding("a").AllBlind != all || f.WorkerStanding(1).AllBlind != all {
			t.Errorf("with %v blind, a gateway is told %+v, and a worker %+v", blind, f.GatewayStanding("a"), f.WorkerStanding(1))
		}
	}
}

func TestANewWorkerDoesNotClearABlindGateway(t *testing.T) {
	f := newFleet(t, 2)
	lost := f.members
	f.eachTick = func() {
		for _, m := range lost {
			f.Health.Sight(f.time, "b", &clusterpb.ReachReport{Worker: m.id(), LinkLost: true})
		}
	}
	f.run(4 * time.Second)
	f.add()
	for i := range 40 {
		f.run(100 * time.Millisecond)
		if i == 5 {
			lost = f.members
		}
		if !f.GatewayStanding("b").Unlinked || f.WorkerStanding(1).Unlinked {
			t.Fatalf("after %d00 ms the gateway is ready, or an old worker is not", i+1)
		}
	}
}

func TestAHaltedDrainTriesTheUnreachedWorkerAgain(t *testing.T) {
	f := newFleet(t, 1)
	f.populate(5, 2)
	old, fresh := f.members[0], f.add()
	old.stopping = true
	f.emptied(old)
	fresh.unreached = true
	f.emptied(fresh)

	f.moves = nil
	f.eachTick = func() {
		if f.roomsOn(fresh) > 1 {
			t.Fatal("a trial took several rooms")
		}
	}
	f.run(2 * time.Minute)
	if len(f.moves) != 4 || f.moves[0].Room == f.moves[2].Room {
		t.Fatalf("want two rooms to go and to come back: %+v", f.moves)
	}
	// The network is mended, which the worker can tell only from a client.
	f.eachTick = func() { fresh.unreached = fresh.unreached && f.roomsOn(fresh) == 0 }
	f.until(func() bool { return !fresh.unreached })
	f.expectWithin(f.emptied(old), 0, 10*time.Second)
}

// Its people cannot have been told of the new owner, so they have no media to lose.
func TestARoomThatWentToAWorkerThatNoGatewayReachesLeavesItWhenItCan(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(9, 3)
	only := f.members[0]
	f.members[1].unlinked, f.members[2].unlinked = true, true
	f.run(3 * time.Second)
	had := f.roomsOn(only)
	for range 2 { // Its probation doubles.
		only.cutOff(true)
		f.emptied(only)
		f.run(5 * time.Second)
		only.cutOff(false)
		f.expectWithin(f.until(func() bool { return f.roomsOn(only) == had }), 0, stuckRetry+2*TickEvery)
	}
	f.run(time.Minute)
	if f.roomsOn(only) != had {
		t.Errorf("it has %d rooms, and the others' calls had media", f.roomsOn(only))
	}
}

// Gateways say nothing of a worker while it is failed, so it may turn out to be no better.
func TestARoomThatNobodyWasToldOfMovesOnUntilAGatewayReachesIt(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(9, 3)
	first, second := f.members[0], f.members[1]
	second.unlinked, f.members[2].unlinked = true, true
	f.run(3 * time.Second)
	first.cutOff(true)
	f.emptied(first)
	f.run(5 * time.Second)
	first.cutOff(false)
	f.until(func() bool { return f.roomsOn(first) == 3 })
	f.run(time.Second)
	first.unlinked = true
	f.run(10 * time.Second)
	second.unlinked = false
	f.expectWithin(f.emptied(first), 0, time.Second)
}

func TestAWorkerThatNoGatewayReachesIsToldSoWhileItIsFailed(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(9, 2)
	lost := f.members[0]
	lost.unlinked = true
	f.run(3 * time.Second)
	for i := range 600 {
		f.run(100 * time.Millisecond)
		if !f.WorkerStanding(lost.id()).Unlinked {
			t.Fatalf("it is ready %d00 ms later", i+1)
		}
	}
	lost.unlinked = false
	f.run(health.MostAvoidance + 5*time.Second)
	if f.WorkerStanding(lost.id()).Unlinked {
		t.Error("it is not ready once the gateways reach it")
	}
}
