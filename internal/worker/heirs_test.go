//go:build !race

package worker

import (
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

// Her lost meeting has a higher life than the one that ends, so the end seems to have come before her stay.
func TestAnEndBeforeALateEraHoldsForAStayThatWasLost(t *testing.T) {
	for name, c := range map[string]struct{ removed, next bool }{
		"she reopens the room":               {false, false},
		"she enters the next meeting":        {false, true},
		"she reopens it past a removal":      {true, false},
		"she enters the next past a removal": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "she is back")
			atDesk(t, func(d *desk) {
				restore := d.backUp()
				d.arrive(d.asking("bo"))
				d.admin(`end {}`)
				ada := d.arrive(d.asking("ada"))
				restore()
				if d.arrive(d.asking("newcomer")); c.removed {
					d.arrive(d.asking("ada"))
					d.about("ada", `leave {}`)
				}
				if d.admin(`end {}`); c.next {
					d.arrive(d.asking("newcomer"))
				}
				d.lateEra()
				expect(t, "she is back", d.arrive(ada.again("ada")).attached != nil, false)
			})
		})
	}
}
