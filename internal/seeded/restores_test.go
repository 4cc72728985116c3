//go:build !race

package seeded

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// backUp copies the store's disks, and returns what restores them without telling anybody. The room's owner dies then.
func (d *desk) backUp() (restore func()) {
	restoreUnderOwner := d.backUpDisks()
	return func() {
		if d.claim() != nil {
			d.w.Store.Depose(time.Second)
			d.owner().Kill()
		}
		restoreUnderOwner()
	}
}

// backUpDisks is backUp for a restore that every worker outlives.
func (d *desk) backUpDisks() (restore func()) {
	s := d.w.Store
	batches := slices.Clone(s.batches)
	return func() {
		s.betweenLeaders(func() { s.batches, s.lineage = slices.Clone(batches), s.lineage+1 })
	}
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
		Secret: s.secret, Participant: s.attached.GetParticipant(), Position: s.position, MeetingId: s.attached.GetLife(),
		Served: claim.Epoch, ServedBy: claim.Owner.Id,
	}
}

// endEmpty has the meeting's last participant leave, and waits for its end.
func (d *desk) endEmpty(identity string) {
	d.arrive(d.asking(identity)).ask(`leave {}`)
	d.w.Run(owner.ResumeWindow + 5*owner.TickInterval)
	d.w.Until(func() bool { return d.claim() == nil || d.state().Ended() })
}

// loseALaterMeeting restores a copy from before Ada's meeting, which followed some others of its name.
func (d *desk) loseALaterMeeting(earlier int) (ada *deskSession, resume *clusterpb.Attach) {
	d.w.Store.skipsRoll = true
	restore := d.backUp()
	for range earlier {
		d.arrive(d.asking("bo"))
		d.admin(`end {}`)
	}
	ada = d.arrive(d.asking("ada"))
	resume = ada.ticketed()
	restore()
	return ada, resume
}

// loseAReload restores a copy that has only an earlier session of Ada's, in the same meeting.
func (d *desk) loseAReload() (ada *deskSession, resume *clusterpb.Attach) {
	d.w.Store.skipsRoll = true
	d.arrive(d.asking("host"))
	d.arrive(d.asking("ada"))
	restore := d.backUp()
	d.w.Run(time.Second)
	ada = d.arrive(d.asking("ada"))
	resume = ada.ticketed()
	restore()
	return ada, resume
}

// inBothVersions runs a script in a cluster whose upgrade is finished, and in one whose upgrade is not.
func inBothVersions(t *testing.T, name string, script func(*testing.T, *desk)) {
	for _, upgraded := range []bool{true, false} {
		t.Run(fmt.Sprint(name, ", upgraded ", upgraded), func(t *testing.T) {
			atDesk(t, func(d *desk) {
				if !upgraded {
					d.foundAtPreviousVersion()
				}
				script(t, d)
			})
		})
	}
}

// Whatever has happened since, neither her resume nor a join that her client makes by itself gets her in.
func TestSomebodyWhomARestoreLostStaysOut(t *testing.T) {
	nothing, end := func(*desk) {}, func(d *desk) { d.admin(`end {}`) }
	phone := func(d *desk) { d.arrive(d.asking("ada")) }
	removal := func(d *desk) { phone(d); d.about("ada", `leave {}`) }
	nextLeader := func(d *desk) { d.w.Store.betweenLeaders(func() {}) }
	crash := func(d *desk) { d.w.Run(owner.SnapshotInterval + time.Second); d.move((*Worker).Kill) }
	for lost, lose := range map[string]func(*desk) (*deskSession, *clusterpb.Attach){
		"her reload":      (*desk).loseAReload,
		"her meeting":     func(d *desk) (*deskSession, *clusterpb.Attach) { return d.loseALaterMeeting(0) },
		"a later meeting": func(d *desk) (*deskSession, *clusterpb.Attach) { return d.loseALaterMeeting(3) },
	} {
		for since, steps := range map[string][]func(*desk){
			"nothing":                     {nothing},
			"another room's deletion":     {(*desk).deleteAnotherRoom},
			"her phone":                   {phone},
			"her phone, and an era":       {phone, func(d *desk) { d.newEra(false) }},
			"a removal":                   {removal},
			"a removal, a second leader":  {removal, nextLeader},
			"a removal, and an end":       {removal, end},
			"a removal, and it empties":   {removal, func(d *desk) { d.endEmpty("newcomer") }},
			"a removal, an end, a crash":  {removal, end, crash},
			"an end, a second leader":     {end, nextLeader},
			"an end, and its log's going": {(*desk).endAndForget},
		} {
			inBothVersions(t, lost+", then "+since, func(t *testing.T, d *desk) {
				ada, resume := lose(d)
				d.arrive(d.asking("newcomer"))
				for _, step := range steps {
					step(d)
				}
				expect(t, "she reopens the room", d.arrive(ada.again("ada")).attached != nil, false)
				d.arrive(d.asking("newcomer"))
				expect(t, "her resume", d.arrive(resume).closed.GetCode(), codeGone)
				expect(t, "she is back", d.arrive(ada.again("ada")).attached != nil, false)
			})
		}
	}
}

