//go:build !race

package seeded

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
)

// standbyLag is the most by which a standby's copy is behind its log.
const standbyLag = 6 * time.Second

// inTheOutage has something happen while the store has no leader, in the disaster that is about to strike.
func (d *desk) inTheOutage(event func()) { d.w.after(500*ms, nil, event) }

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
		d.w.Store.callsRoll = true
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
	knownbug.Expect(t, "the meeting is over")
	atDesk(t, func(d *desk) {
		d.w.Store.callsRoll = true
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

func TestALockOutlastsAnOwnerThatHasNoStandbyAndMissesTheRollCall(t *testing.T) {
	knownbug.Expect(t, "a stranger gets in")
	atDesk(t, func(d *desk) {
		d.w.Store.callsRoll = true
		d.arrive(d.asking("host"))
		d.w.Run(standbyLag)
		restore, late := d.backUpDisks(), d.owner()
		standby := d.w.workerOf(d.w.Store.table.Room(d.room).Standby)
		d.admin(`policy {locked: true}`)
		d.inTheOutage(func() { late.Isolate(4 * time.Second); standby.Kill() })
		restore()
		d.w.Run(5 * time.Second)
		expect(t, "a stranger gets in", d.arrive(d.asking("stranger")).attached != nil, false)
	})
}

// The owner was replaced in the history that is lost, and no worker that knows of that is left.
func TestWebhookIDsRiseUnderAnOwnerWhoseSuccessorWasLostWithTheLog(t *testing.T) {
	knownbug.Expect(t, "later ids are higher")
	atDesk(t, func(d *desk) {
		d.w.Store.callsRoll = true
		d.arrive(d.asking("host"))
		restore, zombie := d.backUpDisks(), d.makeZombie()
		lost := d.claim().GetEpoch()
		d.inTheOutage(func() {
			for _, w := range d.w.Workers {
				if w != zombie {
					w.Kill()
				}
			}
			zombie.shards.isolated = false
		})
		restore()
		// An id begins with its epoch.
		expect(t, "later ids are higher", d.claim().GetEpoch() > lost, true)
	})
}
