//go:build !race

package seeded

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// setSpace has the store's leader find some space, and tell the workers.
func (w *World) setSpace(space lead.Space) {
	w.Store.term.SetSpace(space)
	w.every(100*ms, nil, func() {
		if term := w.Store.term; term != nil {
			term.TellStandings()
		}
	})
	w.Run(200 * ms)
}

// allButFull has as little spare as a store can have that still runs: an eighth of 8 MiB.
var allButFull = lead.Space{Refuses: true, Sheds: true, Resource: "memory", Spare: 1 << 20}

// refusedForSpace sends a change, and reports whether it was refused with the store's true reason.
func (s *deskSession) refusedForSpace(change *signalpb.Change) bool {
	s.refusals = nil
	s.submit(change)
	s.d.w.Run(50 * ms)
	return len(s.refusals) == 1 && s.refusals[0].Final && isShortOfMemory(s.refusals[0].Error)
}

func isShortOfMemory(why *signalpb.Error) bool {
	return why.GetCode() == signalpb.Error_CODE_FULL && why.RetryAfterMs > 0 && strings.Contains(why.Message, "short of memory")
}

// The schedule's checks fail if a ceiling or the takeover does not commit, or if a room is moved for no reason.
func TestCallsGoOnWhileTheStoreIsAllButFull(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		w.setSpace(allButFull)
		epoch := r.Claim.Epoch
		w.Run(20 * second)
		w.Require(r.Claim.Epoch == epoch, "P6", "a full store has moved the room")
		r.crash()
		w.Run(5 * second)
		w.setSpace(lead.Space{})
	})
}

func TestAStoreThatIsAllButFullTakesOnlyWhatCallsNeed(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada, bob, away := d.join(d.admission("ada")), d.join(d.admission("bob")), d.join(d.admission("away"))
		away.hangUp()
		const history = 200
		for range history {
			ada.submit(messageOf(room.MaxMessage))
			d.w.Run(ms)
		}
		d.w.Run(5 * time.Second)
		d.w.setSpace(allButFull)
		epoch, size := d.claim().Epoch, d.w.Store.table.Room(d.room).Size()
		for i := 0; i < 100 && !t.Failed(); i++ {
			expect(t, "a message is refused", bob.refusedForSpace(messageOf(10)), true)
		}
		expect(t, "an attribute is refused", bob.refusedForSpace(changeOf(`attributes {values {key: "k" value: "v"}}`)), true)
		expect(t, "a newcomer is refused", isShortOfMemory(d.join(d.admission("cy")).closed), true)
		expect(t, "the API's message is refused", isShortOfMemory(d.command(&clusterpb.Command{Change: messageOf(10)}).GetRejected()), true)
		expect(t, "the room grows by under 1 KiB", d.w.Store.table.Room(d.room).Size()-size < 1<<10, true)
		expect(t, "its epoch", d.claim().Epoch, epoch)

		d.admin(`policy {locked: true}`)
		expect(t, "a leave", bob.ask(`leave {}`), 0)
		d.move((*Worker).Kill)
		away = away.resume()
		d.w.Run(10 * time.Second)
		expect(t, "the messages that somebody missed", len(away.heard()), history)
		d.admin(`end {}`)
	})
}

func TestAStoreThatIsShortOfSpaceRefusesHeavySendersFirst(t *testing.T) {
	atDesk(t, func(d *desk) {
		loud, quiet := d.join(d.admission("loud")), d.join(d.admission("quiet"))
		d.w.setSpace(lead.Space{Resource: "memory"})
		refused := 0
		for range 20 {
			if loud.refusedForSpace(messageOf(room.MaxMessage)) {
				refused++
			}
		}
		expect(t, "most of the flood is refused", refused >= 17, true)
		expect(t, "a short message", quiet.ask(`message {topic: "hello"}`), 0)
		expect(t, "a newcomer gets in", d.join(d.admission("cy")).attached != nil, true)
		d.w.setSpace(lead.Space{})
		expect(t, "a long message once there is space", loud.refusedForSpace(messageOf(room.MaxMessage)), false)
	})
}