func TestASessionThatARestoreLostReplacesNoPhoneBeforeTheUpgradeIsFinished(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.foundAtPreviousVersion()
		ada, _ := d.loseAReload()
		d.arrive(d.asking("ada"))
		expect(t, "her lost stay has replaced her phone", d.arrive(ada.again("ada")).attached != nil, false)
	})
}

func TestSomebodyWhomARestoreLostIsToldWhy(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada, resume := d.loseAReload()
		expect(t, "her resume is told of the loss", d.arrive(resume).closed.GetLost(), true)
		expect(t, "and her join", d.arrive(ada.again("ada")).closed.GetLost(), true)
		back := d.arrive(d.asking("ada"))
		d.about("ada", `leave {}`)
		expect(t, "somebody who was removed is told of a loss", back.wake().closed.GetLost(), false)
	})
}

func TestSomebodyWhoseMeetingARestoreLostIsToldWhy(t *testing.T) {
	atDesk(t, func(d *desk) {
		_, resume := d.loseALaterMeeting(1)
		d.arrive(d.asking("newcomer"))
		expect(t, "a resume from a lost meeting is told of the loss", d.arrive(resume).closed.GetLost(), true)
	})
}

// The lost reload and the phone would have had the same id.
func TestIdsThatARestoreLostAreNotGivenOutAgain(t *testing.T) {
	atDesk(t, func(d *desk) {
		laptop, _ := d.loseAReload()
		phone := d.arrive(d.asking("ada"))
		expect(t, "her laptop", d.arrive(laptop.again("ada")).closed.GetCode(), codeGone)
		expect(t, "her phone's call", phone.closed, nil)
	})
}

func TestAGuestWhomARestoreLostWaitsForNoLaterMeeting(t *testing.T) {
	inBothVersions(t, "after an end", func(t *testing.T, d *desk) {
		ada, _ := d.loseALaterMeeting(3)
		ada.attached.Participant = 0
		d.arrive(d.asking("newcomer"))
		d.admin(`end {}`)
		d.arrive(d.asking("newcomer"))
		expect(t, "her join", d.wait(ada.again("ada")).closed.GetCode(), codeGone)
	})
}

func TestSomebodyWhomARestoredLogHasJoinsAgain(t *testing.T) {
	for name, c := range map[string]struct {
		lose   func(*desk, *deskSession) *deskSession
		backUp func(*desk) func()
	}{
		"a change, and the owner dies": {func(_ *desk, ada *deskSession) *deskSession { ada.ask(`message {}`); return ada }, (*desk).backUp},
		"a change, under its owner":    {func(_ *desk, ada *deskSession) *deskSession { ada.ask(`message {}`); return ada }, (*desk).backUpDisks},
		"a crash, under the next owner": {func(d *desk, ada *deskSession) *deskSession {
			d.move((*Worker).Kill)
			return ada
		}, (*desk).backUpDisks},
		"a drain, under both owners": {func(d *desk, ada *deskSession) *deskSession {
			d.move((*Worker).Drain)
			return ada
		}, (*desk).backUpDisks},
	} {
		inBothVersions(t, name, func(t *testing.T, d *desk) {
			d.w.Store.skipsRoll = true
			ada := d.arrive(d.asking("ada"))
			restore := c.backUp(d)
			resume := c.lose(d, ada).ticketed()
			restore()
			// Packets carry only the low half.
			rises := d.claim().Epoch > resume.Served && uint32(d.claim().Epoch) > uint32(resume.Served)
			d.w.Require(rises, "P3", "epoch %x follows %x", d.claim().Epoch, resume.Served)
			expect(t, "her resume", d.arrive(resume).closed.GetCode(), codeRejoin)
			back := d.arrive(ada.again("ada")).attached
			expect(t, "her meeting", back.GetLife(), ada.attached.GetLife())
		})
	}
}

// The drain's claim comes before the owner's Sync, so nothing has shown that the log went back.
func TestADrainFromAnOwnerThatIsAheadOfItsLogContinuesNoFeed(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.arrive(d.asking("ada"))
		restore := d.backUpDisks()
		ada.ask(`message {}`)
		resume := ada.ticketed()
		d.owner().shards.onLeader = func(int) {}
		restore()
		d.move((*Worker).Drain)
		d.w.Require(d.claim().Cause == logpb.Claim_CAUSE_DRAINED, "schedule", "the room moves by %v", d.claim())
		d.arrive(d.asking("bo")).ask(`message {}`)
		d.w.Require(d.arrive(resume).closed.GetCode() == codeRejoin, "P2", "her feed goes on in another log")
	})
}

