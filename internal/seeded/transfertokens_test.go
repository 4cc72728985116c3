//go:build !race

package seeded

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (s *deskSession) mayTalk() bool {
	return room.MayPublish(s.attached.GetGrants(), signalpb.Source_SOURCE_MICROPHONE)
}

func (s *deskSession) session() *signalpb.PreviousStay {
	return &signalpb.PreviousStay{Life: s.attached.Life, Participant: s.attached.Participant}
}

func TestABreakoutsDecisionsHoldThoughTheAppsClockIsAhead(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, token := a.next("b"), a.follower("ada")
		token.IssuedUs += 20e6
		ada := a.join(token)
		a.w.Run(25 * time.Second) // Her token no longer shows it.
		a.about("ada", `grants{microphone:true}`)
		a.about("ada", `attributes{values{key:"role" value:"leader"}}`)
		ada = ada.sendTo(b)
		b.about("ada", `grants{microphone:false}`)
		b.about("ada", `attributes{values{key:"role" value:"pupil"}}`)
		ada = ada.sendTo(a)
		expect(t, "her role and her microphone", fmt.Sprint(ada.shown().GetAttributes(), ada.mayTalk()), "map[role:pupil] false")
	})
}

func TestARoomsOwnDenialsHoldOnTopOfATransferToken(t *testing.T) {
	atDesk(t, func(a *desk) {
		b := a.next("b")
		a.join(a.follower("ada"))
		a.about("ada", `grants{microphone:false subscribe:true}`)
		ada := b.join(b.follower("ada"))
		b.about("ada", `grants{subscribe:false}`)
		ada = ada.sendTo(a)
		expect(t, "she may talk or listen", ada.mayTalk() || ada.attached.Grants.Subscribe, false)
	})
}

func TestAClassCanLiftItsMuteWhileSheIsInABreakout(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.join(a.follower("ada"))
		a.about("ada", `grants{microphone:false message:false}`)
		ada = ada.sendTo(b)
		a.about("ada", `grants{microphone:true}`)
		a.crash()
		ada = ada.sendTo(a)
		expect(t, "she may talk, and write", fmt.Sprint(ada.mayTalk(), ada.attached.Grants.GetMessage()), "true false")

		ada = ada.sendTo(b)
		b.about("ada", `grants{microphone:false}`)
		expect(t, "that also lifts the breakout's next mute", ada.sendTo(a).mayTalk(), false)
	})
}

func TestNoRoomsClockOrdersItsDecisionsAgainstAnothers(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Minute, time.Minute} {
		t.Run(ahead.String(), func(t *testing.T) {
			atDesk(t, func(a *desk) {
				b, token := a.next("b"), a.follower("ada")
				token.IssuedUs -= time.Hour.Microseconds()
				ada := a.join(token)
				a.about("ada", `grants{moderate:true}`)
				a.about("ada", `attributes{values{key:"role" value:"leader"} values{key:"hand" value:""}}`)
				ada = ada.sendTo(b)
				b.about("ada", `grants{moderate:false}`)
				b.about("ada", `attributes{values{key:"role" value:"pupil"}}`)
				ada.ask(`attributes{values{key:"hand" value:"up"}}`)
				b.moveAll(a.room)

				// The breakout's dates are those of a shard whose clock is wrong.
				transferToken := ada.moved
				transferToken.MovedUs += ahead.Microseconds()
				transferToken.Decided.Override.TimeUs += ahead.Microseconds()
				transferToken.Decided.AttributeOverrides["role"].CutoffUs += ahead.Microseconds()
				back := a.join(a.byTransferToken(transferToken, b))
				expect(t, "her attributes, and whether she moderates", fmt.Sprint(back.shown().GetAttributes(), back.attached.Grants.Moderate), "map[hand:up role:pupil] false")
				back = back.rejoinShowing(ada, token.Grants)
				expect(t, "those after a rejoin", fmt.Sprint(back.shown().GetAttributes(), back.attached.Grants.Moderate), "map[hand:up role:pupil] false")
			})
		})
	}
}

