//go:build !race

package seeded

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// disasters each take what they need of the store's disks, and return what then loses all later changes.
var disasters = map[string]func(*desk) (strike func()){
	"a restore": (*desk).backUpDisks,
	"a declared restore": func(d *desk) func() {
		batches := slices.Clone(d.w.Store.batches)
		return func() { d.beginEraOn(batches) }
	},
	"the loss of every disk": func(d *desk) func() { return func() { d.beginEraOn(nil) } },
}

func (d *desk) beginEraOn(batches []simBatch) {
	s := d.w.Store
	s.betweenLeaders(func() { s.restore = func() { s.batches, s.lineage = slices.Clone(batches), s.lineage+1 } })
}

// inEachDisaster runs a script for each, in a store that calls the roll.
func inEachDisaster(t *testing.T, script func(t *testing.T, d *desk, prepare func(*desk) func())) {
	for name, prepare := range disasters {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				script(t, d, prepare)
			})
		})
	}
}

// lockOut removes a heckler and locks the meeting. It returns her next join, with her old token.
func (d *desk) lockOut() *clusterpb.Attach {
	again := d.asking("heckler")
	d.arrive(d.asking("heckler"))
	d.about("heckler", `leave {}`)
	d.admin(`policy {locked: true}`)
	return again
}

// makeZombie cuts the room's owner off from every server, and waits until it has been replaced.
func (d *desk) makeZombie() *Worker {
	zombie := d.owner()
	zombie.hideFromWorkers(func() bool { return true })
	d.move(func(w *Worker) { w.Isolate(time.Hour) })
	d.w.Require(len(zombie.Owners(d.room)) == 1, "schedule", "the zombie has stopped")
	return zombie
}

func (d *desk) expectLockedOut(t *testing.T, heckler *clusterpb.Attach) {
	t.Helper()
	expect(t, "a stranger gets in", d.arrive(d.asking("stranger")).attached != nil, false)
	d.admin(`policy {locked: false}`)
	heckler.Admission.AskedUs = d.w.clock().UnixMicro()
	expect(t, "the heckler gets in", d.arrive(heckler).attached != nil, false)
}

func TestARunningMeetingKeepsItsLockWhateverHappensToTheDisks(t *testing.T) {
	inEachDisaster(t, func(t *testing.T, d *desk, prepare func(*desk) func()) {
		d.arrive(d.asking("host"))
		strike := prepare(d)
		ada := d.arrive(d.asking("ada"))
		heckler, resume := d.lockOut(), ada.ticketed()
		strike()
		d.w.Require(d.claim().GetEpoch() > resume.Served, "P3", "epoch %x follows %x", d.claim().GetEpoch(), resume.Served)
		back := d.arrive(resume).attached != nil || d.arrive(ada.again("ada")).attached != nil
		expect(t, "she is in the locked meeting", back, true)
		d.expectLockedOut(t, heckler)
	})
}

// The owner that was replaced has heard of lost commits too, and reaches the store first.
func TestTheLatestOwnerHandsARoomBack(t *testing.T) {
	inEachDisaster(t, func(t *testing.T, d *desk, prepare func(*desk) func()) {
		strike := prepare(d)
		d.arrive(d.asking("host"))
		zombie := d.makeZombie()
		d.arrive(d.asking("host"))
		heckler, owner := d.lockOut(), d.owner()
		zombie.shards.isolated, owner.shards.isolated = false, true
		d.w.after(2*time.Second, nil, func() { owner.shards.isolated = false; owner.shards.dial() })
		strike()
		d.expectLockedOut(t, heckler)
	})
}

func TestARoomThatIsYoungerThanTheLastHeartbeatIsHandedBack(t *testing.T) {
	atDesk(t, func(d *desk) {
		s := d.w.Store
		d.w.Run(time.Second)
		s.nextLeaderHeartbeat = d.w.Now + time.Hour
		d.w.Run(20 * ms)
		restore := d.backUpDisks()
		d.command(&clusterpb.Command{Create: true, Change: changeOf(`policy {locked: true}`)})
		restore()
		expect(t, "the room is back", d.claim() != nil, true)
		expect(t, "a stranger gets in", d.arrive(d.asking("stranger")).attached != nil, false)
	})
}

func TestALeaderThatFallsInTheRollCallLeavesItToTheNext(t *testing.T) {
	inEachDisaster(t, func(t *testing.T, d *desk, prepare func(*desk) func()) {
		strike := prepare(d)
		d.arrive(d.asking("host"))
		heckler := d.lockOut()
		d.w.after(2*time.Second, nil, func() { d.w.Store.Depose(100 * ms) })
		strike()
		d.expectLockedOut(t, heckler)
	})
}

func TestAnOwnerThatSleptThroughItsRoomsEndBringsNothingBack(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("host"))
		zombie := d.makeZombie()
		d.endAndForget()
		d.w.Run(time.Second)
		for _, other := range d.w.Workers { // The zombie is the first to reach the next leader.
			other.Isolate(1100 * ms)
		}
		zombie.shards.isolated = false
		d.backUpDisks()()
		expect(t, "the room is back", d.claim() != nil, false)
	})
}

