//go:build !race

package seeded

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const conflict = signalpb.Error_CODE_CONFLICT

// undecided is a call with a key whose first try, just now, reached no log.
func (d *desk) undecided(m *clusterpb.Command) *clusterpb.Command {
	d.w.Run(10 * ms)
	m.Room, m.Digest, m.Retry, m.MeetingIdImplied, m.FirstTriedUs = d.room, 1, true, true, d.w.clock().UnixMicro()
	d.w.Run(10 * ms)
	return m
}

// settle repeats such a call as a gateway does, and returns the code of its refusal or 0.
func (d *desk) settle(m *clusterpb.Command) signalpb.Error_Code {
	d.locate(m)
	m.MeetingId = d.claim().GetEpoch()
	return d.command(m).GetRejected().GetCode()
}

func call(change string) *clusterpb.Command { return &clusterpb.Command{Change: changeOf(change)} }

func creation(change string) *clusterpb.Command {
	return &clusterpb.Command{Create: true, Change: changeOf(change)}
}

func deletion() *clusterpb.Command {
	return &clusterpb.Command{Delete: true, Change: changeOf(`end {}`)}
}

func TestTheRepeatOfAChangeToASavedRoomTakesEffect(t *testing.T) {
	end := func(d *desk) { d.admin(`end {}`) }
	knock := func(d *desk) {
		d.wake()
		d.awaitNoLog()
	}
	for name, c := range map[string]struct{ before, between func(*desk) }{
		"its log goes":                        {func(d *desk) { d.host(); end(d) }, (*desk).awaitNoLog},
		"a meeting that nobody came to ends":  {func(*desk) {}, end},
		"that meeting ends, and its log goes": {func(*desk) {}, (*desk).awaitNoLog},
		"another log comes and goes":          {(*desk).awaitNoLog, knock},
		"somebody comes":                      {func(*desk) {}, func(d *desk) { d.host() }},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.command(creation(`metadata {value: "agenda"}`))
				c.before(d)
				lock := d.undecided(call(`policy {locked: true}`))
				c.between(d)
				expect(t, "the repeat of a lock", d.settle(lock), 0)
				d.command(call(`end {}`))
				expect(t, "the next meeting is locked", d.locksOut(), true)
			})
		})
		t.Run("a deletion, after "+name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.command(creation(`metadata {value: "agenda"}`))
				c.before(d)
				remove := d.undecided(deletion())
				c.between(d)
				d.command(call(`end {}`))
				expect(t, "the repeat of a deletion", d.settle(remove), 0)
				expect(t, "the saved rooms", d.w.Store.table.SavedCount(), 0)
			})
		})
	}
}

func TestARepeatThatAMeetingHasOvertakenIsNotToldThatItsRoomIsGone(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.makeLocked()
		d.awaitNoLog()
		remove := d.undecided(deletion())
		host := d.host()
		expect(t, "the repeat", d.settle(remove), conflict)
		expect(t, "the meeting goes on", host.closed == nil && d.meetingRuns(), true)
	})
}

func TestARepeatedCreationOpensNoLaterMeeting(t *testing.T) {
	for name, c := range map[string]struct{ before, between func(*desk) }{
		"the app has locked it":              {func(*desk) {}, func(d *desk) { d.admin(`end {}`); d.makeLocked() }},
		"the earlier meeting left no trace":  {func(*desk) {}, func(d *desk) { d.endAndForget(); d.makeLocked() }},
		"it was saved as locked":             {(*desk).makeLocked, func(d *desk) { d.admin(`end {}`); d.host() }},
		"the later meeting has gone as well": {func(*desk) {}, func(d *desk) { d.endAndForget(); d.makeLocked(); d.awaitNoLog() }},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				c.before(d)
				d.host()
				open, title := d.undecided(creation(`policy {locked: false}`)), d.undecided(creation(`metadata {value: "open day"}`))
				c.between(d)
				expect(t, "the repeat that opens", d.settle(open), conflict)
				expect(t, "the repeat with metadata", d.settle(title), conflict)
				expect(t, "the lock holds", d.locksOut(), true)
			})
		})
	}
}

// Joins that have waited out an outage are often quicker than the app's repeat.
func TestARepeatedCreationLocksTheMeetingThatAJoinHasStarted(t *testing.T) {
	atDesk(t, func(d *desk) {
		one, same := d.undecided(creation(`policy {locked: true}`)), d.undecided(creation(`policy {locked: true}`))
		d.host()
		expect(t, "the repeat", d.settle(one), 0)
		expect(t, "that of another server of the app", d.settle(same), 0)
		expect(t, "the lock holds", d.locksOut(), true)
	})
}