func TestAReloadInABreakoutShedsNoAttributeThatTheClassSet(t *testing.T) {
	atDesk(t, func(a *desk) {
		b := a.next("b")
		host := func(d *desk) *clusterpb.Admission {
			token := d.signed("ada", "role", "host")
			token.Transport.FollowsMoves = true
			return token
		}
		forBreakout := host(b)
		a.join(host(a))
		a.about("ada", `attributes{values{key:"role" value:"pupil"}}`)
		a.moveAll("b")
		expect(t, "her role", b.join(forBreakout).sendTo(a).shown().GetAttributes()["role"], "pupil")
	})
}

func TestATransferTokenLastsAsLongAsItsRoomsLogsSay(t *testing.T) {
	atDesk(t, func(a *desk) {
		b := a.next("b")
		people := map[string]*deskSession{}
		for _, identity := range []string{"early", "late", "rejoining"} {
			people[identity] = a.join(a.follower(identity))
		}
		b.join(b.admission("host"))
		a.admin(`policy{empty_timeout:3600}`)
		a.moveAll("b")
		again := b.byTransferToken(people["rejoining"].moved, a)
		again.Previous = b.join(b.byTransferToken(people["rejoining"].moved, a)).session()

		a.w.Run(joining.MoveLifetime - time.Minute)
		expect(t, "turning back in time", a.join(a.byTransferToken(people["early"].moved, a)).closed, nil)
		a.w.Run(2 * time.Minute)
		expect(t, "a late arrival", b.join(b.byTransferToken(people["late"].moved, a)).closed.GetCode(), forbidden)
		expect(t, "her return", a.join(a.byTransferToken(people["late"].moved, a)).closed.GetCode(), signalpb.Error_CODE_UNAUTHENTICATED)
		expect(t, "a rejoin with only the pass", b.join(again).closed.GetCode(), signalpb.Error_CODE_UNAUTHENTICATED)
		again.HasToken = true
		expect(t, "one with a token too", b.join(again).closed, nil)
	})
}

func TestABreakoutsDeletionHoldsAfterManyOthers(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.join(a.follower("ada"))
		a.about("ada", `attributes{values{key:"role" value:"presenter"}}`)
		for i := range 70 {
			a.about("ada", fmt.Sprintf(`attributes{values{key:"question %d" value:""}}`, i))
		}
		ada = ada.sendTo(b)
		b.about("ada", `attributes{values{key:"role" value:""}}`)
		expect(t, "her attributes", fmt.Sprint(ada.sendTo(a).shown().Attributes), "map[]")
	})
}

func TestATransferTokenDoesNotReplaceASessionFromAfterItsMove(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, laptop := a.next("b"), a.join(a.follower("ada"))
		a.admin(`move{to:"b" everybody:true}`)
		a.w.Run(time.Second)
		phone := b.arrive(b.asking("ada"))
		expect(t, "her laptop", b.join(b.byTransferToken(laptop.moved, a)).closed.GetCode(), signalpb.Error_CODE_GONE)
		expect(t, "her phone", phone.closed, nil)
	})
}

func TestAMoveMutesNothingThatHerClientKnowsWasStopped(t *testing.T) {
	atDesk(t, func(a *desk) {
		const screen = `publish{source:SOURCE_SCREEN_AUDIO codec:CODEC_OPUS mid:"s" layers{}}`
		token := a.follower("ada")
		token.Transport.OpusPayloadType = 111
		b, ada := a.next("b"), a.join(token)
		ada.ask(screen)
		a.admin(fmt.Sprintf(`unpublish{track:%d}`, a.state().Tracks()[0].Id))
		a.admin(`move{to:"b" everybody:true}`)
		a.w.Run(time.Second)
		admission := b.byTransferToken(ada.moved, a)
		admission.Transport = token.Transport
		b.join(admission).ask(screen)
		expect(t, "her new screen is muted", b.state().Tracks()[0].Muted, false)
	})
}

