//go:build !race

package seeded

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// standbyLag is the most by which a standby's copy is behind its log.
const standbyLag = 6 * time.Second

// inTheOutage has something happen while the store has no leader, in the disaster that is about to strike.
func (d *desk) inTheOutage(event func()) { d.w.after(500*ms, nil, event) }

func (d *desk) standby() *Worker { return d.w.workerOf(d.w.Store.table.Room(d.room).Standby) }

func TestAMeetingKeepsItsLockIfItsOwnerIsLostWithTheDisks(t *testing.T) {
	inEachDisaster(t, func(t *testing.T, d *desk, prepare func(*desk) func()) {
		strike := prepare(d)
		d.arrive(d.asking("host"))
		heckler := d.lockOut()
		d.w.Run(standbyLag)
		d.inTheOutage(d.owner().Kill)
		strike()
		d.w.Require(d.claim() != nil, "expectation", "the room is gone")
		d.expectLockedOut(t, heckler)
	})
}

func TestAMeetingKeepsItsLockIfItsOwnerMissesTheRollCall(t *testing.T) {
	inEachDisaster(t, func(t *testing.T, d *desk, prepare func(*desk) func()) {
		d.arrive(d.asking("host"))
		strike := prepare(d)
		heckler, late := d.lockOut(), d.owner()
		d.w.Run(standbyLag)
		d.inTheOutage(func() { late.Isolate(4 * time.Second) })
		strike()
		d.w.Run(5 * time.Second)
		d.expectLockedOut(t, heckler)
	})
}

// The store loses commits, but none of this room's.
func TestAStandbysCopyReplacesNoLogThatHasMore(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("host"))
		d.w.Run(standbyLag)
		d.arrive(d.asking("ada"))
		restore := d.backUpDisks()
		d.w.Run(400 * ms)
		d.inTheOutage(d.owner().Kill)
		restore()
		d.w.Run(5 * time.Second)
		expect(t, "she is in the room", d.state().Identified("ada") != nil, true)
	})
}

func TestAStandbyHasALockAndARemovalAsSoonAsTheyAreAcknowledged(t *testing.T) {
	inEachDisaster(t, func(t *testing.T, d *desk, prepare func(*desk) func()) {
		strike := prepare(d)
		d.arrive(d.asking("host"))
		d.w.Run(standbyLag)
		heckler := d.lockOut()
		d.inTheOutage(d.owner().Kill)
		strike()
		d.expectLockedOut(t, heckler)
	})
}

func TestAStandbyHasAGuestsRemovalAsSoonAsItIsAcknowledged(t *testing.T) {
	inEachDisaster(t, func(t *testing.T, d *desk, prepare func(*desk) func()) {
		strike := prepare(d)
		d.arrive(d.asking("host"))
		d.knock("gus")
		d.w.Run(standbyLag)
		d.admin(`admit {identity: "gus" deny: true}`)
		d.inTheOutage(d.owner().Kill)
		strike()
		expect(t, "he is removed", d.state().Removal("gus") != nil, true)
	})
}

func TestAMeetingsEndOutlastsAnOwnerThatIsLostWithTheDisks(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("host"))
		d.w.Run(standbyLag)
		restore := d.backUpDisks()
		d.admin(`end {}`)
		d.w.Run(time.Second)
		d.inTheOutage(d.owner().Kill)
		restore()
		expect(t, "the meeting is over", d.state().Ended(), true)
	})
}

func TestARemovalOutlastsItsMeetingAndAnOwnerThatIsLostWithTheDisks(t *testing.T) {
	for name, meanwhile := range map[string]func(*desk){
		"nothing else happens": func(*desk) {},
		"the owner is drained": func(d *desk) { d.move((*Worker).Drain) },
		"the owner crashes":    func(d *desk) { d.move((*Worker).Kill) },
		"the standby crashes":  func(d *desk) { d.standby().Kill() },
		"the leader changes":   func(d *desk) { d.w.Store.Depose(time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			inEachDisaster(t, func(t *testing.T, d *desk, prepare func(*desk) func()) {
				d.arrive(d.asking("host"))
				strike := prepare(d)
				d.lockOut()
				d.admin(`end {}`)
				meanwhile(d)
				d.w.Run(2 * time.Minute)
				d.inTheOutage(d.owner().Kill)
				strike()
				d.w.Require(d.claim() != nil, "expectation", "the room is gone")
				expect(t, "the heckler is removed", d.state().HasRemovals(), true)
				expect(t, "the meeting is over", d.state().Ended(), true)
			})
		})
	}
}

func TestALockThatIsSavedBetweenMeetingsOutlastsAnOwnerThatIsLostWithTheDisks(t *testing.T) {
	inEachDisaster(t, func(t *testing.T, d *desk, prepare func(*desk) func()) {
		d.command(&clusterpb.Command{Create: true, Metadata: new("agenda")})
		d.awaitNoLog()
		strike := prepare(d)
		d.wake()
		d.admin(`policy {locked: true}`)
		d.w.Run(time.Second)
		d.inTheOutage(d.owner().Kill)
		strike()
		expect(t, "the lock holds", d.locksOut(), true)
	})
}

// missRollCall has the room's standby die, and its owner lose the store for so long that the room goes on from old disks.
func (d *desk) missRollCall(outFor time.Duration, strike func()) {
	late, standby := d.owner(), d.standby()
	d.inTheOutage(func() { late.Isolate(outFor); standby.Kill() })
	strike()
	d.w.Run(5 * time.Second)
}