func TestWritesThatWereOnTheirWayDoNotOverfillTheStore(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.admission("ada"))
		size, space := d.w.Store.table.Room(d.room).Size(), allButFull
		space.Spare = 100 << 10
		d.w.Store.term.SetSpace(space) // No worker hears of it yet.
		for range 100 {
			ada.submit(messageOf(room.MaxMessage))
			d.w.Run(ms)
		}
		d.w.setSpace(space)
		d.w.Run(3 * time.Second)
		expect(t, "the room keeps within what was spare", d.w.Store.table.Room(d.room).Size()-size < 110<<10, true)
		expect(t, "she can still leave", ada.resume().ask(`leave {}`), 0)
	})
}

func TestSavedRoomsThatFillTheirSpaceCanStillBeLockedAndDeleted(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.makeLocked()
		d.w.setSpace(lead.Space{SavedFull: true})
		expect(t, "longer metadata", d.command(d.firstTry(`metadata {value: "a longer agenda"}`)).GetRejected().GetCode(), signalpb.Error_CODE_FULL)
		d.admin(`policy {waiting_room: true}`)
		d.admin(`end {}`)
		d.awaitNoLog()
		d.w.setSpace(lead.Space{SavedFull: true, Refuses: true, Sheds: true, Resource: "memory"})
		d.wake()
		deletion := d.firstTry(`end {}`)
		deletion.Delete = true
		expect(t, "the deletion", d.command(deletion).GetRejected(), nil)
		expect(t, "the saved rooms", d.w.Store.table.SavedCount(), 0)

		d.w.setSpace(lead.Space{SavedFull: true})
		create := func(temporary bool) string {
			return fmt.Sprint(d.command(&clusterpb.Command{Create: true, Temporary: temporary, Change: changeOf(`policy {locked: true}`), Metadata: new("agenda")}).GetRejected())
		}
		expect(t, "a new saved room is refused", strings.Contains(create(false), "saved rooms take all the space"), true)
		expect(t, "the refusal of a temporary one", create(true), "<nil>")
	})
}

func TestAChangeOfPolicyIsChargedForTheSettingsThatItSaves(t *testing.T) {
	for _, space := range []lead.Space{{Resource: "memory"}, allButFull} {
		t.Run(fmt.Sprint("shedding ", space.Sheds), func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.command(creation(fmt.Sprintf(`metadata {value: %q}`, strings.Repeat("x", room.MaxMetadata))))
				d.admin(`end {}`)
				d.w.setSpace(space)
				size := d.w.Store.table.Room(d.room).Size()
				for range 100 {
					d.command(call(`policy {locked: false}`))
					expect(t, "the refusal of a lock", d.command(call(`policy {locked: true}`)).GetRejected(), nil)
				}
				expect(t, "the room grows by under 64 KiB", d.w.Store.table.Room(d.room).Size()-size < 64<<10, true)
			})
		})
	}
}

func TestAStoreThatIsAllButFullWakesFewSavedRooms(t *testing.T) {
	atDesk(t, func(d *desk) {
		inEach := func(do func()) (logs int) {
			for i := range 100 {
				d.room = fmt.Sprint("saved", i)
				do()
				if d.claim() != nil {
					logs++
				}
			}
			return logs
		}
		inEach(func() {
			d.command(creation(fmt.Sprintf(`metadata {value: %q}`, strings.Repeat("x", room.MaxMetadata))))
			d.admin(`end {}`)
		})
		inEach(d.awaitNoLog)
		d.w.setSpace(allButFull)
		expect(t, "the logs for metadata", inEach(func() { d.locate(call(`metadata {}`)) }), 0)
		woken := inEach(func() { d.locate(call(`policy {locked: true}`)) })
		expect(t, "some are woken for a lock", woken > 0, true)
		expect(t, "their copies keep near what is spare", int64(woken*4*room.MaxMetadata) < 3*allButFull.Spare/2, true)
	})
}
