//go:build !race

package seeded

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (s *Store) betweenLeaders(work func()) {
	s.Depose(time.Second)
	s.w.Run(time.Second - ms/2)
	work()
	s.w.Run(5 * time.Second)
}

func (s *Store) commitChange(change func(*roomlog.PendingBatch)) {
	batch := roomlog.NewPendingBatch(s.table)
	batch.Begin(s.micros())
	change(batch)
	s.commit(batch.Batch())
}

// newEra has the store begin one. If that loses the room, its owner dies too.
func (d *desk) newEra(losesRoom bool) {
	s := d.w.Store
	s.betweenLeaders(func() {
		if losesRoom {
			writer := roomlog.Writer{Room: d.room, Epoch: d.claim().Epoch, Worker: d.claim().Owner.Id}
			d.owner().Kill()
			s.commitChange(func(b *roomlog.PendingBatch) {
				floor := b.Header.Floor
				d.w.Require(b.Delete(writer) == nil, "schedule", "the room stays")
				b.Header.Floor = floor // A copy that lacks a room lacks its deletion too.
			})
		}
		s.commit(fence(s.table, epochs.GenerationAt(d.w.clock()), s.micros(), 0))
	})
}

// wake is a resume with the ticket of the join.
func (s *deskSession) wake() *deskSession {
	meetingID := s.attached.GetLife()
	return s.d.attach(&clusterpb.Attach{Secret: s.secret, Participant: s.attached.GetParticipant(), Position: s.position, MeetingId: meetingID, Served: meetingID})
}

// again is the join that the session's client makes by itself, with a fresh token.
func (s *deskSession) again(identity string) *clusterpb.Attach {
	join := s.d.asking(identity)
	join.Admission.Previous = &signalpb.PreviousStay{Life: s.attached.GetLife(), Participant: s.attached.GetParticipant()}
	return join
}

func TestOnlyASessionThatNothingHasEndedIsContinued(t *testing.T) {
	interruptions := map[string]func(d *desk, meanwhile func()){
		"a time-out":    func(d *desk, meanwhile func()) { d.w.Run(owner.ResumeWindow + 3*owner.TickInterval); meanwhile() },
		"before an era": func(d *desk, meanwhile func()) { meanwhile(); d.newEra(false) },
		"after an era":  func(d *desk, meanwhile func()) { d.newEra(false); meanwhile() },
		"a time-out, then two": func(d *desk, meanwhile func()) {
			d.w.Run(2 * owner.ResumeWindow)
			d.newEra(false)
			d.newEra(false)
			meanwhile()
		},
		"after a break": func(d *desk, meanwhile func()) { d.breakLog(); meanwhile() },
	}
	for what, c := range map[string]struct {
		meanwhile    func(*desk)
		resume, join signalpb.Error_Code
	}{
		"nothing":          {func(*desk) {}, codeRejoin, 0},
		"the end":          {func(d *desk) { d.admin(`end {}`) }, codeGone, codeGone},
		"the next meeting": {func(d *desk) { d.admin(`end {}`); d.join(d.admission("carol")) }, codeGone, codeGone},
		"a later meeting":  {func(d *desk) { d.admin(`end {}`); d.w.Run(45 * time.Second); d.join(d.admission("carol")) }, codeGone, codeGone},
		"her phone":        {func(d *desk) { d.arrive(d.asking("ada")) }, codeGone, codeGone},
		"her phone, gone":  {func(d *desk) { d.join(d.admission("ada")).ask(`leave {}`) }, codeGone, codeGone},
		"her removal":      {func(d *desk) { d.about("ada", `leave {}`) }, codeGone, forbidden},
	} {
		for when, interrupt := range interruptions {
			t.Run(what+", "+when, func(t *testing.T) {
				atDesk(t, func(d *desk) {
					d.join(d.admission("host"))
					ada := d.arrive(d.asking("ada"))
					ada.hangUp()
					interrupt(d, func() { c.meanwhile(d) })
					if when == "after a break" {
						ada.position = 100 // She has read what was lost.
					}
					d.move((*Worker).Kill)
					expect(t, "her resume", ada.wake().closed.GetCode(), c.resume)
					expect(t, "her join", d.arrive(ada.again("ada")).closed.GetCode(), c.join)
				})
			})
		}
	}
}