func TestAJoinThatContinuesAMovedSessionGetsItsTransferToken(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada, again := d.join(d.follower("ada")), d.follower("ada")
		d.admin(`move{to:"b" everybody:true}`)
		again.Previous = ada.session()
		expect(t, "where she is sent", d.join(again).moved.GetTo(), "b")
	})
}

func TestAGatewaysOwnRequestDoesNotShowThatItsClientHadAnAnswer(t *testing.T) {
	atDesk(t, func(d *desk) {
		again := d.admission("ada")
		again.Previous, again.Transport.GatewayDtls = d.joinWithGatewayDTLS("ada").session(), true
		expect(t, "the gateway's request", d.join(again).ask(`extend{vp8_payload_type:96}`), 0)
		expect(t, "her next attempt", d.join(again).closed, nil)
	})
}

func TestAHandThatTheAppLoweredCanBeRaisedThroughARejoin(t *testing.T) {
	atDesk(t, func(d *desk) {
		token := d.signed("ada", "hand", "up")
		token.EditableAttributes = true
		ada := d.join(token)
		d.about("ada", `attributes{values{key:"hand" value:""}}`)
		expect(t, "raising it", ada.ask(`attributes{values{key:"hand" value:"up"}}`), 0)
		expect(t, "after a rejoin", d.attributesWith(token), "map[hand:up]")
		d.about("ada", `attributes{values{key:"hand" value:""}}`)
		expect(t, "once it is lowered again", d.attributesWith(token), "map[]")
	})
}

func TestSomebodyWhoWasMovedCanTurnBackInAFullFleet(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.follower("ada"))
		d.admin(`move{to:"b" everybody:true}`)
		d.tellFull(false)
		expect(t, "a newcomer", d.join(d.admission("bob")).closed.GetCode(), signalpb.Error_CODE_FULL)
		expect(t, "her return", d.join(d.byTransferToken(ada.moved, d)).closed, nil)
	})
}

func TestAHiddenParticipantWhoWasMovedIsToldWhoSheIs(t *testing.T) {
	atDesk(t, func(d *desk) {
		token := d.viewer("ada")
		token.Participant.Name, token.Transport.FollowsMoves = "Ada", true
		expect(t, "her name", d.join(token).sendTo(d.next("breakout")).attached.GetHiddenSelf().GetName(), "Ada")
	})
}

func TestATransferTokenDoesNotOpenTheNextMeeting(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, time.Minute} {
		t.Run(pause.String(), func(t *testing.T) {
			atDesk(t, func(a *desk) {
				b, ada := a.next("b"), a.join(a.follower("ada"))
				b.join(b.admission("host"))
				a.admin(`move{to:"b" everybody:true}`)
				a.w.Run(time.Second)
				b.admin(`end{}`)
				a.w.Run(pause)
				b.join(b.admission("host"))
				b.admin(`policy{locked:true}`)
				expect(t, "her pass", b.join(b.byTransferToken(ada.moved, a)).closed.GetCode(), forbidden)
			})
		})
	}
}

func TestATokenForAnotherRoomLiftsNoRemoval(t *testing.T) {
	atDesk(t, func(a *desk) {
		b := a.next("b")
		a.join(a.follower("ada"))
		a.about("ada", `leave{}`)
		a.w.Run(2 * time.Second)
		b.join(b.follower("ada"))
		expect(t, "those whose move is refused", b.moveAll(a.room).GetRefused(), 1)
		expect(t, "her return, once the app has let her back", a.join(a.follower("ada")).sendTo(b).sendTo(a).closed, nil)
	})
}

func TestATransferTokenOutlastsALongOutage(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.follower("ada"))
		ada.hangUp()
		d.admin(`move{to:"b" everybody:true}`)
		d.w.Store.Depose(joining.TransferTokenMemory + time.Minute)
		d.w.Run(joining.TransferTokenMemory + time.Minute + 5*time.Second)
		d.admin(`metadata{value:"back"}`)
		expect(t, "her pass", ada.resume().moved.GetTo(), "b")
	})
}

