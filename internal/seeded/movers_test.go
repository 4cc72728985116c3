//go:build !race

package seeded

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// leaveOnlySeat moves somebody out of a room for one, and returns the session that has her pass.
func (d *desk) leaveOnlySeat(identity, to string) *deskSession {
	s := d.join(d.follower(identity))
	d.admin(`policy{max_participants:1 empty_timeout:3600}`)
	d.admin(`move{to:"` + to + `" everybody:true}`)
	d.w.Until(func() bool { return s.moved != nil })
	return s
}

func TestTurningBackTakesNoRoomPastItsCap(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.leaveOnlySeat("ada", "b")
		expect(t, "a newcomer", d.join(d.pass("cy")).closed.GetCode(), signalpb.Error_CODE_LIMIT)
		expect(t, "her return", d.join(d.byPass(ada.moved, d)).closed, nil)
		expect(t, "the people in a room for one", d.state().Size(), 1)
	})
}

func TestANewcomerWaitsForTheSeatOfSomebodyWhoIsOnHerWay(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.leaveOnlySeat("ada", "b")
		cy := a.sendCopy(a.asking("cy"))
		a.w.Run(200 * ms)
		b.join(b.byPass(ada.moved, a))
		a.w.Run(300 * ms)
		expect(t, "the newcomer is in", cy.attached != nil, true)
		expect(t, "a return with the used pass", a.join(a.byPass(ada.moved, a)).closed.GetCode(), signalpb.Error_CODE_LIMIT)
		asked := a.w.Seen[inquiries]
		a.w.Run(time.Minute)
		expect(t, "inquiries after her arrival", a.w.Seen[inquiries]-asked, 0)
	})
}

func TestASuccessorFreesTheSeatOfSomebodyWhoHasComeAndGone(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.leaveOnlySeat("ada", "b")
		a.owner().Inquire = func(*clusterpb.Inquiry) {}
		b.join(b.byPass(ada.moved, a)).ask(`leave{}`)
		a.move((*Worker).Kill)
		expect(t, "a newcomer", a.join(a.pass("cy")).closed, nil)
	})
}

func TestTheSeatOfAMoverWhoNeverArrivesLapses(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.leaveOnlySeat("ada", "b")
		d.w.Run(joining.PassMemory + 10*time.Second)
		expect(t, "a newcomer", d.join(d.pass("cy")).closed, nil)
		expect(t, "there were under 100 inquiries", d.w.Seen[inquiries] < 100, true)
	})
}

func TestLateNewsOfAnEarlierMoveFreesNoSeat(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.leaveOnlySeat("ada", "b")
		first := a.state().Movers()["b"]
		b.join(b.byPass(ada.moved, a)).sendTo(a)
		a.admin(`move{to:"b" everybody:true}`)
		a.w.Gateways[0].tell(&clusterpb.Command{Room: a.room, Arrived: first}, func(*clusterpb.FromWorker) {})
		expect(t, "a newcomer", a.join(a.pass("cy")).closed.GetCode(), signalpb.Error_CODE_LIMIT)
	})
}

func TestTheOnlyPassDoesNotStartAnEndedBreakoutAgain(t *testing.T) {
	for name, meanwhile := range map[string]func(*desk){
		"with no fault":                  func(*desk) {},
		"after a crash":                  func(a *desk) { a.move((*Worker).Kill) },
		"once the first meeting is over": func(a *desk) { a.admin(`end{}`) },
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(a *desk) {
				b, ada := a.next("b"), a.join(a.follower("ada"))
				b.join(b.pass("host"))
				a.admin(`move{to:"b" everybody:true}`)
				b.admin(`end{}`)
				meanwhile(a)
				a.w.Run(joining.PassMemory + joining.PassLife)
				expect(t, "her pass", b.join(b.byPass(ada.moved, a)).closed.GetCode(), forbidden)
				a.w.Run(joining.PassMemory)
				expect(t, "the breakout still has a log", b.claim() != nil, false)
			})
		})
	}
}

func TestTwoFullRoomsCanSwapPeople(t *testing.T) {
	atDesk(t, func(a *desk) {
		b := a.next("b")
		ada, bob := a.leaveOnlySeat("ada", "b"), b.leaveOnlySeat("bob", a.room)
		expect(t, "Ada's pass", b.join(b.byPass(ada.moved, a)).closed, nil)
		expect(t, "Bob's pass", a.join(a.byPass(bob.moved, b)).closed, nil)
	})
}

func turnBackPastAMover(t *testing.T, after time.Duration) {
	atDesk(t, func(a *desk) {
		c := a.next("c")
		bob, ada, join := c.leaveOnlySeat("bob", a.room), a.leaveOnlySeat("ada", "b"), a.asking("bob")
		join.Admission = a.byPass(bob.moved, c)
		a.sendCopy(join)
		a.w.Run(after)
		expect(t, "her return", a.join(a.byPass(ada.moved, a)).closed, nil)
		a.w.Run(2 * time.Second)
		expect(t, "the people in a room for one", a.state().Size(), 1)
	})
}