func TestARepeatLiftsNoLockThatCameAfterIt(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.command(creation(`metadata {value: "agenda"}`))
		d.admin(`end {}`)
		unlock, remove := d.undecided(call(`policy {locked: false}`)), d.undecided(deletion())
		d.admin(`policy {locked: true}`)
		d.awaitNoLog()
		expect(t, "the repeat", d.settle(unlock), conflict)
		expect(t, "the repeat of a deletion", d.settle(remove), conflict)
		expect(t, "the lock holds", d.locksOut(), true)
	})
}

func TestACallThatNamesAMeetingIsForThatAlone(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.makeLocked()
		unlock := func(meetingID uint64) signalpb.Error_Code {
			return d.command(&clusterpb.Command{MeetingId: meetingID, Change: changeOf(`policy {locked: false}`)}).GetRejected().GetCode()
		}
		expect(t, "a higher number", unlock(d.claim().Epoch+1), notFound)
		expect(t, "the meeting's own", unlock(d.claim().Epoch), 0)
		expect(t, "that meeting is locked", d.locksOut(), false)
		d.admin(`end {}`)
		expect(t, "the next is locked", d.locksOut(), true)
	})
}

func TestNothingOfATemporaryMeetingIsSaved(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.makeLocked()
		d.admin(`end {}`)
		d.command(&clusterpb.Command{Create: true, Temporary: true})
		expect(t, "a second creation", d.command(creation(`policy {locked: false}`)).GetRejected(), nil)
		expect(t, "that meeting is locked", d.locksOut(), false)
		d.admin(`end {}`)
		expect(t, "the next is locked", d.locksOut(), true)
	})
}

func TestACreationCanClearWhatWasSaved(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.makeLocked()
		d.admin(`end {}`)
		next := creation(`policy {locked: true}`)
		next.Metadata = new("")
		d.command(next)
		expect(t, "that meeting's metadata", d.host().attached.GetRoster().GetMetadata(), "")
		d.admin(`end {}`)
		expect(t, "the next one's", d.host().attached.GetRoster().GetMetadata(), "")
	})
}

func TestTheRepeatOfACreationFromATemporaryMeetingSavesNothing(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.makeLocked()
		d.command(&clusterpb.Command{Create: true, Temporary: true})
		open := d.undecided(creation(`policy {locked: false}`))
		d.admin(`end {}`)
		expect(t, "the repeat", d.settle(open), conflict)
		expect(t, "the lock holds", d.locksOut(), true)
	})
}

func TestARepeatLiftsNoRemovalThatCameAfterIt(t *testing.T) {
	atDesk(t, func(d *desk) {
		admission := d.admission("eve")
		d.join(admission)
		remove := func() { d.command(&clusterpb.Command{Identity: "eve", Change: changeOf(`leave {}`)}) }
		remove()
		readmit := d.undecided(call(`readmit {identity: "eve"}`))
		remove()
		expect(t, "the repeat", d.settle(readmit), conflict)
		expect(t, "her return", d.join(admission).closed.GetCode(), forbidden)
	})
}

func TestAReadmissionThatWasHeldUpLiftsNoLaterRemoval(t *testing.T) {
	atDesk(t, func(d *desk) {
		admission := d.admission("eve")
		d.join(admission)
		d.about("eve", `leave {}`)
		readmit := d.firstTry(`readmit {identity: "eve"}`)
		d.w.Run(200 * ms)
		d.about("eve", `leave {}`)
		expect(t, "the call", d.command(readmit).GetRejected().GetCode(), conflict)
		expect(t, "her return", d.join(admission).closed.GetCode(), forbidden)
		expect(t, "a new call", d.command(d.firstTry(`readmit {identity: "eve"}`)).GetRejected(), nil)
	})
}

func TestTheRepeatOfAFirstLockSavesTheRoom(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.command(&clusterpb.Command{Create: true})
		lock := d.undecided(call(`policy {locked: true}`))
		d.admin(`end {}`)
		expect(t, "the repeat", d.settle(lock), 0)
		expect(t, "the lock holds", d.locksOut(), true)

		removal := d.undecided(&clusterpb.Command{Identity: "eve", Change: changeOf(`leave {}`)})
		d.host()
		expect(t, "the repeat of a removal from between meetings", d.settle(removal), conflict)
	})
}

func TestACreationThatWasHeldUpOpensNoLaterMeeting(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.makeLocked()
		open := d.firstTry(`policy {locked: false}`)
		open.Create = true
		d.admin(`end {}`)
		d.host()
		expect(t, "the call", d.command(open).GetRejected().GetCode(), signalpb.Error_CODE_UNAVAILABLE)
		expect(t, "the lock holds", d.locksOut(), true)
	})
}

