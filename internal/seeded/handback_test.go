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
		heckler := d.lockOut()
		restore := d.backUpDisks()
		d.w.Run(400 * ms)
		d.inTheOutage(d.owner().Kill)
		restore()
		d.w.Run(5 * time.Second)
		d.expectLockedOut(t, heckler)
	})
}

func TestALockThatItsStandbyLacksOutlastsAnOwnerThatMissesTheRollCall(t *testing.T) {
	knownbug.Expect(t, "a stranger gets in")
	atDesk(t, func(d *desk) {
		d.w.Store.callsRoll = true
		d.arrive(d.asking("host"))
		d.w.Run(standbyLag)
		restore, late := d.backUpDisks(), d.owner()
		d.admin(`policy {locked: true}`)
		d.inTheOutage(func() { late.Isolate(4 * time.Second) })
		restore()
		d.w.Run(5 * time.Second)
		expect(t, "a stranger gets in", d.arrive(d.asking("stranger")).attached != nil, false)
	})
}
