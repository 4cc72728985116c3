package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Bug 4151. Only a gateway can tell clients of an owner that was not their standby.
func TestARoomHasAStandbySoonAfterATakeover(t *testing.T) {
	const soon = 800 * time.Millisecond
	f := newFleet(t, 6)
	f.populate(30, 3)
	f.kill(f.members[0])
	f.emptied(f.members[0])
	f.run(soon)
	if len(f.moves) == 0 {
		t.Fatal("no room was taken over")
	}
	exposed := 0
	for _, move := range f.moves {
		if standby := f.standbys[move.Room].member; standby == nil || standby == f.owners[move.Room] {
			exposed++
		}
	}
	if exposed > 0 {
		t.Errorf("%d of %d rooms have no standby %v after their takeover", exposed, len(f.moves), soon)
	}
}

// pairedOutside reports that a room has had a live standby for long enough, which is not in a zone.
func (f *fleet) pairedOutside(room, zone string) bool {
	return slices.ContainsFunc([]standby{f.standbys[room], f.seconds[room]}, func(s standby) bool {
		return s.member != nil && !s.dead && s.hello.Zone != zone && f.time.Sub(s.since) >= standbyLead
	})
}

// Bug 3202. A young worker draws the rooms of an upgrade, and those of a plain balance, whatever its zone.
func TestClientsHaveAPairOutsideTheirOwnersZoneThroughoutAMove(t *testing.T) {
	for name, c := range map[string]struct {
		zone   string
		drains bool
	}{
		"a plain drain": {"", true}, "an upgrade within a zone": {"zone-0", true}, "an upgrade to another zone": {"zone-1", true}, "balance": {"zone-0", false},
	} {
		t.Run(name, func(t *testing.T) {
			f := laidOut(t, 6, 1, 2)
			f.populate(600, 13)
			if c.zone != "" {
				f.add(func(h *clusterpb.Hello) { h.Host, h.Zone = "young", c.zone })
			}
			f.members[0].stopping = c.drains
			for range 10 * time.Second / TickEvery {
				f.tick()
				for name, owner := range f.owners {
					if !f.pairedOutside(name, owner.hello.Zone) {
						t.Fatalf("%s is on %v, and has the standbys %v and %v", name, owner.hello, f.standbys[name].hello, f.seconds[name].hello)
					}
				}
			}
			if len(f.moves) < 30 {
				t.Errorf("only %d rooms moved", len(f.moves))
			}
		})
	}
}

// Bugs 3202 and 4150.
func TestAZoneThatIsLostAtAnyMomentOfADrainSendsEveryRoomToAWorkerWithPairs(t *testing.T) {
	for wait := time.Duration(0); wait < 2*time.Second; wait += 170 * time.Millisecond {
		for i := range 6 {
			lost, withLeader := fmt.Sprint("zone-", i/2), i%2 == 1
			f := laidOut(t, 6, 1, 2)
			f.populate(120, 10)
			f.add(func(h *clusterpb.Hello) { h.Host, h.Zone = "young", "zone-0" })
			f.run(2 * warmUp)
			f.members[0].stopping = true
			f.run(wait)
			firsts, seconds := maps.Clone(f.standbys), maps.Clone(f.seconds)
			dead := slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return m.hello.Zone != lost })
			for _, m := range dead {
				f.kill(m)
			}
			if withLeader {
				f.elect()
			}
			before := len(f.moves)
			f.emptied(dead...)
			for _, move := range f.moves[before:] {
				paired := func(s standby) bool { return s.id() == move.To.GetId() && move.at.Sub(s.since) >= standbyLead }
				if move.Why == WhyFailed && !paired(firsts[move.Room]) && !paired(seconds[move.Room]) {
					t.Fatalf("%s was lost %v into the drain, and %s went to %v", lost, wait, move.Room, move.To)
				}
			}
		}
	}
}

func TestATakeoverAvoidsAStandbyThatClientsHaveOnlyJustBeenToldOf(t *testing.T) {
	for _, withLeader := range []bool{false, true} {
		f := newFleet(t, 4)
		f.populate(1, 10)
		owner, known, young := f.owners["room-0"], f.standbys["room-0"].member, f.add()
		f.run(2 * warmUp)
		owner.stopping = true
		f.until(func() bool { return f.standbys["room-0"].member == young })
		f.kill(owner)
		if withLeader {
			f.elect()
		}
		f.emptied(owner)
		if f.owners["room-0"] != known {
			t.Errorf("the room went to worker %d, and its clients have pairs with %d", f.owners["room-0"].id(), known.id())
		}
	}
}

func TestSecondStandbysReturnToAThirdZone(t *testing.T) {
	f := laidOut(t, 4, 1, 2)
	f.populate(60, 5)
	f.add(func(h *clusterpb.Hello) { h.Host, h.Zone = "late", "zone-2" })
	f.run(5 * time.Second)
	changes := f.standbyChanges
	for name, owner := range f.owners {
		if zones := map[string]bool{owner.hello.Zone: true, f.standbys[name].hello.Zone: true, f.seconds[name].hello.Zone: true}; len(zones) != 3 {
			t.Fatalf("%s and its standbys are in %v", name, zones)
		}
	}
	f.run(time.Minute)
	if f.standbyChanges != changes {
		t.Errorf("%d more standbys were named", f.standbyChanges-changes)
	}
}

