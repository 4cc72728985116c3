package placement

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
)

// crashedYoung returns a fleet of three, of which the last two have crashed in their first minute and been restarted.
func crashedYoung(t *testing.T) *fleet {
	f := youngFleet(t, 0)
	f.run(30 * time.Second)
	f.restart(f.members[1], time.Second)
	f.restart(f.members[2], time.Second)
	f.run(time.Second)
	return f
}

func TestNoJoinIsRefusedBesideWorkersThatAreOnlyAvoided(t *testing.T) {
	f := crashedYoung(t)
	f.populate(6, 2)
	f.setCost(0.0825)
	for range 200 {
		if refusing := f.refusing(); len(refusing) > 0 {
			t.Fatalf("%v refuse joins, and one worker has %d rooms of 6", refusing, f.roomsOn(f.members[0]))
		}
	}
}

func TestAnAddedWorkerGetsItsShareOfAFewHeavyRooms(t *testing.T) {
	f := newFleet(t, 1)
	f.populate(12, 2)
	f.settleAt(0.026)
	fresh := f.add()
	fresh.cost = 0.026
	f.run(2 * time.Minute)
	if f.roomsOn(fresh) < 4 || len(f.moves) > 6 {
		t.Errorf("it has %d rooms of 12, after %d moves", f.roomsOn(fresh), len(f.moves))
	}
}

func TestTheFleetsLoadShowsAScaleInAtOnce(t *testing.T) {
	f := newFleet(t, 4)
	f.populate(96, 10)
	f.settleAt(0.001)
	f.members[0].stopping, f.members[1].stopping = true, true
	for range 2 * reserveMemory / time.Second {
		f.run(time.Second)
		if math.Abs(f.Census().Load-0.72) > 0.01 {
			t.Fatalf("it reads %.2f, and will settle at 0.72", f.Census().Load)
		}
	}
}

func TestAnAvoidedWorkerSaysWhyUntilItIsStoppedAndStarted(t *testing.T) {
	f := crashedYoung(t)
	avoided := func(m *member) (why string, left time.Duration) {
		for _, s := range f.Status() {
			if s.GetHello() == m.hello {
				return s.GetAvoided(), milliseconds(s.GetAvoidedMs())
			}
		}
		return "unknown", 0
	}
	restarted := f.members[3]
	if why, left := avoided(restarted); why != "crashed" || left < health.MostAvoidance-5*time.Second || left > health.MostAvoidance {
		t.Errorf("a worker that crashed is avoided as %q, for %v", why, left)
	}
	f.members[0].stutters, restarted.stopping = true, true
	f.tick()
	restarted = f.restart(restarted, time.Second)
	f.tick()
	if why, _ := avoided(restarted); why != "" {
		t.Errorf("after a clean restart it is avoided as %q", why)
	}
	if why, _ := avoided(f.members[0]); why != WhyStutters {
		t.Errorf("a worker that stutters is avoided as %q", why)
	}
}

func TestTheWorkersNeededDoNotDependOnHowManyThereAre(t *testing.T) {
	for _, c := range []struct{ workers, perZone, want int }{{9, 9, 8}, {30, 30, 8}, {9, 3, 10}, {30, 10, 10}} {
		f := laidOut(t, c.workers, 1, c.perZone)
		f.populate(390, 10)
		f.settleAt(0.001)
		for i := 0; i < c.workers; i += c.workers / 3 {
			f.members[i].stopping = true
		}
		f.kill(f.members[0])
		for range 100 {
			f.run(limitEvery)
			if f.Census().Needed != c.want {
				t.Fatalf("%+v: %d are needed", c, f.Census().Needed)
			}
		}
	}
	if needed := newFleet(t, 5).Census().Needed; needed != 2 {
		t.Errorf("an idle fleet needs %d", needed)
	}
}

func TestTheWorkersNeededCountPeopleBeyondTheSeats(t *testing.T) {
	f := newFleet(t, 4)
	f.populate(8, 1)
	for room := range 8 {
		f.resize(fmt.Sprint("room-", room), testCapacity*8/10)
	}
	// They fill 6.4 workers, or 10.7 at the target load, and one more may be lost.
	f.tick()
	if f.Census().Needed != 12 {
		t.Errorf("%d are needed", f.Census().Needed)
	}
}

func TestADrainIsPacedByItsMedia(t *testing.T) {
	for name, c := range map[string]struct {
		cost        float32
		bytesEach   uint64
		least, most time.Duration
	}{
		"no media":         {0, 0, 0, 500 * time.Millisecond},
		"a busy CPU":       {0.001, 10_000, fullDrainTime / 2, fullDrainTime * 2 / 3},
		"3 Gbit/s to send": {0.0001, 625_000, 1900 * time.Millisecond, 2100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 8)
			f.bytesEach = c.bytesEach
			f.populate(8*60, 10)
			f.settleAt(c.cost)
			f.members[0].stopping = true
			f.expectWithin(f.emptied(f.members[0]), c.least, c.most)
		})
	}
}

func TestWorkersThatSendNoReportsAreMeasuredByHeads(t *testing.T) {
	f := newFleet(t, 1)
	f.members[0].lastRelease = true
	f.populate(12, 2)
	f.settleAt(0.026)
	fresh := f.add()
	fresh.cost, fresh.lastRelease = 0.026, true
	f.run(time.Minute)
	if len(f.moves) < 4 || len(f.moves) > 6 || math.Abs(f.Census().Load-0.468) > 0.01 {
		t.Errorf("%d rooms of 12 moved, and the load is %.2f", len(f.moves), f.Census().Load)
	}
}

func TestANewLeaderKnowsTheFleetsLoadAtOnce(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(162, 10)
	f.settleAt(0.001)
	f.kill(f.members[0])
	f.elect()
	for range 50 {
		f.run(limitEvery)
		if math.Abs(f.Census().Load-1.62*3/4) > 0.02 {
			t.Fatalf("it reads %.2f", f.Census().Load)
		}
	}
}