// A gateway's question to the store can be held up too. The position in its answer is then later than the call.
func TestAFirstTryThatFoundItsRoomLateIsForTheMeetingOfItsOwnTime(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.makeLocked()
		d.host()
		unlock, end := d.firstTry(`policy {locked: false}`), d.firstTry(`end {}`)
		late := func(m *clusterpb.Command) signalpb.Error_Code {
			m.MeetingId, m.Position = d.claim().Epoch, d.stored()
			return d.command(m).GetRejected().GetCode()
		}
		d.w.Run(200 * ms)
		d.admin(`end {}`)
		expect(t, "the unlock", late(unlock), notFound)
		host := d.host()
		expect(t, "the end", late(end), notFound)
		expect(t, "the next meeting goes on, locked", host.closed == nil && d.locksOut(), true)
	})
}

// forgetTimeline leaves an idle saved room as version 4 stored it.
func (d *desk) forgetTimeline() {
	s := d.w.Store
	s.betweenLeaders(func() {
		s.commitChange(func(b *roomlog.PendingBatch) {
			stored, _ := b.Saved(d.room)
			var saved logpb.Saved
			orPanic(0, proto.Unmarshal(stored.Settings, &saved))
			saved.Timeline = nil
			b.Save(d.room, mustMarshal(&saved))
		})
	})
}

func TestARepeatFromAnEarlierLogIsNotSavedInARoomWithNoTimeline(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.makeLocked()
		d.host()
		unlock := d.undecided(call(`policy {locked: false}`))
		d.endAndForget()
		d.forgetTimeline()
		expect(t, "the repeat", d.settle(unlock), conflict)
		expect(t, "the lock holds", d.locksOut(), true)
	})
}

func TestALateRepeatSavesNoRoomThatWasDeletedOrTemporary(t *testing.T) {
	remove := func(d *desk) { d.locate(deletion()); d.command(deletion()) }
	for name, c := range map[string]struct{ before, between func(*desk) }{
		"deleted in a meeting":     {(*desk).makeLocked, remove},
		"deleted between meetings": {func(d *desk) { d.makeLocked(); d.awaitNoLog() }, remove},
		"deleted and never saved":  {func(d *desk) { d.host() }, remove},
		"temporary": {
			func(d *desk) {
				d.command(&clusterpb.Command{Create: true, Temporary: true})
				d.host()
				d.w.Run(5 * time.Minute)
			},
			func(d *desk) { d.admin(`end {}`) },
		},
	} {
		for _, wait := range []time.Duration{0, 9 * time.Minute, 11 * time.Minute} {
			t.Run(fmt.Sprint(name, " ", wait, " ago"), func(t *testing.T) {
				atDesk(t, func(d *desk) {
					c.before(d)
					title := d.undecided(creation(`metadata {value: "minutes"}`))
					c.between(d)
					d.w.Run(wait)
					gone := d.claim() == nil
					expect(t, "the repeat", d.settle(title), conflict)
					expect(t, "the saved rooms", d.w.Store.table.SavedCount(), 0)
					expect(t, "the log had gone", gone, wait > 10*time.Minute)
				})
			})
		}
	}
}

func TestAnOutageDoesNotCountTowardsTheTimeForARepeat(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.makeLocked()
		d.admin(`end {}`)
		title := d.undecided(call(`metadata {value: "agenda"}`))
		first := d.command(title).GetPosition()
		d.w.Store.Depose(11 * time.Minute)
		d.w.Run(16 * time.Minute)
		later := call(`metadata {value: "minutes"}`)
		d.locate(later)
		expect(t, "a later change", d.command(later).GetRejected(), nil)
		expect(t, "the position of the repeat", d.command(title).GetPosition(), first)
		expect(t, "the metadata", d.state().Saved().GetMetadata(), "minutes")
		d.w.Run(5 * time.Minute)
		d.awaitNoLog()
	})
}

func TestARepeatedCreationDoesNotFollowAMeetingThatPeopleCameToWithAnother(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.host()
		start := d.undecided(&clusterpb.Command{Create: true})
		d.admin(`end {}`)
		expect(t, "the repeat", d.settle(start), conflict)
		expect(t, "a meeting runs", d.meetingRuns(), false)
	})
}

func TestARepeatMakesItsRoomAfterAnOutageOfMinutes(t *testing.T) {
	atDesk(t, func(d *desk) {
		lock := d.undecided(creation(`policy {locked: true}`))
		d.w.Run(9 * time.Minute)
		expect(t, "the repeat", d.settle(lock), 0)
		expect(t, "the lock holds", d.locksOut(), true)
	})
}
