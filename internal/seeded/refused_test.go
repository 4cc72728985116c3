//go:build !race

package seeded

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestWhatIsRefusedStartsNoMeeting(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.w.setSpace(lead.Space{SavedFull: true})
		expect(t, "a creation", d.command(creation(`policy {locked: true}`)).GetRejected().GetCode(), signalpb.Error_CODE_FULL)
		d.w.Run(time.Second)
		expect(t, "it has started a meeting", d.meetingRuns(), false)

		d.room = "another"
		admission := d.admission("ada")
		admission.Transport.TalkerSlots = new(uint32(2))
		expect(t, "a first join", d.join(admission).closed.GetCode(), signalpb.Error_CODE_INVALID)
		expect(t, "that has started a meeting", d.meetingRuns(), false)
	})
}

func TestOnlyWhatIsAcceptedAnnouncesPeople(t *testing.T) {
	atDesk(t, func(d *desk) {
		announced := func() uint32 { return d.w.Store.table.Room(d.room).Expected }
		create := func(key uint64, size uint32) {
			m := creation(`policy {locked: true}`)
			m.Id, m.Digest, m.ExpectedSize = key, uint64(size), &size
			d.settle(m)
		}
		create(1, 5)
		create(1, 3000)
		expect(t, "after a call that is refused for its key", announced(), 5)
		create(2, 3)
		expect(t, "after a call that lowers the size", announced(), 3)
		admission := d.admission("ada")
		admission.ExpectedSize = 9
		d.join(admission)
		expect(t, "after a join that the lock refuses", announced(), 3)
		admission.Grants.Moderate = true
		d.join(admission)
		expect(t, "after one that gets in", announced(), 9)
		d.admin(`end {}`)
		d.host()
		expect(t, "in the next meeting", announced(), 3)
	})
}

func TestAFullFleetStillLocksASavedRoom(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.command(creation(`metadata {value: "agenda"}`))
		d.awaitNoLog()
		saved := d.room
		for !d.w.Store.term.Placer.Crowded() && d.w.broken == "" {
			d.room += "+"
			d.host()
			d.settle(&clusterpb.Command{Create: true, ExpectedSize: new(uint32(room.MaxParticipants))})
		}
		d.w.setSpace(lead.Space{})
		d.room = saved
		expect(t, "a lock", d.settle(d.undecided(call(`policy {locked: true}`))), 0)
		expect(t, "a join to the log that it made", d.host().closed.GetCode(), signalpb.Error_CODE_FULL)
	})
}

func TestAMessageThatWouldNotFitItsWebhookIsRefused(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada, escaped := d.host(), `message {topic: "`+strings.Repeat(`\001`, room.MaxMessage)+`"}`
		expect(t, "with no webhook", ada.ask(escaped), 0)
		d.admin(`policy {message_webhooks: true}`)
		expect(t, "with one", ada.ask(escaped), signalpb.Error_CODE_LIMIT)
		expect(t, "the longest data", d.command(&clusterpb.Command{Change: messageOf(room.MaxMessage)}).GetRejected(), nil)
	})
}