// Bug 4602. The standbys were named while the first zone was away, so those of the second are all in the third.
func TestAZoneThatIsLostJustAfterAnothersReturnGoesToItsStandbys(t *testing.T) {
	f := laidOut(t, 9, 1, 3)
	f.populate(1000, 13)
	f.settleAt(0.1 / testCapacity)
	cutOff := func(away bool) {
		for _, m := range f.members[:3] {
			m.cutOff(away)
			m.unlinked = away
		}
	}
	cutOff(true)
	f.run(15 * time.Second)
	cutOff(false)
	f.run(time.Second)
	firsts, seconds, before := maps.Clone(f.standbys), maps.Clone(f.seconds), len(f.moves)
	for _, m := range f.members[3:6] {
		f.kill(m)
	}
	f.emptied(f.members[3:6]...)
	for _, move := range f.moves[before:] {
		if to := f.members[move.To.GetId()-1]; to != firsts[move.Room].member && to != seconds[move.Room].member {
			t.Fatalf("%s went to worker %d, with which nobody has a pair", move.Room, to.id())
		}
	}
	f.run(time.Minute)
	for m, people := range f.people() {
		if people > testCapacity {
			t.Errorf("worker %d still has %d people", m.id(), people)
		}
	}
}

func TestTwoChangesInQuickSuccessionKeepTheStandbyThatClientsKnow(t *testing.T) {
	f := newFleet(t, 5)
	f.populate(1, 10)
	r := f.rooms["room-0"]
	known := r.standby
	strangers := slices.DeleteFunc(slices.Clone(f.workers), func(w *worker) bool { return w == r.owner || w == r.standby || w == r.second })
	for _, w := range strangers {
		f.setStandby(r, w)
		if r.second != known {
			t.Fatalf("the second standby is worker %d, and clients know %d", r.second.ID, known.ID)
		}
	}
}

func TestStandbysThatDrainTogetherAreReplacedOneAtATime(t *testing.T) {
	f := newFleet(t, 5)
	f.populate(1, 10)
	first, second := f.standbys["room-0"].member, f.seconds["room-0"].member
	first.stopping, second.stopping = true, true
	f.until(func() bool { return !f.seconds["room-0"].stopping })
	if named := f.standbys["room-0"]; named.stopping || f.time.Sub(named.since) < standbyLead {
		t.Errorf("the second was replaced %v after the first", f.time.Sub(named.since))
	}
}

// People behind that gateway who read no routes in their media know only the second, and need it if the first is lost with the owner.
func TestTheSecondStandbyIsKeptWhileASilentGatewaysPeopleKnowNoOther(t *testing.T) {
	f := newFleet(t, 5)
	f.populate(1, 10)
	first, second := f.standbys["room-0"].member, f.seconds["room-0"].member
	f.GatewaySilentSince(f.time)
	first.stopping, second.stopping = true, true
	f.run(3 * standbyLead)
	if kept := f.seconds["room-0"].member; kept != first && kept != second {
		t.Error("both standbys were replaced")
	}
	f.GatewaySilentSince(time.Time{})
	f.until(func() bool { return !f.seconds["room-0"].stopping })
}

// A crash can give a room to a worker that an operator has just been told is empty. It passes the room on, but may be about to be switched off.
func TestADrainedWorkerStandsByForNoRoomASecondAfterItIsEmpty(t *testing.T) {
	f := laidOut(t, 12, 1, 4)
	f.populate(2400, 10)
	drained := f.members[0]
	f.Drain(drained.id(), true)
	f.emptied(drained)
	f.run(time.Second)
	for name := range f.owners {
		if f.standbys[name].member == drained || f.seconds[name].member == drained {
			t.Fatalf("it still stands by for %s", name)
		}
	}
}

// Bug 4610. Workers and clients of the last release keep no pair to a second standby, and learn of a new first in their media.
func TestATakeoverGoesToANewFirstStandbyThoughAGatewayIsSilent(t *testing.T) {
	f := laidOut(t, 6, 1, 2)
	f.populate(60, 10)
	firsts, seconds := maps.Clone(f.standbys), maps.Clone(f.seconds)
	f.GatewaySilentSince(f.time)
	f.kill(f.members[0])
	f.run(4 * time.Second)
	owner, newFirsts := f.members[2], map[string]*member{}
	for name, first := range f.standbys {
		if f.owners[name] == owner && first.member != firsts[name].member && first.member != seconds[name].member {
			newFirsts[name] = first.member
		}
	}
	if len(newFirsts) == 0 {
		t.Fatal("no room has a first standby that is new to its clients")
	}
	f.kill(owner)
	f.emptied(owner)
	for name, first := range newFirsts {
		if f.owners[name] != first {
			t.Errorf("%s went to worker %d, and released clients have a pair only with %d", name, f.owners[name].id(), first.id())
		}
	}
}