func TestAShownViewersSeatIsFreedInAQuietRoom(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("host"))
		d.admin(`policy{max_participants:2}`)
		token := d.viewer("ada")
		token.Transport.FollowsMoves = true
		d.join(token).hangUp()
		d.about("ada", `grants{hidden:false}`)
		d.w.Run(joining.TransferTokenMemory + 10*time.Second)
		expect(t, "a newcomer", d.join(d.admission("bob")).closed, nil)
	})
}

func TestAHandThatSheRaisedInABreakoutStaysUp(t *testing.T) {
	atDesk(t, func(a *desk) {
		token := a.follower("ada")
		token.EditableAttributes = true
		ada := a.join(token)
		a.about("ada", `attributes{values{key:"hand" value:""}}`)
		ada = ada.sendTo(a.next("b"))
		ada.ask(`attributes{values{key:"hand" value:"up"}}`)
		expect(t, "her attributes", fmt.Sprint(ada.sendTo(a).shown().GetAttributes()), "map[hand:up]")
	})
}

func TestSomebodyWhoWasLetBackCanBeMovedIntoTheNextMeeting(t *testing.T) {
	atDesk(t, func(a *desk) {
		a.join(a.follower("ada"))
		a.about("ada", `leave{}`)
		a.w.Run(2 * time.Second)
		ada := a.join(a.follower("ada")).sendTo(a.next("b"))
		a.timeOut()
		expect(t, "her return", ada.sendTo(a).closed, nil)
	})
}

func TestANewerTokenEndsWhatTheOtherRoomHadGiven(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.join(a.follower("ada"))
		a.about("ada", `grants{moderate:true}`)
		ada.sendTo(b)
		a.w.Run(2 * time.Second)
		poorer := b.follower("ada")
		poorer.Grants = &signalpb.Grants{Subscribe: true}
		ada = b.join(poorer)
		a.about("ada", `grants{message:false}`)
		grants := ada.sendTo(a).attached.Grants
		expect(t, "she may moderate or write", grants.Moderate || grants.GetMessage(), false)
	})
}

// rejoinShowing continues a session by the transfer token that began it, and a token that has just been signed for another room.
func (s *deskSession) rejoinShowing(before *deskSession, grants *signalpb.Grants) *deskSession {
	s.d.w.Run(time.Second)
	again := s.d.byTransferToken(before.moved, before.d)
	again.Previous, again.Limit = s.session(), &logpb.Credentials{Grants: grants, IssuedUs: s.d.w.clock().UnixMicro()}
	return s.d.join(again)
}

func TestAPoorerTokenForAnotherRoomEndsAPromotion(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, first := a.next("b"), a.join(a.follower("ada"))
		a.about("ada", `grants{moderate:true message:false}`)
		ada := first.sendTo(b).rejoinShowing(first, a.admission("ada").Grants)
		expect(t, "she moderates with a token like her first", ada.attached.Grants.Moderate, true)
		ada = ada.rejoinShowing(first, &signalpb.Grants{Subscribe: true})
		expect(t, "she still moderates, or may write", ada.attached.Grants.Moderate || ada.attached.Grants.GetMessage(), false)
		ada = ada.sendTo(a)
		expect(t, "she does so back in the class", ada.attached.Grants.Moderate || ada.attached.Grants.GetMessage(), false)
	})
}

func TestAPoorerTokenThatWasShownBeforeEndsNoLaterPromotion(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, first, poorer := a.next("b"), a.join(a.follower("ada")), &signalpb.Grants{Subscribe: true}
		ada := first.sendTo(b).rejoinShowing(first, poorer)
		b.about("ada", `grants{publish:true}`)
		expect(t, "she may talk", ada.rejoinShowing(first, poorer).mayTalk(), true)
	})
}

func TestAHiddenTokenForAnotherRoomHidesHer(t *testing.T) {
	atDesk(t, func(a *desk) {
		first := a.join(a.follower("ada"))
		expect(t, "she is hidden", first.sendTo(a.next("b")).rejoinShowing(first, a.viewer("ada").Grants).attached.Grants.Hidden, true)
	})
}

