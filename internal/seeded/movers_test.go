//go:build !race

package seeded

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// leaveOnlySeat moves Ada out of a room for one, and returns the session that has her pass.
func (d *desk) leaveOnlySeat() *deskSession {
	ada := d.join(d.follower("ada"))
	d.admin(`policy{max_participants:1 empty_timeout:3600}`)
	d.admin(`move{to:"b" everybody:true}`)
	d.w.Until(func() bool { return ada.moved != nil })
	return ada
}

func TestTurningBackTakesNoRoomPastItsCap(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.leaveOnlySeat()
		expect(t, "a newcomer", d.join(d.pass("cy")).closed.GetCode(), signalpb.Error_CODE_LIMIT)
		expect(t, "her return", d.join(d.byPass(ada.moved, d)).closed, nil)
		expect(t, "the people in a room for one", d.state().Size(), 1)
	})
}

func TestANewcomerWaitsForTheSeatOfSomebodyWhoIsOnHerWay(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.leaveOnlySeat()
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
		b, ada := a.next("b"), a.leaveOnlySeat()
		a.owner().Inquire = func(*clusterpb.Inquiry) {}
		b.join(b.byPass(ada.moved, a)).ask(`leave{}`)
		a.move((*Worker).Kill)
		expect(t, "a newcomer", a.join(a.pass("cy")).closed, nil)
	})
}

func TestTheSeatOfAMoverWhoNeverArrivesLapses(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.leaveOnlySeat()
		d.w.Run(joining.PassMemory + 10*time.Second)
		expect(t, "a newcomer", d.join(d.pass("cy")).closed, nil)
		expect(t, "there were under 100 inquiries", d.w.Seen[inquiries] < 100, true)
	})
}

func TestLateNewsOfAnEarlierMoveFreesNoSeat(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.leaveOnlySeat()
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