func TestALockOutlastsAnOwnerThatHasNoStandbyAndMissesTheRollCall(t *testing.T) {
	for _, disaster := range []string{"a restore", "a declared restore"} {
		t.Run(disaster, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.arrive(d.asking("host"))
				d.w.Run(standbyLag)
				strike := disasters[disaster](d)
				heckler := d.lockOut()
				d.missRollCall(4*time.Second, strike)
				d.expectLockedOut(t, heckler)
			})
		})
	}
}

func TestALateOwnerUndoesNothingThatWasDecidedSince(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("host"))
		d.about("heckler", `leave {}`)
		d.w.Run(standbyLag)
		restore := d.backUpDisks()
		d.lockOut()
		d.missRollCall(20*time.Second, restore)
		d.admin(`policy {locked: false}`)
		d.admin(`readmit {identity: "heckler"}`)
		d.w.Run(25 * time.Second)
		expect(t, "the meeting is locked", d.state().Policy().GetLocked(), false)
		expect(t, "somebody is removed", d.state().HasRemovals(), false)
	})
}

func TestALateOwnersLockOutlastsAnotherChangeOfPolicy(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("host"))
		d.w.Run(standbyLag)
		restore := d.backUpDisks()
		d.admin(`policy {locked: true}`)
		d.missRollCall(20*time.Second, restore)
		d.admin(`policy {max_participants: 50, waiting_room: false}`)
		d.w.Run(25 * time.Second)
		expect(t, "the meeting is locked", d.state().Policy().GetLocked(), true)
		expect(t, "its cap", d.state().Policy().GetMaxParticipants(), 50)
	})
}

func TestALateOwnersLockOutlastsAChangeOfPolicyThatIsPending(t *testing.T) {
	atDesk(t, func(d *desk) {
		admission := d.admission("host")
		admission.Grants.Moderate = true
		host := d.join(admission)
		d.w.Run(standbyLag)
		restore := d.backUpDisks()
		d.admin(`policy {locked: true}`)
		d.w.after(10*ms, nil, func() { host.submit(changeOf(`policy {max_participants: 50}`)) })
		d.missRollCall(4*time.Second, restore)
		expect(t, "the meeting is locked", d.state().Policy().GetLocked(), true)
	})
}

func TestALateOwnerPassesOnNothingThatHadYetToCommit(t *testing.T) {
	atDesk(t, func(d *desk) {
		admission := d.admission("host")
		admission.Grants.Moderate = true
		host := d.join(admission)
		d.w.Run(standbyLag)
		restore := d.backUpDisks()
		d.w.after(10*ms, nil, func() { host.submit(changeOf(`policy {locked: true}`)) })
		d.missRollCall(4*time.Second, restore)
		expect(t, "the meeting is locked", d.state().Policy().GetLocked(), false)
	})
}

// Nothing that runs knows of the lock, until its owner is back.
func TestNoStrangerGetsInBeforeALateOwnerIsHeard(t *testing.T) {
	knownbug.Expect(t, "a stranger gets in")
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("host"))
		d.w.Run(standbyLag)
		restore := d.backUpDisks()
		d.admin(`policy {locked: true}`)
		d.missRollCall(time.Minute, restore)
		expect(t, "a stranger gets in", d.arrive(d.asking("stranger")).attached != nil, false)
	})
}

func TestWebhookIDsRiseUnderAnOwnerWhoseSuccessorWasLostWithTheLog(t *testing.T) {
	atDesk(t, func(d *desk) { d.loseASuccessorAndItsWebhooks(t) })
}

// The owner was replaced in the history that is lost, and no worker that knows of that is left.
func (d *desk) loseASuccessorAndItsWebhooks(t *testing.T) {
	app := d.listen(t)
	d.arrive(d.asking("host"))
	kept := d.claim().GetEpoch()
	restore, zombie := d.backUpDisks(), d.makeZombie()
	d.arrive(d.asking("ada"))
	lost := app.idOfJoin("ada", 1)
	d.inTheOutage(func() {
		for _, w := range d.w.Workers {
			if w != zombie {
				w.Kill()
			}
		}
		zombie.shards.isolated = false
	})
	restore()
	d.arrive(d.asking("bo"))
	d.w.Require(d.claim().GetEpoch() == kept, "schedule", "the room has been claimed again")
	expect(t, "later ids are higher", app.idOfJoin("bo", 1) > lost, true)
}

// A drain keeps the room's generation, and a crash does not.
func TestLiftedWebhookIDsAreTheSameFromEveryOwnerAndGoOnRising(t *testing.T) {
	atDesk(t, func(d *desk) {
		app := d.listen(t)
		d.arrive(d.asking("host"))
		d.backUpDisks()()
		d.arrive(d.asking("ada"))
		d.move((*Worker).Drain)
		app.mu.Lock() // So the owner has no time to log that the app has had this join.
		d.arrive(d.asking("bo"))
		app.mu.Unlock()
		first := app.idOfJoin("bo", 1)
		d.move((*Worker).Kill)
		d.arrive(d.asking("cy"))
		expect(t, "the id of the repeat", app.idOfJoin("bo", 2), first)
		ids := []string{app.idOfJoin("host", 1), app.idOfJoin("ada", 1), first, app.idOfJoin("cy", 1)}
		expect(t, "the ids rise", slices.IsSorted(ids), true)
	})
}
