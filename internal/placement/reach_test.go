package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

func TestClientsCanFailAWorker(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(300, 10)
	f.members[0].lostClients = 500
	f.run(time.Second)
	f.expectCalm()
	f.members[0].lostClients = 600
	f.emptied(f.members[0])
	f.expectFindings(Unreachable)
	// With no clients left to complain it looks well, and idle. That must not draw rooms back.
	f.members[0].lostClients = 0
	f.run(maxProbation)
	if f.expectFindings(Unreachable, Recovered); f.roomsOn(f.members[0]) > 0 {
		t.Error("it got rooms during its probation")
	}
}

func TestClientsCannotFailTheFleet(t *testing.T) {
	for _, size := range []int{1, 2, 10} {
		f := newFleet(t, size)
		f.populate(size, 10)
		for _, m := range f.members {
			m.lostClients = 10
		}
		f.run(5 * time.Second)
		f.expectCalm()
	}
}

func TestAPersonHasOneVoteOverAllGateways(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(3, 4)
	report := func(gateway int, person uint64) {
		f.Sight(f.time, fmt.Sprint(gateway), &clusterpb.ReachReport{Worker: 1, Clients: 1, ClientsLost: 1, PeopleLost: []uint64{person}, ValidMs: 5000})
	}
	for gateway := range 4 {
		report(gateway, 7)
	}
	f.run(time.Second)
	f.expectCalm()
	report(4, 8)
	f.run(time.Second)
	f.expectCalm()
	report(5, 9)
	f.tick()
	f.expectFindings(Unreachable)
}

func TestARolloutHaltsAtTheFirstUnreachedWorker(t *testing.T) {
	f := newFleet(t, 4)
	f.populate(80, 5)
	old, fresh := f.members[0], f.add()
	old.stopping = true
	f.emptied(old)
	lent := f.roomsOn(fresh)
	fresh.unreached = true
	if f.run(time.Minute); lent == 0 || f.roomsOn(old) != lent {
		t.Fatalf("the stopping worker got %d of %d rooms back, and kept them", f.roomsOn(old), lent)
	}
	f.kill(fresh)
	f.expectWithin(f.emptied(old), 0, time.Second)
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
	f.run(2 * maxProbation)
	if f.expectFindings(Unreachable, Unreachable, Unreachable); f.roomsOn(old) != 20 {
		t.Fatalf("the old worker has %d rooms of 20", f.roomsOn(old))
	}
	// With nobody else left they are better than nothing, since some client may reach them.
	f.kill(old)
	f.expectWithin(f.emptied(old), 0, 2*TickEvery)
}

func TestAnImpairedWorkerIsDrainedUnlessManyAre(t *testing.T) {
	f := newFleet(t, 5)
	f.populate(500, 10)
	for _, m := range f.members[:3] {
		m.impaired = true
	}
	f.run(5 * time.Second)
	f.expectCalm()
	f.members[1].impaired, f.members[2].impaired = false, false
	f.expectWithin(f.emptied(f.members[0]), 0, time.Second)
	f.members[0].impaired = false
	if f.run(maxProbation / 2); f.roomsOn(f.members[0]) > 0 || f.moves[0].Cause != logpb.Claim_CAUSE_DRAINED {
		t.Errorf("it has %d rooms again, and the first move was %+v", f.roomsOn(f.members[0]), f.moves[0])
	}
}