func TestATransferTokenStillCountsAfterARejoinByToken(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, first := a.next("b"), a.join(a.follower("ada"))
		session := first.sendTo(b).session()
		byToken, byTransferToken := b.follower("ada"), b.byTransferToken(first.moved, a)
		byToken.Previous, byToken.Grants.Publish = session, false
		byTransferToken.Previous = b.join(byToken).session()
		second := b.join(byTransferToken)
		expect(t, "her second rejoin", second.closed, nil)
		byTransferToken.Previous = second.session()
		expect(t, "the pass gives back what the token took", second.mayTalk() || b.join(byTransferToken).mayTalk(), false)
	})
}

func TestAnOldTransferTokenContinuesNoSessionInALaterMeeting(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, first := a.next("b"), a.join(a.follower("ada"))
		first.sendTo(b)
		b.admin(`end{}`)
		byToken, again := b.follower("ada"), b.byTransferToken(first.moved, a)
		byToken.Previous = b.join(b.follower("ada")).session()
		again.Previous = b.join(byToken).session()
		expect(t, "her rejoin", b.join(again).closed.GetCode(), codeGone)
	})
}

func TestANewerTokenEndsWhatARoomGaveThatHasNotSeenIt(t *testing.T) {
	atDesk(t, func(a *desk) {
		b := a.next("b")
		ada := b.join(b.follower("ada"))
		b.about("ada", `grants{moderate:true}`)
		ada.ask(`leave{}`)
		poorer := a.follower("ada")
		poorer.Grants = &signalpb.Grants{Subscribe: true}
		ada = a.join(poorer)
		a.about("ada", `grants{message:false}`)
		grants := ada.sendTo(b).attached.Grants
		expect(t, "she may moderate or write", grants.Moderate || grants.GetMessage(), false)
	})
}

func TestLateTransferTokensOpenTheFirstMeetingAfterTheirMove(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada, bob := a.next("b"), a.join(a.follower("ada")), a.join(a.follower("bob"))
		b.command(&clusterpb.Command{Create: true, Change: changeOf(`policy{locked:true}`)})
		b.endAndForget()
		a.admin(`move{to:"b" everybody:true}`)
		a.w.Run(time.Minute)
		expect(t, "the first to come", b.join(b.byTransferToken(ada.moved, a)).closed, nil)
		expect(t, "the second", b.join(b.byTransferToken(bob.moved, a)).closed, nil)
	})
}

func TestALateTransferTokenDoesNotStartAnEndedBreakoutAgain(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada, bob := a.next("b"), a.join(a.follower("ada")), a.join(a.follower("bob"))
		a.admin(`move{to:"b" everybody:true}`)
		a.w.Run(time.Second)
		b.join(b.byTransferToken(bob.moved, a))
		b.admin(`end{}`)
		a.w.Run(joining.TransferTokenMemory)
		expect(t, "her pass", b.join(b.byTransferToken(ada.moved, a)).closed.GetCode(), forbidden)
	})
}

func TestAMoveRevivesNoPromotionThatARemovalHadEnded(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.join(a.follower("ada"))
		a.about("ada", `grants{moderate:true}`)
		ada.sendTo(b).sendTo(a)
		a.about("ada", `leave{}`)
		a.w.Run(time.Second)
		expect(t, "she moderates", a.join(a.follower("ada")).sendTo(b).attached.Grants.Moderate, false)
	})
}

func TestSomebodyCanTurnBackIntoANewEra(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.follower("ada"))
		d.admin(`policy{locked:true}`)
		d.admin(`move{to:"b" everybody:true}`)
		d.w.Run(time.Second)
		d.newEra(false)
		back := d.asking("ada")
		back.Admission, back.MeetingId = d.byTransferToken(ada.moved, d), ada.moved.FromMeetingId
		expect(t, "her return", d.arrive(back).closed, nil)
	})
}