func TestAPowerCutOfTheStoreCostsARoomNothing(t *testing.T) {
	inBothVersions(t, "it runs on", func(t *testing.T, d *desk) {
		ada := d.arrive(d.asking("ada"))
		ada.ask(`message {}`)
		epoch := d.claim().Epoch
		d.backUpDisks()()
		expect(t, "her change", ada.ask(`message {}`), 0)
		expect(t, "the epoch", d.claim().Epoch, epoch)
		for _, move := range []func(*Worker){(*Worker).Drain, (*Worker).Kill} {
			resume := ada.ticketed()
			d.move(move)
			expect(t, "she goes on", d.arrive(resume).attached.GetLife(), ada.attached.GetLife())
		}
		expect(t, "the next id", d.arrive(d.asking("bo")).attached.GetParticipant(), 2)
		expect(t, "the era", epochs.EraOf(d.claim()), 1)
	})
}

// stayAwake is the resume of a client whose connection has held through a new era.
func (s *deskSession) stayAwake() *deskSession {
	meetingID := s.attached.GetLife()
	return s.d.attach(&clusterpb.Attach{Secret: s.secret, Participant: s.attached.GetParticipant(), Position: s.position, MeetingId: meetingID, Served: meetingID, Recoverable: true})
}

// comesBack reports whether such a client is invited, and then gets in.
func (s *deskSession) comesBack(identity string) bool {
	return s.stayAwake().closed.GetCode() == codeRejoin && s.d.arrive(s.again(identity)).attached != nil
}

func TestOnlyANewEraRecoversASession(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada, _ := d.loseAReload()
		expect(t, "her resume", ada.stayAwake().closed.GetCode(), codeGone)
	})
}

func TestARecoveredSessionPassesNothingThatTheLogHas(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*desk)
		want      signalpb.Error_Code
	}{
		"nothing":                {func(*desk) {}, 0},
		"a snapshot and a crash": {func(d *desk) { d.w.Run(owner.SnapshotInterval + time.Second); d.move((*Worker).Kill) }, 0},
		"a second era":           {func(d *desk) { d.newEra(false) }, 0},
		"an end":                 {func(d *desk) { d.admin(`end {}`) }, codeGone},
		"the next meeting":       {func(d *desk) { d.admin(`end {}`); d.arrive(d.asking("bo")) }, codeGone},
		"her phone":              {func(d *desk) { d.arrive(d.asking("ada")) }, codeGone},
		"her phone's removal":    {func(d *desk) { d.arrive(d.asking("ada")); d.about("ada", `leave {}`) }, forbidden},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				ada := d.arrive(d.asking("ada"))
				d.newEra(true)
				expect(t, "her resume", ada.stayAwake().closed.GetCode(), codeRejoin)
				d.arrive(d.asking("host"))
				c.meanwhile(d)
				expect(t, "her join", d.arrive(ada.again("ada")).closed.GetCode(), c.want)
			})
		})
	}
}

// Her join took effect twice, since the first era came before its answer. The second era loses the second session.
func TestASessionIsRecoveredThoughTheLogHasAnEarlierOneWithItsSecret(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.arrive(d.asking("ada"))
		d.newEra(false)
		ada.attached = &signalpb.Attached{Life: d.claim().Epoch + 1, Participant: 7}
		d.newEra(false)
		expect(t, "she comes back", ada.comesBack("ada"), true)
	})
}

// The log has her session again, but does not know whose it was.
func TestARemovalHoldsAgainstASessionThatWasRecovered(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.arrive(d.asking("ada"))
		d.newEra(true)
		expect(t, "her gateway's resume", ada.stayAwake().closed.GetCode(), codeRejoin)
		d.about("ada", `leave {}`)
		d.w.Run(5 * time.Second)
		expect(t, "her rejoin with a fresh token", d.arrive(ada.again("ada")).closed.GetCode(), signalpb.Error_CODE_FORBIDDEN)
		expect(t, "a join that her app asks for", d.arrive(d.asking("ada")).attached != nil, true)
	})
}

// Her gateway had the answer to her join, and she had not. So the gateway resumes, and she repeats the join.
func TestARepeatOfARecoveredSessionsJoinIsNotToldThatTheMeetingHasEnded(t *testing.T) {
	atDesk(t, func(d *desk) {
		join := d.asking("ada")
		ada := d.arrive(join)
		d.newEra(true)
		expect(t, "her gateway's resume", ada.stayAwake().closed.GetCode(), codeRejoin)
		expect(t, "her repeat", d.arrive(join).closed.GetCode(), codeRejoin)
		d.admin(`end {}`)
		expect(t, "her repeat after the end", d.arrive(join).closed.GetEnded(), true)
	})
}

func TestALateCopyOfARecoveredSessionsJoinKeepsNobodyOut(t *testing.T) {
	atDesk(t, func(d *desk) {
		join := d.asking("ada")
		ada := d.arrive(join)
		d.newEra(true)
		expect(t, "her resume", ada.stayAwake().closed.GetCode(), codeRejoin)
		expect(t, "the copy gets in", d.arrive(join).attached != nil, false)
		expect(t, "she gets in", d.arrive(ada.again("ada")).attached != nil, true)
	})
}
