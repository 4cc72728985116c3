//go:build !race

package seeded

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestABreakoutsTokenLiftsNoMuteOfTheClass(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.join(a.follower("ada"))
		a.about("ada", `grants{microphone:false}`)
		ada.sendTo(b)
		ada = b.reloadAsModerator()
		for _, to := range []*desk{a, a.next("c"), b, a} {
			ada = ada.sendTo(to)
			expect(t, "she may talk in "+to.room, ada.mayTalk(), false)
		}
		a.w.Run(time.Second)
		expect(t, "she may talk after a reload", a.join(a.follower("ada")).mayTalk(), false)
		expect(t, "she may talk with another token for the class", a.reloadAsModerator().mayTalk(), true)
	})
}

func TestAMuteMustBeLiftedInTheRoomThatMadeIt(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.join(a.follower("ada"))
		a.about("ada", `grants{microphone:false}`)
		ada.sendTo(b)
		b.about("ada", `grants{microphone:true}`)
		ada = b.reloadAsModerator()
		expect(t, "she may talk in the breakout", ada.mayTalk(), true)
		ada = ada.sendTo(a)
		expect(t, "she may talk in the class", ada.mayTalk(), false)

		ada.sendTo(b)
		a.w.Run(time.Second)
		expect(t, "she may talk after another trip", b.join(b.follower("ada")).sendTo(a).mayTalk(), false)
	})
}

func TestABreakoutRevivesNoMuteThatTheClassHasEnded(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.join(a.follower("ada"))
		a.about("ada", `grants{microphone:false}`)
		ada.sendTo(b)
		b.join(b.follower("ada")).sendTo(a)
		expect(t, "she may talk", a.reloadAsModerator().sendTo(b).mayTalk(), true)
	})
}

func TestATransferTokenStaysSmallAfterManyLongKeysWereDeleted(t *testing.T) {
	atDesk(t, func(a *desk) {
		ada, key := a.join(a.follower("ada")), ""
		for i := range 64 {
			key = fmt.Sprint(strings.Repeat("k", 1100), i)
			expect(t, "a deletion", a.about("ada", fmt.Sprintf(`attributes{values{key:%q value:""}}`, key)), 0)
		}
		ada.sendTo(a.next("b"))
		expect(t, "her pass is under 16 KiB", proto.Size(ada.moved) < 16<<10, true)
		expect(t, "it has the last deletion", ada.moved.Decided.AttributeOverrides[key] != nil, true)
	})
}

// revisitBreakout makes some changes about Ada, and returns her session after a trip to one breakout in this lesson and in the next.
func (d *desk) revisitBreakout(changes ...string) *deskSession {
	b, token := d.next("b"), d.follower("ada")
	ada := d.join(token)
	b.join(b.admission("host"))
	for _, change := range changes {
		d.about("ada", change)
	}
	ada.sendTo(b).sendTo(d)
	d.admin(`end{}`)
	return d.join(token).sendTo(b).sendTo(d)
}

func TestABreakoutRevivesNoPromotionOfAnEarlierLesson(t *testing.T) {
	atDesk(t, func(d *desk) {
		expect(t, "she moderates", d.revisitBreakout(`grants{moderate:true}`).attached.Grants.Moderate, false)
	})
}

func TestABreakoutRevivesNoMuteOrRoleOfAnEarlierLesson(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.revisitBreakout(`grants{microphone:false}`, `attributes{values{key:"role" value:"leader"}}`)
		expect(t, "her role and her microphone", fmt.Sprint(ada.shown().GetAttributes(), ada.mayTalk()), "map[] true")
	})
}

func (d *desk) raiseHandThatWasLoweredIn(other *desk) *deskSession {
	ada := other.join(other.follower("ada"))
	other.about("ada", `attributes{values{key:"hand" value:""}}`)
	ada.ask(`leave{}`)
	ada = d.join(d.follower("ada"))
	ada.ask(`attributes{values{key:"hand" value:"up"}}`)
	return ada
}

func TestAnOldDeletionErasesNoAttributeOfHerOwnAtAMove(t *testing.T) {
	atDesk(t, func(a *desk) {
		b := a.next("b")
		ada := a.raiseHandThatWasLoweredIn(b).sendTo(b)
		expect(t, "her attributes", fmt.Sprint(ada.shown().GetAttributes()), "map[hand:up]")
	})
}

func TestSomebodyWhoIsRemovedBeforeSheHearsOfHerMoveIsToldSo(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.follower("ada"))
		ada.hangUp()
		d.admin(`move{to:"b" everybody:true}`)
		d.about("ada", `leave{}`)
		events := ada.resume().events
		expect(t, "the reason", events[len(events)-1].GetLeft().GetReason(), signalpb.Leave_REASON_REMOVED)
	})
}

func TestARejoinByATransferTokenBringsBackNoAttributeOfAReplacedToken(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, token := a.next("b"), a.signed("ada", "role", "teacher")
		token.Transport.FollowsMoves = true
		first := a.join(token)
		session := first.sendTo(b).session()
		byToken, byTransferToken := b.signed("ada", "role", "pupil"), b.byTransferToken(first.moved, a)
		byToken.Previous = session
		byTransferToken.Previous = b.join(byToken).session()
		expect(t, "her role", b.join(byTransferToken).shown().GetAttributes()["role"], "pupil")
	})
}

func TestATransferTokenBringsBackNoAttributeThatWasDeletedAfterItsMove(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, first := a.next("b"), a.join(a.follower("ada"))
		first.ask(`attributes{values{key:"hand" value:"up"}}`)
		first.sendTo(b)
		b.about("ada", `attributes{values{key:"hand" value:""}}`)
		ada := b.join(b.byTransferToken(first.moved, a))
		expect(t, "her attributes", fmt.Sprint(ada.shown().GetAttributes()), "map[]")
		ada = ada.rejoinShowing(first, a.admission("ada").Grants)
		expect(t, "those after a rejoin", fmt.Sprint(ada.shown().GetAttributes()), "map[]")
	})
}

func TestComingThroughALobbyAgainShedsNoMuteOfTheRoomsOwn(t *testing.T) {
	atDesk(t, func(a *desk) {
		lobby, b := a.next("lobby"), a.next("b")
		comeAgain := func() *deskSession {
			lobby.admin(`end{}`)
			return lobby.join(lobby.follower("ada")).sendTo(a)
		}
		ada := lobby.join(lobby.follower("ada"))
		lobby.about("ada", `grants{microphone:false}`)
		ada.sendTo(a).ask(`leave{}`)
		ada = comeAgain()
		expect(t, "she has shed the mute of the lobby's last meeting", ada.mayTalk(), true)

		a.about("ada", `grants{microphone:false}`)
		ada = ada.sendTo(b)
		b.about("ada", `grants{microphone:false}`)
		ada.sendTo(a).sendTo(b).ask(`leave{}`)
		expect(t, "she has shed one that a breakout had repeated", comeAgain().mayTalk(), false)
	})
}

func TestAnOldDeletionErasesNoAttributeOfHerOwnAtARejoin(t *testing.T) {
	atDesk(t, func(a *desk) {
		b := a.next("b")
		first := a.raiseHandThatWasLoweredIn(b)
		ada := first.sendTo(b).rejoinShowing(first, a.admission("ada").Grants)
		expect(t, "her attributes", fmt.Sprint(ada.shown().GetAttributes()), "map[hand:up]")
	})
}