func TestAnOwnerThatMissesTheRollCallReplacesNothing(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("host"))
		restore, late := d.backUpDisks(), d.owner()
		d.arrive(d.asking("ada"))
		late.shards.isolated = true
		late.Pause(20 * time.Second)
		restore()
		d.w.Until(func() bool { return d.owner() != late })
		d.w.Run(time.Second)
		heckler := d.lockOut()
		d.w.Store.betweenLeaders(func() {})
		expect(t, "a roll call is owed", d.w.Store.table.Header().RollCallOwed, false)
		d.expectLockedOut(t, heckler)
	})
}

func TestARoomThatIsHandedBackKeepsItsSavedSettingsAndUsesNoKeyAgain(t *testing.T) {
	atDesk(t, func(d *desk) {
		restore := d.backUpDisks()
		d.command(&clusterpb.Command{Create: true, Change: changeOf(`policy {max_participants: 7}`)})
		d.arrive(d.asking("ada"))
		saved := func() roomlog.SavedRoom { room, _ := d.w.Store.table.Saved(d.room); return room }
		before := saved()
		restore()
		expect(t, "it was saved", len(before.Settings) > 0, true)
		expect(t, "its settings", string(saved().Settings), string(before.Settings))
		expect(t, "the breaks that drop its keys", len(d.state().Snapshot().GetBreaks()), 1)
	})
}

// The branch that was lost had more commits than the log has made since.
func TestAnOwnerThatMissedOneRollCallReplacesNothingAtTheNext(t *testing.T) {
	inEachDisaster(t, func(t *testing.T, d *desk, prepare func(*desk) func()) {
		strike := prepare(d)
		d.arrive(d.asking("host"))
		late := d.makeZombie()
		late.shards.testimony.Served().Progress += uint64(time.Hour.Microseconds())
		d.owner().Kill()
		strike()
		d.command(&clusterpb.Command{Create: true, Change: changeOf(`policy {locked: true}`)})
		d.endAndForget()
		d.w.Run(time.Second)
		late.shards.isolated = false
		d.backUpDisks()()
		expect(t, "a stranger gets in", d.arrive(d.asking("stranger")).attached != nil, false)
	})
}

// Somebody whom only an old disk has may have left since, and must not be billed again.
func TestANewEraEndsTheSessionsOfARoomThatWasHandedBackWithTheirSummaries(t *testing.T) {
	for name, handedBack := range map[string]bool{"handed back": true, "from an old disk": false} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.w.Store.skipsRoll = !handedBack
				d.arrive(d.asking("ada"))
				strike := disasters["a declared restore"](d)
				d.arrive(d.asking("bob"))
				d.about("ada", `leave {}`)
				strike()
				expect(t, "the summaries", d.billed(), map[bool]string{true: "ada bob"}[handedBack])
			})
		})
	}
}

func TestANewEraOnAWholeLogEndsTheSessionsWithTheirSummaries(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("ada"))
		s := d.w.Store
		s.betweenLeaders(func() { s.restore = func() { s.lineage++ } })
		expect(t, "the summaries", d.billed(), "ada")
	})
}

// Nothing is logged of somebody without media, so all that was measured of her must go back with the room.
func TestAHandBackKeepsWhatWasNotLogged(t *testing.T) {
	atDesk(t, func(d *desk) {
		restore := disasters["a restore"](d)
		id := d.arrive(d.asking("ada")).attached.GetParticipant()
		d.w.Run(10 * time.Second)
		restore()
		measured := orPanic(replica.Load(d.log())).Member(id).GetTally().GetMeasuredMs()
		expect(t, "over 10 s were measured", measured > 10_000, true)
		expect(t, "when the last owner ran", d.claim().LastRanUs, d.claim().TimeUs)
	})
}

func TestTheSummariesOfAHandBackThatBeganNoEraAreNotBilledLater(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("bob"))
		restore := disasters["a restore"](d)
		d.arrive(d.asking("ada"))
		restore()
		d.w.Store.skipsRoll = true
		d.about("ada", `leave {}`)
		disasters["a declared restore"](d)()
		expect(t, "the summaries", d.billed(), "ada bob") // His is from the readings. The hand-back's would have her again.
	})
}

// She has joined so lately that the standby's copy lacks her.
func TestSessionsAreBilledIfEveryDiskIsLostWithTheirOwner(t *testing.T) {
	knownbug.Expect(t, "the summaries")
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("ada"))
		d.w.Store.betweenLeaders(func() {
			d.owner().Kill()
			d.w.Store.restore = func() { d.w.Store.batches, d.w.Store.lineage = nil, d.w.Store.lineage+1 }
		})
		d.w.Run(5 * time.Second)
		d.arrive(d.asking("bob"))
		expect(t, "the summaries", d.billed(), "ada")
	})
}

// billed lists the identities of all summaries in the room's log.
func (d *desk) billed() string {
	var identities []string
	log := d.log()
	for i, record := range log.Records {
		for _, s := range orPanic(room.EntryOf(log.First+uint64(i), record)).GetSummaries() {
			identities = append(identities, s.Identity)
		}
	}
	return strings.Join(identities, " ")
}