func TestAMeetingThatEndsEmptyTurnsNobodyBackWhoIsOnHerWay(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada, bob := a.next("b"), a.join(a.follower("ada")), a.join(a.follower("bob"))
		b.command(&clusterpb.Command{Create: true, Change: changeOf(`policy{locked:true}`)})
		a.w.Run(27 * time.Second)
		a.admin(`move{to:"b" everybody:true}`)
		expect(t, "the meeting runs at the move", b.meetingRuns(), true)
		a.w.Run(35 * time.Second)
		expect(t, "it runs when they come", b.meetingRuns(), false)
		expect(t, "the first to come", b.join(b.byTransferToken(ada.moved, a)).closed, nil)
		expect(t, "the second", b.join(b.byTransferToken(bob.moved, a)).closed, nil)
	})
}

func TestAChangeOfGrantsReachesATransferTokenThatIsStillKept(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.join(a.follower("ada"))
		ada.hangUp()
		a.admin(`move{to:"b" everybody:true}`)
		expect(t, "her mute", a.about("ada", `grants{microphone:false}`), 0)
		expect(t, "she may talk in the breakout", b.join(b.byTransferToken(ada.resume().moved, a)).mayTalk(), false)
	})
}

func TestATokenThatEndsOneRoomsChangesLeavesTheOthersAlone(t *testing.T) {
	atDesk(t, func(a *desk) {
		b := a.next("b")
		a.join(a.follower("ada")).ask(`leave{}`)
		a.about("ada", `grants{screen:false}`)
		b.reloadAsModerator()
		b.about("ada", `grants{moderate:false}`)
		expect(t, "she moderates", b.reloadAsModerator().sendTo(a).attached.Grants.Moderate, false)
	})
}

func TestALateTransferTokenStartsNoBreakoutThatHasRunOutOrBeenDeleted(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		t.Run(fmt.Sprint("deleted ", deleted), func(t *testing.T) {
			atDesk(t, func(a *desk) {
				b, ada, bob := a.next("b"), a.join(a.follower("ada")), a.join(a.follower("bob"))
				b.command(&clusterpb.Command{Create: true, Change: changeOf(`policy{locked:true}`)})
				a.admin(`move{to:"b" everybody:true}`)
				a.w.Run(time.Second)
				if !deleted {
					b.join(b.byTransferToken(bob.moved, a)).ask(`leave{}`)
				}
				b.timeOut()
				if deleted {
					deletion := &clusterpb.Command{Delete: true, Change: changeOf(`end{}`)}
					b.locate(deletion)
					expect(t, "the deletion", b.command(deletion).GetRejected(), nil)
				}
				expect(t, "her pass", b.join(b.byTransferToken(ada.moved, a)).closed.GetCode(), forbidden)
			})
		})
	}
}

func TestAReloadInABreakoutLiftsNoMuteThatTheClassMadeMeanwhile(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b"), a.join(a.follower("ada"))
		a.about("ada", `grants{screen:false}`)
		ada.sendTo(b)
		b.reloadAsModerator()
		a.about("ada", `grants{microphone:false}`)
		expect(t, "she may talk", b.reloadAsModerator().sendTo(a).mayTalk(), false)
	})
}

func (d *desk) reloadAsModerator() *deskSession {
	d.w.Run(time.Second)
	token := d.follower("ada")
	token.Grants.Moderate = true
	return d.join(token)
}

func TestARejoinByATransferTokenShedsNoMuteThatHerClientMayHaveMissed(t *testing.T) {
	atDesk(t, func(a *desk) {
		const microphone = `publish{source:SOURCE_MICROPHONE codec:CODEC_OPUS mid:"a" layers{}}`
		b, first := a.next("b"), a.join(a.follower("ada"))
		a.moveAll("b")
		admission := b.byTransferToken(first.moved, a)
		admission.Transport.GatewayDtls, admission.Transport.OpusPayloadType = true, 111
		ada := b.join(admission)
		ada.ask(microphone)
		b.admin(fmt.Sprintf(`mute{track:%d muted:true}`, b.state().Tracks()[0].Id))
		admission.Previous = ada.session()
		b.join(admission).ask(microphone)
		a.w.Run(50 * ms)
		expect(t, "her microphone is muted", b.state().Tracks()[0].Muted, true)
	})
}
