//go:build !race

package worker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// backUp copies the store's disks, and returns what restores them. The room's owner dies then, so no server starts an era.
func (d *desk) backUp() (restore func()) {
	s := d.w.store
	batches := slices.Clone(s.batches)
	return func() {
		s.betweenLeaders(func() {
			if d.claim() != nil {
				d.owner().kill()
			}
			s.batches = batches
			s.history++
			s.load()
			s.commit(roomlog.FenceCopy(s.table, s.table.Header().Era, s.micros(), true))
		})
		s.term.FollowComparison(d.w.clock())
	}
}

// lateEra is the one that a returning client's ticket starts.
func (d *desk) lateEra() {
	s := d.w.store
	term := s.term
	s.betweenLeaders(func() { s.commit(term.LateFence(room.EraAt(d.w.clock()), d.w.clock(), s.micros())) })
}

// deleteAnotherRoom raises the epoch at which new logs begin.
func (d *desk) deleteAnotherRoom() {
	name := d.room
	d.room = "another"
	d.arrive(d.asking("bo"))
	d.endAndForget()
	d.room = name
}

// ticketed returns the resume that a session's client would make with the ticket that it has now.
func (s *deskSession) ticketed() *clusterpb.Attach {
	claim := s.d.claim()
	return &clusterpb.Attach{
		Secret: s.secret, Participant: s.attached.GetParticipant(), Position: s.position, Life: s.attached.GetLife(),
		Served: claim.Epoch, ServedBy: claim.Owner.Id,
	}
}

// The store has gone back to before her meeting, and a newcomer begins another before her ticket starts an era.
func TestALateEraInvitesSomebodyWhoseNameHasBegunAnotherMeeting(t *testing.T) {
	nothing, endedMeeting := func(*desk) {}, func(d *desk) { d.arrive(d.asking("bo")); d.admin(`end {}`) }
	for name, c := range map[string]struct{ inCopy, meanwhile func(*desk) }{
		"in a new log":                 {nothing, (*desk).deleteAnotherRoom},
		"in a new log, with her epoch": {nothing, nothing},
		"in a new log that has moved":  {nothing, func(d *desk) { d.arrive(d.asking("bo")); d.move((*simWorker).drain) }},
		"in the last one's log":        {endedMeeting, func(d *desk) { d.move((*simWorker).drain) }},
		"under the epoch that she had": {endedMeeting, nothing},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				c.inCopy(d)
				restore := d.backUp()
				ada := d.arrive(d.asking("ada"))
				resume := ada.ticketed()
				restore()
				c.meanwhile(d)
				d.arrive(d.asking("newcomer"))
				d.lateEra()
				d.move((*simWorker).drain)
				expect(t, "her resume", d.arrive(resume).closed.GetCode(), codeRejoin)
				expect(t, "she gets in", d.arrive(ada.again("ada")).attached != nil, true)
			})
		})
	}
}

func TestALateEraInvitesSomebodyWhoseIDAndEpochWereGivenOutAgain(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("host"))
		restore := d.backUp()
		d.move((*simWorker).kill)
		resume := d.arrive(d.asking("ada")).ticketed()
		restore()
		d.arrive(d.asking("newcomer"))
		expect(t, "the epoch", d.claim().Epoch, resume.Served)
		d.lateEra()
		expect(t, "her resume", d.arrive(resume).closed.GetCode(), codeRejoin)
	})
}

// Only the leader that followed the comparison knows that no log of the name has been deleted since.
func TestALateEraUnderASecondLeaderInvitesSomebodyWhoseMeetingWasLost(t *testing.T) {
	knownbug.Expect(t, "her resume: got CODE_GONE")
	atDesk(t, func(d *desk) {
		restore := d.backUp()
		ada := d.arrive(d.asking("ada"))
		restore()
		d.deleteAnotherRoom()
		d.arrive(d.asking("newcomer"))
		d.w.store.betweenLeaders(func() {})
		d.lateEra()
		expect(t, "her resume", ada.wake().closed.GetCode(), codeRejoin)
	})
}