func TestAMoverLeavesHerSeatToSomebodyWhoTurnsBackAtOnce(t *testing.T) {
	turnBackPastAMover(t, 500*ms)
}

// The room cannot tell her from somebody who waits for that mover's own seat.
func TestAMoverLeavesHerSeatToSomebodyWhoTurnsBackLate(t *testing.T) {
	knownbug.Expect(t, "the people in a room for one: got 2")
	turnBackPastAMover(t, 2*time.Second)
}

func TestASeatIsFreedThoughTheOtherMeetingHasEndedSince(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.leaveOnlySeat("ada", "b")
		inquire := a.owner().Inquire
		a.owner().Inquire = func(*clusterpb.Inquiry) {}
		b.join(b.byPass(ada.moved, a))
		b.admin(`end{}`)
		a.owner().Inquire = inquire
		expect(t, "a newcomer", a.join(a.pass("cy")).closed, nil)
	})
}

func TestShowingSomebodyWhoHasYetToHearThatSheIsHiddenNeedsASeat(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.follower("ada")).hangUp()
		d.admin(`policy{max_participants:1}`)
		expect(t, "hiding her", d.about("ada", `grants{hidden:true}`), 0)
		expect(t, "a newcomer", d.join(d.pass("cy")).closed, nil)
		expect(t, "muting her", d.about("ada", `grants{message:false}`), 0)
		expect(t, "showing her", d.about("ada", `grants{hidden:false}`), signalpb.Error_CODE_LIMIT)
	})
}

func TestADeviceThatMissedAMoveGivesWayToALaterOne(t *testing.T) {
	for name, hangsUp := range map[string]bool{"with the same token": false, "that has left again": true} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(a *desk) {
				b, token := a.next("b"), a.follower("ada")
				laptop := a.join(token)
				a.admin(`move{to:"b" everybody:true}`)
				a.w.Run(time.Second)
				join := b.asking("ada")
				join.Admission.IssuedUs, join.Admission.ExpiresUs = token.IssuedUs, token.ExpiresUs
				if phone := b.arrive(join); hangsUp {
					phone.ask(`leave{}`)
				}
				expect(t, "her laptop is told that it was replaced", b.join(b.byPass(laptop.moved, a)).closed.GetReplaced(), true)
			})
		})
	}
}

func TestAMoveIsDatedAfterTheOneThatBroughtHer(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.leaveOnlySeat("ada", "b")
		ada.moved.MovedUs += 5e6
		there := b.join(b.byPass(ada.moved, a))
		there.sendTo(a)
		expect(t, "the second move is the later", there.moved.MovedUs > ada.moved.MovedUs, true)
	})
}

func TestAPassOpensASavedRoomThatNobodyHadComeTo(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.join(a.follower("ada"))
		b.command(&clusterpb.Command{Create: true, Change: changeOf(`policy{locked:true}`)})
		a.admin(`move{to:"b" everybody:true}`)
		a.w.Run(40 * time.Second)
		host := b.pass("host")
		host.Grants.Moderate = true
		b.join(host)
		expect(t, "her pass", b.join(b.byPass(ada.moved, a)).closed, nil)
	})
}

// A World has one shard, so lost inquiries stand for an outage of the first room's alone.
func TestAPassStartsNoEndedBreakoutThatNoInquiryHasReached(t *testing.T) {
	knownbug.Expect(t, "she is in the ended breakout: got true")
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.join(a.follower("ada"))
		b.join(b.pass("host"))
		a.owner().Inquire = func(*clusterpb.Inquiry) {}
		a.admin(`move{to:"b" everybody:true}`)
		b.admin(`end{}`)
		a.w.Run(time.Minute)
		expect(t, "she is in the ended breakout", b.join(b.byPass(ada.moved, a)).attached != nil, false)
	})
}

func TestTheAppCanFillASeatThatItHasJustEmptied(t *testing.T) {
	atDesk(t, func(d *desk) {
		token := d.viewer("cy")
		token.Transport.FollowsMoves = true
		d.join(token)
		d.leaveOnlySeat("ada", "b")
		expect(t, "showing a viewer", d.about("cy", `grants{hidden:false}`), 0)
	})
}

func TestADeviceThatMissedAMoveGivesWayToAHiddenStayThatHasEnded(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, laptop := a.next("b"), a.join(a.follower("ada"))
		a.admin(`move{to:"b" everybody:true}`)
		a.w.Run(time.Second)
		phone := b.asking("ada")
		phone.Admission.Grants = b.viewer("ada").Grants
		b.arrive(phone).ask(`leave{}`)
		expect(t, "her laptop gets in", b.join(b.byPass(laptop.moved, a)).attached != nil, false)
	})
}