func TestOnlyTheFirstMeetingOfAnEraContinuesOneThatWasLost(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*desk)
		welcome   bool
	}{
		"at once":          {func(*desk) {}, true},
		"the next meeting": {func(d *desk) { d.join(d.admission("bo")); d.admin(`end {}`) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				ada, eve := d.arrive(d.asking("ada")), d.arrive(d.asking("eve"))
				d.newEra(true)
				c.meanwhile(d)
				d.arrive(d.asking("eve"))
				expect(t, "Ada is invited", ada.stayAwake().closed.GetCode() == codeRejoin, c.welcome)
				expect(t, "she gets in", d.arrive(ada.again("ada")).attached != nil, c.welcome)
				eve.stayAwake()
				expect(t, "Eve's laptop, after her phone", d.arrive(eve.again("eve")).closed.GetCode(), codeGone)
			})
		})
	}
}

func TestAMeetingGoesOnThoughTheLogHasGoneBackToTheEndOfTheLast(t *testing.T) {
	atDesk(t, func(d *desk) {
		bo := d.arrive(d.asking("bo"))
		d.admin(`end {}`)
		lost := func(id uint32) *deskSession {
			return &deskSession{d: d, secret: d.asking("").Secret, attached: &signalpb.Attached{Life: bo.attached.Life + 1, Participant: id}, position: 20}
		}
		d.newEra(false)
		for identity, s := range map[string]*deskSession{"ada": lost(2), "eve": lost(3)} {
			expect(t, "Bo's resume", bo.stayAwake().closed.GetCode(), codeGone)
			expect(t, "her resume", s.stayAwake().closed.GetCode(), codeRejoin)
			expect(t, "she gets in", d.arrive(s.again(identity)).attached != nil, true)
		}
	})
}

func TestAMuteHoldsThroughAnyNumberOfRejoins(t *testing.T) {
	const second = `publish {source: SOURCE_MICROPHONE codec: CODEC_OPUS mid: "b" layers {}}`
	atDesk(t, func(d *desk) {
		ada := d.arrive(d.asking("ada"))
		ada.ask(publishMicrophone)
		ada.ask(second)
		d.admin(`mute {track: 2 muted: true}`)
		d.admin(`mute {track: 3 muted: true}`)
		d.newEra(false)
		d.arrive(ada.again("ada")) // Its answer is lost.
		back := d.arrive(ada.again("ada"))
		d.w.Run(3 * time.Minute)
		expect(t, "her tracks", back.ask(publishMicrophone)+back.ask(second), 0)
		for _, track := range d.state().Tracks() {
			expect(t, track.Mid+" is muted", track.Muted, true)
		}
	})
}

func TestAResumeWithoutATicketCrossesNoBreak(t *testing.T) {
	atDesk(t, func(d *desk) {
		host, ada := d.join(d.admission("host")), d.join(d.admission("ada"))
		d.breakLog()
		bo, host := d.join(d.admission("bo")), host.resume()
		host.ask(`message {}`)
		ada.position = host.position // She read this far in the history that was lost.
		expect(t, "her resume", ada.resume().closed.GetCode(), codeRejoin)
		expect(t, "that of somebody who joined since", bo.resume().attached != nil, true)
	})
}

// The lost lineage had the break's epoch too, and the room has since moved past it.
func TestAResumeFromALostClaimCrossesNoBreak(t *testing.T) {
	atDesk(t, func(d *desk) {
		host, ada := d.join(d.admission("host")), d.join(d.admission("ada"))
		d.breakLog()
		claim := d.claim()
		host, _ = host.resume(), ada.resume()
		host.ask(`message {}`)
		d.w.Run(owner.SnapshotInterval + time.Second)
		d.move((*Worker).Drain)
		resume := func(worker uint64) *deskSession {
			return d.attach(&clusterpb.Attach{Secret: ada.secret, Participant: ada.attached.GetParticipant(), Position: host.position, Served: claim.Epoch, ServedBy: worker})
		}
		expect(t, "one from this log's claim", resume(claim.Owner.Id).attached != nil, true)
		expect(t, "one from the lost claim", resume(claim.Owner.Id+100).closed.GetCode(), codeRejoin)
	})
}

func TestAGuestWaitsOnInARoomThatHasLostItsPolicy(t *testing.T) {
	atDesk(t, func(d *desk) {
		meetingID := d.join(d.admission("host")).attached.GetLife()
		d.newEra(true)
		d.join(d.admission("host"))
		held, returning := d.asking("gus"), d.asking("hal")
		knock := func(join *clusterpb.Attach) *deskSession {
			join.Room, join.Epoch = d.room, d.claim().Epoch
			s := d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: join}})
			d.w.Run(300 * ms)
			return s
		}
		held.Admission.CarriedOver, returning.Admission.Previous = true, &signalpb.PreviousStay{Life: meetingID}
		expect(t, "they get in", knock(held).attached != nil || knock(returning).attached != nil, false)
		d.move((*Worker).Kill)
		held.Admission.CarriedOver = false
		gus := knock(held)
		expect(t, "he gets in under the next owner", gus.attached != nil, false)
		gus.hangUp()
		d.w.Run(3 * owner.GuestWindow)
		gus = knock(held)
		expect(t, "he gets in once he has been off the list", gus.attached != nil, false)
		d.admin(`policy {waiting_room: false}`)
		d.w.Run(300 * ms)
		expect(t, "he gets in by the policy", gus.attached != nil, true)
	})
}