func TestALateEraInvitesNobodyPastWhatTheStoreStillHas(t *testing.T) {
	end, forget, nothing := func(d *desk) { d.admin(`end {}`) }, (*desk).endAndForget, func(*desk) {}
	another := func(then func(*desk)) func(*desk) {
		return func(d *desk) { d.arrive(d.asking("bo")); then(d) }
	}
	for name, c := range map[string]struct {
		// inCopy is nil if her meeting is not in the copy at all.
		inCopy, meanwhile func(*desk)
		join              signalpb.Error_Code
	}{
		"an end in the copy":         {end, nothing, codeGone},
		"a deletion in the copy":     {forget, nothing, codeGone},
		"an end since":               {nothing, end, codeGone},
		"a deletion since":           {nothing, forget, codeGone},
		"the end of her heir":        {nil, another(end), codeGone},
		"the deletion of her heir":   {nil, another(forget), codeGone},
		"the time for lost meetings": {nil, func(d *desk) { d.w.run(room.LostMeetingLife) }, codeGone},
		"her phone in the heir":      {nil, func(d *desk) { d.arrive(d.asking("ada")) }, codeGone},
		"her removal from the heir":  {nil, func(d *desk) { d.arrive(d.asking("ada")); d.about("ada", `leave {}`) }, forbidden},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				restore := d.backUp()
				ada := d.arrive(d.asking("ada"))
				if c.inCopy != nil {
					c.inCopy(d)
					restore = d.backUp()
				}
				if restore(); c.inCopy == nil {
					d.deleteAnotherRoom()
				}
				c.meanwhile(d)
				d.arrive(d.asking("newcomer"))
				d.lateEra()
				expect(t, "her join", d.arrive(ada.again("ada")).closed.GetCode(), c.join)
			})
		})
	}
}

// removeAfterARestore returns Ada's stay from after a reload, which the restore has lost. The copy has her under a lower id.
func (d *desk) removeAfterARestore() *deskSession {
	d.arrive(d.asking("ada"))
	restore := d.backUp()
	d.w.run(time.Second)
	ada := d.arrive(d.asking("ada"))
	restore()
	d.about("ada", `leave {}`)
	return ada
}

func TestOnlyARemovalSinceTheRestoreHoldsForAStayThatWasLost(t *testing.T) {
	for name, c := range map[string]struct {
		lose func(*desk) *deskSession
		want signalpb.Error_Code
	}{
		"the copy has an earlier stay": {(*desk).removeAfterARestore, forbidden},
		"her phone is removed from the heir": {func(d *desk) *deskSession {
			restore := d.backUp()
			d.arrive(d.asking("host"))
			ada := d.arrive(d.asking("ada"))
			restore()
			d.arrive(d.asking("ada"))
			d.about("ada", `leave {}`)
			return ada
		}, forbidden},
		"she was let back, and her id is given out again": {func(d *desk) *deskSession {
			d.removeAfterARestore()
			restore := d.backUp()
			d.w.run(time.Second)
			ada := d.arrive(d.asking("ada"))
			restore()
			d.arrive(d.asking("newcomer"))
			return ada
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				ada := c.lose(d)
				d.lateEra()
				expect(t, "her join", d.arrive(ada.again("ada")).closed.GetCode(), c.want)
			})
		})
	}
}

// The log is as it would be if she had been let back after the removal, in what the era lost.
func TestARemovalBeforeALateEraUnderASecondLeaderHolds(t *testing.T) {
	knownbug.Expect(t, "she is back")
	atDesk(t, func(d *desk) {
		ada := d.removeAfterARestore()
		d.w.store.betweenLeaders(func() {})
		d.lateEra()
		expect(t, "she is back", d.arrive(ada.again("ada")).attached != nil, false)
	})
}

// loseALaterMeeting restores a copy from before Ada's meeting, whose life is above that of the name's next one by some number.
func (d *desk) loseALaterMeeting(above int) (ada *deskSession, resume *clusterpb.Attach) {
	restore := d.backUp()
	for range above {
		d.arrive(d.asking("bo"))
		d.admin(`end {}`)
	}
	ada = d.arrive(d.asking("ada"))
	resume = ada.ticketed()
	restore()
	return ada, resume
}

// endEmpty has the meeting's last participant leave, and waits for its end.
func (d *desk) endEmpty(identity string) {
	d.arrive(d.asking(identity)).ask(`leave {}`)
	d.w.run(resumeWindow + 5*tickInterval)
	d.w.until(func() bool { return d.state().Ended() })
}

// Her lost meeting has a higher life than the one that ends, so the end seems to have come before her stay.
func TestAnEndBeforeALateEraHoldsForAStayThatWasLost(t *testing.T) {
	nothing, end := func(*desk) {}, func(d *desk) { d.admin(`end {}`) }
	removal := func(d *desk) { d.arrive(d.asking("ada")); d.about("ada", `leave {}`); end(d) }
	next := func(d *desk) { d.arrive(d.asking("newcomer")) }
	crash := func(d *desk) { d.w.run(snapshotInterval + time.Second); d.move((*simWorker).kill) }
	for name, c := range map[string]struct{ ends, beforeEra, afterEra func(*desk) }{
		"she reopens the room":               {end, nothing, nothing},
		"she enters the next meeting":        {end, next, nothing},
		"she reopens it past a removal":      {removal, nothing, nothing},
		"she enters the next past a removal": {removal, next, nothing},
		"the next begins after the era":      {removal, nothing, next},
		"she replaces her phone in the next": {end, func(d *desk) { next(d); d.arrive(d.asking("ada")) }, nothing},
		"a removal, and it ends empty":       {func(d *desk) { d.arrive(d.asking("ada")); d.about("ada", `leave {}`); d.endEmpty("newcomer") }, nothing, nothing},
		"the next one ends empty":            {removal, func(d *desk) { next(d); d.endEmpty("newcomer") }, nothing},
		"a crash before the era":             {removal, func(d *desk) { next(d); crash(d) }, nothing},
		"a crash after it":                   {removal, next, func(d *desk) { next(d); crash(d) }},
		"a second era":                       {removal, next, func(d *desk) { d.newEra(false) }},
	} {
		// At 1 the next meeting has the life of hers.
		for _, above := range []int{1, 3} {
			t.Run(fmt.Sprint(name, " ", above), func(t *testing.T) {
				atDesk(t, func(d *desk) {
					ada, resume := d.loseALaterMeeting(above)
					next(d)
					c.ends(d)
					c.beforeEra(d)
					d.lateEra()
					c.afterEra(d)
					expect(t, "her resume", d.arrive(resume).closed.GetCode(), codeGone)
					// A join has no secret, so it cannot be told from that of a phone with the same life and id.
					if name != "she replaces her phone in the next" || above > 1 {
						expect(t, "she is back", d.arrive(ada.again("ada")).attached != nil, false)
					}
				})
			})
		}
	}
}

