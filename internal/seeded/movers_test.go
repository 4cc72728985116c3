//go:build !race

package seeded

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// leaveOnlySeat moves somebody out of a room for one, and returns the session that has her transfer token.
func (d *desk) leaveOnlySeat(identity, to string) *deskSession {
	s := d.join(d.follower(identity))
	d.admin(`policy{max_participants:1 empty_timeout:3600}`)
	d.admin(`move{to:"` + to + `" everybody:true}`)
	d.w.Until(func() bool { return s.moved != nil })
	return s
}

func TestTheOnlyTransferTokenDoesNotStartAnEndedBreakoutAgain(t *testing.T) {
	for name, meanwhile := range map[string]func(*desk){
		"with no fault":                  func(*desk) {},
		"after a crash":                  func(a *desk) { a.move((*Worker).Kill) },
		"once the first meeting is over": func(a *desk) { a.admin(`end{}`) },
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(a *desk) {
				b, ada := a.next("b"), a.join(a.follower("ada"))
				b.join(b.admission("host"))
				a.admin(`move{to:"b" everybody:true}`)
				b.admin(`end{}`)
				meanwhile(a)
				a.w.Run(joining.TransferTokenMemory + joining.TransferTokenLifetime)
				expect(t, "her pass", b.join(b.byTransferToken(ada.moved, a)).closed.GetCode(), forbidden)
				a.w.Run(joining.TransferTokenMemory)
				expect(t, "the breakout still has a log", b.claim() != nil, false)
			})
		})
	}
}

func TestShowingSomebodyWhoHasYetToHearThatSheIsHiddenNeedsASeat(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.follower("ada")).hangUp()
		d.admin(`policy{max_participants:1}`)
		expect(t, "hiding her", d.about("ada", `grants{hidden:true}`), 0)
		expect(t, "a newcomer", d.join(d.admission("cy")).closed, nil)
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
				expect(t, "her laptop is told that it was replaced", b.join(b.byTransferToken(laptop.moved, a)).closed.GetReplaced(), true)
			})
		})
	}
}

func TestATransferTokenOpensASavedRoomThatNobodyHadComeTo(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.join(a.follower("ada"))
		b.command(&clusterpb.Command{Create: true, Change: changeOf(`policy{locked:true}`)})
		a.admin(`move{to:"b" everybody:true}`)
		a.w.Run(40 * time.Second)
		host := b.admission("host")
		host.Grants.Moderate = true
		b.join(host)
		expect(t, "her pass", b.join(b.byTransferToken(ada.moved, a)).closed, nil)
	})
}

func TestATransferTokenStartsNoEndedBreakoutThatNoInquiryHasReached(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.join(a.follower("ada"))
		b.join(b.admission("host"))
		a.admin(`move{to:"b" everybody:true}`)
		a.owner().Invite = func(*clusterpb.Invite) {} // It stands for an outage of the first room's shard.
		b.admin(`end{}`)
		a.w.Run(time.Minute)
		expect(t, "she is in the ended breakout", b.join(b.byTransferToken(ada.moved, a)).attached != nil, false)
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

func TestADeviceThatMissedAMoveGivesWayToAHiddenSessionThatHasEnded(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, laptop := a.next("b"), a.join(a.follower("ada"))
		a.admin(`move{to:"b" everybody:true}`)
		a.w.Run(time.Second)
		phone := b.asking("ada")
		phone.Admission.Grants = b.viewer("ada").Grants
		b.arrive(phone).ask(`leave{}`)
		expect(t, "her laptop gets in", b.join(b.byTransferToken(laptop.moved, a)).attached != nil, false)
	})
}
