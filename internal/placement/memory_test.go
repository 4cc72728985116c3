package placement

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// elect starts a new term, on a table that has each room's claims so far.
func (f *fleet) elect() { f.electAfter(0) }

// electAfter does so after an outage.
func (f *fleet) electAfter(outage time.Duration) {
	table := roomlog.NewTable()
	batch := roomlog.NewPendingBatch(table)
	commit := func(at time.Time, write func()) {
		batch.Begin(at.UnixMicro())
		write()
		if err := table.Apply(batch.Batch()); err != nil {
			f.Fatal(err)
		}
	}
	commit(time.Unix(1, 0), func() {
		for name, owner := range f.firstOwners {
			batch.Claim(name, owner, logpb.Claim_CAUSE_CREATED)
		}
	})
	for _, move := range f.moves {
		commit(move.at, func() {
			batch.PutClaim(move.Room, &logpb.Claim{Owner: move.To, Cause: move.Cause, Crashes: move.Crashes, Why: move.Why})
		})
	}
	commit(f.time, func() {
		batch.Header.Upgrade()
		batch.Header.Draining, batch.Header.Reserve = f.Drained(), f.Reserve(batch.Header.Time)
		for name, standbys := range f.stored {
			batch.SetStandbys(name, standbys)
		}
	})
	f.Placer = New(f.time, table, outage)
	for name, size := range f.sizes {
		f.resize(name, size)
	}
}

func TestQuarantineOutlivesItsLeader(t *testing.T) {
	f := newFleet(t, 4)
	f.populate(40, 5)
	deaths := 0
	for began := f.time; f.time.Sub(began) < time.Minute; f.run(100 * time.Millisecond) {
		if owner := f.owners["room-7"]; !owner.dead {
			deaths++
			f.elect()
			f.kill(owner)
			f.add()
		}
	}
	if !f.Quarantined("room-7") || deaths > 12 {
		t.Errorf("with a new leader before each, it crashed %d workers in a minute", deaths)
	}
}

func TestProbationOutlivesItsLeader(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(300, 10)
	sick := f.members[0]
	sick.lost = inEveryRoom(6)
	f.emptied(sick)
	sick.lost = nil
	f.elect()
	f.run(health.MostAvoidance / 2)
	if f.roomsOn(sick) > 0 {
		t.Errorf("it got %d rooms during its probation", f.roomsOn(sick))
	}
	f.until(func() bool { return f.roomsOn(sick) > 0 })
}

func TestANewLeaderDoesNotRepeatAVerdict(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(30, 5)
	f.kill(f.members[0])
	f.run(time.Second)
	f.elect()
	f.run(time.Second)
	f.expectFindings(health.Closed)
	if f.Census().Failed != 1 {
		t.Errorf("the census is %+v", f.Census())
	}
}

func TestACordonHoldsForEveryWorkerOfItsName(t *testing.T) {
	f := newFleet(t, 1)
	f.Cordon("bad", true)
	bad := f.add(func(h *clusterpb.Hello) { h.Worker.Name = "bad" })
	f.tick()
	f.populate(10, 5)
	if f.roomsOn(bad) > 0 {
		t.Fatalf("it got %d rooms", f.roomsOn(bad))
	}
	f.Cordon("bad", false)
	f.populate(1, 5)
	if f.roomsOn(bad) != 1 || len(f.Drained()) > 0 {
		t.Errorf("afterwards it has %d rooms, and %v are drained", f.roomsOn(bad), f.Drained())
	}
}

func TestADrainOutlastsALongSilence(t *testing.T) {
	f := newFleet(t, 3)
	away := f.drainedAndAway(func(*member) {
		f.elect()
		f.run(time.Minute)
	})
	f.populate(9, 5)
	if f.roomsOn(away) > 0 || !f.Status()[0].GetDraining() {
		t.Errorf("it has %d rooms, and its status is %v", f.roomsOn(away), f.Status()[0])
	}
}

// drainedAndAway drains the first worker, and has it silent for a minute and then while something happens.
func (f *fleet) drainedAndAway(meanwhile func(*member)) (away *member) {
	away = f.members[0]
	away.hello.Worker.Name = "away"
	f.populate(9, 5)
	f.Drain(away.id(), true)
	f.emptied(away)
	f.kill(away)
	f.run(time.Minute)
	meanwhile(away)
	away.dead, away.unlinked = false, false
	for _, w := range f.observers {
		w.Opened(f.time, away.hello)
	}
	f.run(time.Second)
	return away
}

func (f *fleet) undoByName(m *member) {
	if !f.Cordon(m.hello.GetWorker().GetName(), false) {
		f.Error("the undo found nothing")
	}
}

func TestAnUndoByNameReachesAWorkerThatIsAway(t *testing.T) {
	f := newFleet(t, 3)
	f.drainedAndAway(f.undoByName)
	if f.Status()[0].GetDraining() {
		t.Error("it came back drained")
	}
}

func TestAnUndoByNameReachesAWorkerThatIsAwayUnderANewLeader(t *testing.T) {
	f := newFleet(t, 3)
	f.drainedAndAway(func(away *member) {
		f.elect()
		f.undoByName(away)
	})
	if f.Status()[0].GetDraining() {
		t.Error("it came back drained")
	}
}

func TestADrainIsForgottenOnceItsWorkerHasStopped(t *testing.T) {
	f := newFleet(t, 2)
	f.Drain(1, true)
	f.members[0].stopping = true
	f.run(time.Second)
	f.kill(f.members[0])
	f.run(time.Minute)
	if len(f.Drained()) > 0 {
		t.Errorf("every batch still lists %v", f.Drained())
	}
}

func TestAShardHeedsADrainThatOnlyOthersRemember(t *testing.T) {
	f := newFleet(t, 2)
	f.members[0].drainedIn, f.members[1].drainedIn = []uint32{1}, []uint32{0} // The second has yet to hear of an undo.
	f.tick()
	f.populate(10, 5)
	if f.roomsOn(f.members[0]) > 0 {
		t.Errorf("it has %d rooms", f.roomsOn(f.members[0]))
	}
}