// She waits to be admitted to the next meeting.
func TestAnEndBeforeALateEraHoldsForAGuestWhoWasLost(t *testing.T) {
	knownbug.Expect(t, "her join: got CODE_UNSPECIFIED")
	atDesk(t, func(d *desk) {
		ada, _ := d.loseALaterMeeting(3)
		ada.attached.Participant = 0
		d.arrive(d.asking("newcomer"))
		d.admin(`end {}`)
		d.arrive(d.asking("newcomer"))
		d.lateEra()
		expect(t, "her join", d.wait(ada.again("ada")).closed.GetCode(), codeGone)
	})
}

func TestTheMeetingAfterAnEndGoesOnThroughALateEra(t *testing.T) {
	for name, meanwhile := range map[string]func(*desk){
		"at once":          func(*desk) {},
		"after a time-out": func(d *desk) { d.w.run(resumeWindow + 3*tickInterval) },
		"after a drain":    func(d *desk) { d.move((*simWorker).drain) },
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.loseALaterMeeting(1)
				d.arrive(d.asking("newcomer"))
				d.admin(`end {}`)
				eve := d.arrive(d.asking("eve"))
				eve.hangUp()
				meanwhile(d)
				guest := &deskSession{d: d, attached: &signalpb.Attached{Life: d.claim().Epoch}}
				d.lateEra()
				for range 2 {
					expect(t, "her resume", eve.wake().closed.GetCode(), codeRejoin)
					eve = d.arrive(eve.again("eve"))
					expect(t, "she gets in", eve.attached != nil, true)
					d.newEra(false)
				}
				expect(t, "a guest is turned away", d.wait(guest.again("guest")).closed != nil, false)
			})
		})
	}
}

func TestAnEndInTheCopyEndsNoLaterMeetingThatWasLost(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("bo"))
		d.admin(`end {}`)
		ada, _ := d.loseALaterMeeting(1)
		d.lateEra()
		expect(t, "she gets in", d.arrive(ada.again("ada")).attached != nil, true)
	})
}

// The removal in the copy keeps the log.
func TestAMeetingThatEndsEmptyBeforeALateEraEndsNoLaterOneThatWasLost(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("mallory"))
		d.about("mallory", `leave {}`)
		ada, _ := d.loseALaterMeeting(3)
		d.endEmpty("newcomer")
		d.lateEra()
		expect(t, "she gets in", d.arrive(ada.again("ada")).attached != nil, true)
	})
}

// No log has the end, or no leader the time of the comparison.
func TestAnEndThatALateEraCannotDateHoldsForAStayThatWasLost(t *testing.T) {
	for name, end := range map[string]func(*desk){
		"its log is deleted": (*desk).endAndForget,
		"a second leader":    func(d *desk) { d.admin(`end {}`); d.w.store.betweenLeaders(func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "she is back")
			atDesk(t, func(d *desk) {
				ada, _ := d.loseALaterMeeting(3)
				d.arrive(d.asking("newcomer"))
				end(d)
				d.arrive(d.asking("newcomer"))
				d.lateEra()
				expect(t, "she is back", d.arrive(ada.again("ada")).attached != nil, false)
			})
		})
	}
}

// Her lost meeting has the higher life, so her phone's stay seems to be the earlier.
func TestAStayThatWasLostReplacesNoPhoneThatJoinedBeforeALateEra(t *testing.T) {
	knownbug.Expect(t, "her laptop is back")
	atDesk(t, func(d *desk) {
		laptop, _ := d.loseALaterMeeting(1)
		phone := d.arrive(d.asking("ada"))
		d.lateEra()
		d.arrive(phone.again("ada"))
		expect(t, "her laptop is back", d.arrive(laptop.again("ada")).attached != nil, false)
	})
}
