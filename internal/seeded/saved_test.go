//go:build !race

package seeded

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// makeLocked is the admin API's call that makes the room.
func (d *desk) makeLocked() {
	outcome := d.command(&clusterpb.Command{Create: true, Change: changeOf(`policy {locked: true}`), Metadata: new("agenda")})
	d.w.Require(outcome.GetRejected() == nil, "schedule", "the room is not made: %v", outcome)
}

func (d *desk) host() *deskSession {
	admission := d.admission("host")
	admission.Grants.Moderate = true
	return d.join(admission)
}

// awaitNoLog waits until no worker has the room.
func (d *desk) awaitNoLog() {
	for end := d.w.Now + 3*time.Minute; d.claim() != nil && d.w.Now < end; {
		d.w.Run(time.Second)
	}
	d.w.Require(d.claim() == nil, "schedule", "the log is still there")
}

// wake asks for a log as a gateway does that has a change to the saved settings.
func (d *desk) wake() {
	d.w.Gateways[0].shards.Send(0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: &clusterpb.Locate{Room: d.room, Wake: true}}})
	d.w.Until(func() bool { return d.claim() != nil })
}

func (d *desk) locksOut() bool {
	return d.join(d.admission("stranger")).closed.GetCode() == signalpb.Error_CODE_FORBIDDEN
}

func (d *desk) meetingRuns() bool {
	stored := d.w.Store.table.Room(d.room)
	return stored != nil && !stored.Ended
}

func TestSavedSettingsOutlastEveryFault(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.makeLocked()
		d.awaitNoLog()
		d.w.Run(10 * time.Second) // The batches that first had the settings are trimmed.
		d.w.Store.Depose(time.Second)
		d.w.Run(2 * time.Second)
		expect(t, "the lock holds under a leader that has loaded them", d.locksOut(), true)
		expect(t, "a stranger starts a meeting", d.meetingRuns(), false)

		d.awaitNoLog()
		d.w.Store.restore = func() {}
		d.w.Store.Depose(time.Second)
		d.w.Run(2 * time.Second)
		expect(t, "the metadata in a new era", d.host().attached.GetRoster().GetMetadata(), "agenda")

		d.w.Run(owner.SnapshotInterval)
		d.move((*Worker).Kill)
		d.admin(`end {}`)
		expect(t, "the lock holds in the same log, after a snapshot and a crash", d.locksOut(), true)
	})
}

func TestWhatIsSetOnceSomebodyHasComeIsForThatMeetingOnly(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.command(&clusterpb.Command{Create: true})
		recorder := d.admission("recorder")
		recorder.Grants = &signalpb.Grants{Hidden: true}
		d.join(recorder)
		d.admin(`policy {locked: true}`)
		d.admin(`metadata {value: "agenda"}`)
		host := d.host()
		expect(t, "a moderator's change", host.ask(`policy {waiting_room: true}`), 0)
		host.submit(changeOf(`leave {}`))
		d.w.Run(time.Second)
		d.admin(`policy {locked: false}`)
		d.admin(`metadata {value: "minutes"}`)
		for _, between := range []func(){func() { d.admin(`end {}`) }, func() { d.admin(`end {}`); d.awaitNoLog() }} {
			between()
			roster := d.host().attached.GetRoster()
			expect(t, "the next meeting's metadata", roster.GetMetadata(), "agenda")
			expect(t, "it has the lock alone", roster.GetPolicy().GetLocked() && !roster.GetPolicy().GetWaitingRoom(), true)
		}
	})
}

func TestAMeetingWaitsOutABreakout(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.admission("ada"))
		d.admin(`policy {locked: true empty_timeout: 150}`)
		ada.submit(changeOf(`leave {}`))
		d.w.Run(time.Minute)
		expect(t, "the lock holds", d.locksOut(), true)
		ada = d.join(d.admission("ada"))
		expect(t, "she is back in her meeting", ada.attached != nil, true)

		ada.submit(changeOf(`leave {}`))
		left := d.w.Now
		d.w.Run(time.Minute)
		d.move((*Worker).Kill) // The next owner does not count afresh.
		d.w.Run(left + 149*time.Second - d.w.Now)
		expect(t, "it runs just before its timeout", d.meetingRuns(), true)
		d.w.Run(4 * time.Second)
		expect(t, "it runs after that", d.meetingRuns(), false)
	})
}

func TestAnEmptyTimeoutCountsOnlyOnceSomebodyHasCome(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.command(&clusterpb.Command{Create: true, Change: changeOf(`policy {empty_timeout: 3600}`)})
		d.awaitNoLog()
		d.command(&clusterpb.Command{Create: true, Change: changeOf(`policy {empty_timeout: 2}`)})
		d.w.Run(10 * time.Second)
		expect(t, "it waits for its first participant", d.meetingRuns(), true)
		ada := d.join(d.admission("ada"))
		d.w.Run(10 * time.Second)
		expect(t, "it runs while she is there", d.meetingRuns(), true)
		ada.submit(changeOf(`leave {}`))
		d.w.Run(5 * time.Second)
		expect(t, "it runs after she has left", d.meetingRuns(), false)
	})
}

func TestACallFromAnEarlierMeetingLeavesTheSavedSettingsAlone(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.makeLocked()
		d.host()
		unlock := func() *clusterpb.Command { return d.firstTry(`policy {locked: false}`) }
		delayed, soon, late := unlock(), unlock(), unlock()
		d.admin(`end {}`)
		expect(t, "a call that was held up", d.command(delayed).GetRejected().GetCode(), notFound)
		d.awaitNoLog()
		d.wake()
		expect(t, "a repeat in a new log", d.command(d.repeat(late)).GetRejected().GetCode(), notFound)
		d.host()
		d.admin(`end {}`)
		expect(t, "a repeat in an old log", d.command(d.repeat(soon)).GetRejected().GetCode(), conflict)
		expect(t, "the lock holds", d.locksOut(), true)
		expect(t, "a new call", d.command(unlock()).GetRejected(), nil)
		expect(t, "the lock still holds", d.locksOut(), false)
	})
}

func TestALockOutlastsAnEmptyRoomBeforeTheUpgradeIsFinished(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.foundAtPreviousVersion()
		d.makeLocked()
		expect(t, "the lock holds at first", d.locksOut(), true)
		d.host().ask(`leave {}`)
		d.awaitNoLog()
		expect(t, "a stranger is in the locked room", d.arrive(d.asking("eve")).attached != nil, false)
	})
}

func TestAMeetingWaitsForItsFirstParticipantAsLongAsItsPolicySays(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.command(&clusterpb.Command{Create: true, Temporary: true, Change: changeOf(`policy {arrival_timeout: 100}`)})
		made := d.w.Now
		d.crash()
		d.w.Run(made + 98*time.Second - d.w.Now)
		expect(t, "it runs just before", d.meetingRuns(), true)
		d.w.Run(4 * time.Second)
		expect(t, "it runs just after", d.meetingRuns(), false)
	})
}