type retiredKeys struct{ plainKeys }

func (retiredKeys) Open([]byte, []byte) ([]byte, error) {
	return nil, errors.New("the key was retired")
}

func TestAMessageUnderARetiredKeyInvitesNobodyBackWhoWasRemoved(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("host"))
		eve := d.join(d.admission("eve"))
		eve.hangUp()
		d.about("eve", `message {topic: "private"}`)
		d.about("eve", `leave {}`)
		for _, sw := range d.w.Workers {
			sw.Keys = retiredKeys{}
		}
		d.move((*Worker).Kill)
		expect(t, "her resume", eve.resume().closed.GetCode(), codeGone)
	})
}

func TestARemovalThatANewEraOvertookFollowsTheMeeting(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("host"))
		eve := d.arrive(d.asking("eve"))
		remove := func(implied bool) signalpb.Error_Code {
			command := &clusterpb.Command{Identity: "eve", Change: changeOf(`leave {}`), MeetingId: eve.attached.GetLife(), MeetingIdImplied: implied}
			return d.command(command).GetRejected().GetCode()
		}
		d.newEra(false)
		d.arrive(eve.again("eve"))
		expect(t, "one that names the last meeting", remove(false), signalpb.Error_CODE_NOT_FOUND)
		expect(t, "one that names none", remove(true), 0)
		d.admin(`end {}`)
		d.join(d.admission("eve"))
		expect(t, "that one, in the next meeting", remove(true), signalpb.Error_CODE_NOT_FOUND)
	})
}

func TestWhatTheLogHasOfAnEarlierSessionKeepsNobodyOut(t *testing.T) {
	for name, c := range map[string]struct {
		before         string
		laterMeetingID uint64
		id             uint32
		afterwards     signalpb.Error_Code
	}{
		"in a lost meeting, with a lower id": {laterMeetingID: 5, id: 1},
		"let back after a removal":           {before: `leave {}`, id: 3},
		"removed after the era":              {id: 3, afterwards: forbidden},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.join(d.admission("host"))
				ada := d.arrive(d.asking("ada"))
				if c.before != "" {
					d.about("ada", c.before)
				}
				ada.attached.Life, ada.attached.Participant = ada.attached.Life+c.laterMeetingID, c.id
				ada.secret = d.asking("").Secret
				d.newEra(false)
				ada.stayAwake()
				if c.afterwards != 0 {
					d.about("ada", `leave {}`)
					d.w.Run(time.Second)
				}
				expect(t, "her join", d.arrive(ada.again("ada")).closed.GetCode(), c.afterwards)
			})
		})
	}
}

func TestAGuestsSleepingLaptopReplacesNoPhoneInANewEra(t *testing.T) {
	atDesk(t, func(d *desk) {
		meetingID := d.join(d.admission("host")).attached.GetLife()
		laptop := d.asking("ada")
		d.wait(laptop).hangUp()
		d.newEra(false)
		d.arrive(d.asking("ada"))
		again := d.asking("ada")
		laptop.MeetingId, again.Admission.Previous = meetingID, &signalpb.PreviousStay{Life: meetingID}
		expect(t, "her repeated join", d.arrive(laptop).closed.GetCode(), codeGone)
		expect(t, "one after a REJOIN", d.arrive(again).closed.GetCode(), codeGone)
	})
}

func TestAMeetingWhoseLogWentBeforeAnEraIsNotTakenUpAgain(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.arrive(d.asking("ada"))
		d.endAndForget()
		d.newEra(false)
		d.join(d.admission("carol"))
		d.w.Run(owner.SnapshotInterval + time.Second)
		d.move((*Worker).Kill)
		expect(t, "her resume", ada.wake().closed.GetCode(), codeGone)
		expect(t, "she is in the next meeting", d.arrive(ada.again("ada")).attached != nil, false)
	})
}

func TestAMeetingWhoseEndWasLostIsNotTakenUpAgain(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.arrive(d.asking("ada"))
		d.admin(`end {}`)
		d.newEra(true)
		d.join(d.admission("carol"))
		expect(t, "her resume", ada.wake().closed.GetCode(), codeGone)
		expect(t, "she is in the next meeting", d.arrive(ada.again("ada")).attached != nil, false)
	})
}

func TestAMeetingThatOneEraLostGoesOnInTheNext(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.arrive(d.asking("ada"))
		d.newEra(true)
		d.newEra(false)
		expect(t, "she gets in", ada.comesBack("ada"), true)
	})
}

func TestTwoErasBeforeAnyOwnerRunsInviteThoseWhoseJoinsWereLost(t *testing.T) {
	atDesk(t, func(d *desk) {
		meetingID, s := d.arrive(d.asking("host")).attached.GetLife(), d.w.Store
		s.betweenLeaders(func() {
			for range 2 {
				s.commit(fence(s.table, max(epochs.GenerationAt(d.w.clock()), s.table.Header().Era+1), s.micros(), 0))
			}
		})
		lost := &deskSession{d: d, secret: d.asking("").Secret, attached: &signalpb.Attached{Life: meetingID, Participant: 2}, position: 20}
		expect(t, "her resume", lost.stayAwake().closed.GetCode(), codeRejoin)
	})
}

// The store has gone back to before her join, and gives her id to a newcomer before an era is declared.
func TestANewEraInvitesSomebodyWhoseIDWasGivenOutAgain(t *testing.T) {
	atDesk(t, func(d *desk) {
		meetingID := d.arrive(d.asking("host")).attached.GetLife()
		d.breakLog()
		id := d.arrive(d.asking("newcomer")).attached.GetParticipant()
		d.newEra(false)
		lost := &deskSession{d: d, secret: d.asking("").Secret, attached: &signalpb.Attached{Life: meetingID, Participant: id}, position: 20}
		expect(t, "her resume", lost.stayAwake().closed.GetCode(), codeRejoin)
	})
}

func TestANewEraInvitesSomebodyWhoJoinedUnderTheFirstVersion(t *testing.T) {
	atDesk(t, func(d *desk) {
		admission := d.admission("ada")
		admission.IssuedUs, admission.ExpiresUs = 0, 0 // It logged nothing of a token.
		ada := d.join(admission)
		d.newEra(false)
		expect(t, "her resume", ada.wake().closed.GetCode(), codeRejoin)
	})
}

func TestAChangeOfShardsLosesNoMeeting(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.arrive(d.asking("ada"))
		d.endAndForget()
		lift := func(b *roomlog.PendingBatch) {
			b.Header.Floor = uint64(epochs.FirstEpoch(epochs.GenerationAt(d.w.clock())))
		}
		d.w.Store.betweenLeaders(func() { d.w.Store.commitChange(lift) })
		d.join(d.admission("carol"))
		expect(t, "her resume", ada.wake().closed.GetCode(), codeGone)
		expect(t, "her join", d.arrive(ada.again("ada")).closed.GetCode(), codeGone)
	})
}

func TestSessionsOfTwoLostLogsAreToldApartThoughTheirIdsAreAlike(t *testing.T) {
	for name, laptopFirst := range map[string]bool{"her phone first": false, "her laptop first": true} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				laptop := d.arrive(d.asking("ada"))
				d.newEra(true)
				phone := d.arrive(d.asking("ada"))
				d.newEra(true)
				laptop.stayAwake()
				if laptopFirst {
					d.arrive(laptop.again("ada"))
				}
				expect(t, "her phone gets in", phone.comesBack("ada"), true)
				expect(t, "her laptop", d.arrive(laptop.again("ada")).closed.GetCode(), codeGone)
			})
		})
	}
}

func TestARejoinWhoseAnswerAnOlderGatewayLostKeepsNobodyOut(t *testing.T) {
	for name, away := range map[string]time.Duration{"at once": 0, "after a time-out": 2 * owner.ResumeWindow} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.join(d.admission("host"))
				ada := d.arrive(d.asking("ada"))
				d.join(d.admission("ada")).hangUp() // Such a gateway passes on neither the age nor the last session.
				d.w.Run(away)
				expect(t, "her next try gets in", d.arrive(ada.again("ada")).attached != nil, true)
			})
		})
	}
}

func (d *desk) timeOut() { d.w.Run(owner.ResumeWindow + 3*owner.TickInterval) }

func TestALogThatAnEraFindsUnopenedTakesNoLateJoin(t *testing.T) {
	atDesk(t, func(d *desk) {
		late, s := d.asking("ada"), d.w.Store
		s.betweenLeaders(func() {
			s.commitChange(func(b *roomlog.PendingBatch) { b.Claim(d.room, d.w.Workers[0].self, logpb.Claim_CAUSE_CREATED) })
			s.commit(fence(s.table, epochs.GenerationAt(d.w.clock()), s.micros(), 0))
		})
		expect(t, "a join from before the era", d.arrive(late).closed.GetCode(), codeRejoin)
	})
}
