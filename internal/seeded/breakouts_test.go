//go:build !race

package seeded

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// follower is the token of somebody whose client follows moves.
func (d *desk) follower(identity string) *clusterpb.Admission {
	admission := d.admission(identity)
	admission.Transport.FollowsMoves = true
	return admission
}

// next returns a desk for another room of the same world.
func (d *desk) next(name string) *desk {
	return &desk{w: d.w, room: name, links: map[*Worker]*simConn{}}
}

// byTransferToken is what a gateway makes of a join with a transfer token from a room.
func (d *desk) byTransferToken(transferToken *logpb.TransferToken, from *desk) *clusterpb.Admission {
	transferToken = proto.CloneOf(transferToken)
	transferToken.From, transferToken.To = from.room, d.room
	admission := joining.AdmissionBy(transferToken)
	admission.Transport = d.follower("").Transport
	return admission
}

// sendTo moves the participant of a session, and returns her session in the other room.
func (s *deskSession) sendTo(to *desk) *deskSession {
	s.d.admin(fmt.Sprintf(`move{to:%q identities:"ada"}`, to.room))
	s.d.w.Run(50 * ms)
	return to.join(to.byTransferToken(s.moved, s.d))
}

func (s *deskSession) shown() *signalpb.Participant {
	for _, p := range s.attached.GetRoster().GetParticipants() {
		if p.Id == s.attached.Participant {
			return p
		}
	}
	return nil
}

func TestAMoveIsSafeToRepeat(t *testing.T) {
	atDesk(t, func(d *desk) {
		unseen := d.follower("bot")
		unseen.Grants = &signalpb.Grants{Hidden: true}
		ada, old, bot := d.join(d.follower("ada")), d.join(d.admission("old")), d.join(unseen)
		move := func(id uint64, who string) string {
			r := d.command(&clusterpb.Command{Id: id, Change: changeOf(`move{to:"b" ` + who + `}`)}).GetMoveResult()
			d.w.Run(50 * ms)
			return fmt.Sprintf("%d moved, %d stayed, %d absent", r.GetMoved(), r.GetStayed(), r.GetAbsent())
		}
		expect(t, "the move", move(1, `everybody:true`), "1 moved, 1 stayed, 0 absent")
		expect(t, "her pass", ada.moved.GetTo(), "b")
		expect(t, "the others are still there", old.closed == nil && bot.closed == nil, true)
		expect(t, "where they are told that she went", old.events[len(old.events)-1].GetLeft().GetTo(), "b")
		d.move((*Worker).Kill)
		expect(t, "a copy of the call", move(1, `everybody:true`), "1 moved, 1 stayed, 0 absent")
		expect(t, "another call", move(2, `identities:["ada", "ada", "bot"]`), "1 moved, 0 stayed, 1 absent")
	})
}

func TestATransferTokenWaitsThroughHandoffsAndTheMeetingsEnd(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.follower("ada"))
		ada.hangUp()
		d.admin(`move{to:"b" everybody:true}`)
		d.admin(`end{}`)
		d.w.Run(joining.TransferTokenMemory - 30*second)
		if d.claim() == nil {
			t.Fatal("the log has gone")
		}
		d.move((*Worker).Kill)
		expect(t, "her pass", ada.resume().moved.GetTo(), "b")
		d.w.Run(90 * second)
		expect(t, "the log has gone", d.claim() == nil, true)
	})
}

func TestARepeatedJoinHearsOfAMove(t *testing.T) {
	atDesk(t, func(d *desk) {
		token := d.follower("ada")
		ada := d.join(token)
		ada.hangUp()
		d.admin(`move{to:"b" everybody:true}`)
		token.Retry = true
		expect(t, "her pass", d.attach(&clusterpb.Attach{Secret: ada.secret, Admission: token}).moved.GetTo(), "b")
	})
}

func TestARemovalTakesBackATransferTokenThatIsStillWaiting(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.follower("ada"))
		ada.hangUp()
		d.admin(`move{to:"b" everybody:true}`)
		d.command(&clusterpb.Command{Identity: "ada", Change: changeOf(`leave{}`)})
		expect(t, "she has no pass", ada.resume().moved == nil, true)
	})
}

func TestAMoveLosesNobodyWheneverItsOwnerDies(t *testing.T) {
	for wait := 0 * ms; wait < 12*ms; wait += ms / 2 {
		t.Run(wait.String(), func(t *testing.T) {
			atDesk(t, func(d *desk) {
				people := []*deskSession{d.join(d.follower("ada")), d.join(d.follower("bob"))}
				command := &clusterpb.Command{Room: d.room, Epoch: d.claim().Epoch, Id: 1, Change: changeOf(`move{to:"b" everybody:true}`)}
				d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Command{Command: command}})
				d.w.Run(wait)
				d.move((*Worker).Kill)
				expect(t, "moved", d.command(command).GetMoveResult().GetMoved(), 2)
				for _, s := range people {
					expect(t, "the pass", s.resume().moved.GetTo(), "b")
				}
			})
		})
	}
}

func TestATransferTokenOpensADoorButLiftsNoRemovalOrCap(t *testing.T) {
	atDesk(t, func(a *desk) {
		b := a.next("b")
		b.join(b.admission("bob"))
		b.admin(`policy{locked:true waiting_room:true max_participants:1}`)
		ada := a.join(a.follower("ada"))
		expect(t, "those whom a full room refuses", a.moveAll("b").GetRefused(), 1)
		expect(t, "she is still in her seat", ada.closed == nil && a.state().Size() == 1, true)

		b.admin(`policy{max_participants:0}`)
		expect(t, "she is past the lock", ada.sendTo(b).attached != nil, true)
		b.command(&clusterpb.Command{Identity: "ada", Change: changeOf(`leave{}`)})
		expect(t, "her pass after a removal", b.join(b.byTransferToken(ada.moved, a)).closed.GetCode(), signalpb.Error_CODE_FORBIDDEN)
	})
}

func TestDecisionsGoAlongWithAMove(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, token := a.next("b"), a.follower("ada")
		token.Participant.Attributes = map[string]string{"role": "pupil"}
		decide := func(d *desk, change string) { d.command(&clusterpb.Command{Identity: "ada", Change: changeOf(change)}) }
		first := a.join(token)
		decide(a, `grants{microphone:false}`)
		decide(a, `attributes{values{key:"team" value:"red"} values{key:"hand" value:""}}`)
		first.ask(`attributes{values{key:"hand" value:"up"}}`)

		ada := first.sendTo(b)
		expect(t, "her attributes", fmt.Sprint(ada.shown().GetAttributes()), "map[hand:up role:pupil team:red]")
		for key, own := range map[string]bool{"hand": true, "role": false, "team": false} {
			expect(t, "she may change "+key, ada.ask(fmt.Sprintf(`attributes{values{key:%q value:"x"}}`, key)) == 0, own)
		}
		decide(b, `grants{camera:false}`)
		ada = b.join(b.byTransferToken(first.moved, a))
		may := func(s *deskSession) string {
			return fmt.Sprint(room.MayPublish(s.attached.Grants, signalpb.Source_SOURCE_MICROPHONE), room.MayPublish(s.attached.Grants, signalpb.Source_SOURCE_CAMERA))
		}
		expect(t, "her sources once she has shown her pass again", may(ada), "false false")
		expect(t, "her sources back in the first room", may(ada.sendTo(a)), "false false")
		expect(t, "her sources after a reload there", may(a.join(a.follower("ada"))), "false false")
	})
}

func TestAnOldTransferTokenContinuesOnlyItsOwnSession(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, token := a.next("b"), a.follower("ada")
		token.Grants.Moderate = true
		first := a.join(token)
		rejoin := func(session *deskSession) signalpb.Error_Code {
			again := b.byTransferToken(first.moved, a)
			again.Previous = &signalpb.PreviousStay{Life: session.attached.Life, Participant: session.attached.Participant}
			return b.join(again).closed.GetCode()
		}
		expect(t, "its own", rejoin(first.sendTo(b)), 0)
		expect(t, "one that began with a token", rejoin(b.join(b.follower("ada"))), signalpb.Error_CODE_GONE)
	})
}

func TestAModeratorMovesPeopleOnlyWhereHerTokenSays(t *testing.T) {
	atDesk(t, func(d *desk) {
		token, other := d.follower("host"), d.follower("ada")
		token.Grants.Moderate, token.Grants.MoveTo, other.Grants.MoveTo = true, []string{"b"}, []string{"b"}
		host, ada := d.join(token), d.join(other)
		expect(t, "no moderator", ada.ask(`move{to:"b" identities:"ada"}`), signalpb.Error_CODE_FORBIDDEN)
		expect(t, "another room", host.ask(`move{to:"board" everybody:true}`), signalpb.Error_CODE_FORBIDDEN)
		expect(t, "nobody", host.ask(`move{to:"b"}`), signalpb.Error_CODE_INVALID)
		expect(t, "no room", host.ask(`move{everybody:true}`), signalpb.Error_CODE_INVALID)
		expect(t, "her own breakout", host.ask(`move{to:"b" identities:"ada"}`), 0)
		expect(t, "the pass", ada.moved.GetTo(), "b")
	})
}

func TestAHiddenViewerCanBeShown(t *testing.T) {
	atDesk(t, func(d *desk) {
		hidden := func() *deskSession {
			token := d.follower("ada")
			token.Grants = &signalpb.Grants{Subscribe: true, Hidden: true}
			return d.join(token)
		}
		token := d.admission("host")
		token.Grants.Moderate = true
		host, ada := d.join(token), hidden()
		promote := fmt.Sprintf(`grants{participant:%d hidden:false publish:true}`, ada.attached.Participant)
		expect(t, "before she has written", host.ask(promote), signalpb.Error_CODE_NOT_FOUND)
		expect(t, "by herself", ada.ask(promote), signalpb.Error_CODE_FORBIDDEN)
		ada.ask(`message{topic:"hand"}`)
		expect(t, "after she has written", host.ask(promote), 0)
		d.move((*Worker).Kill)
		expect(t, "she may publish", d.join(d.byTransferToken(ada.moved, d)).shown().GetGrants().GetPublish(), true)
		reloaded := hidden()
		expect(t, "and after a reload", reloaded.shown().GetGrants().GetPublish(), true)
		d.command(&clusterpb.Command{Identity: "ada", Change: changeOf(`grants{hidden:true}`)})
		expect(t, "her first pass once she is hidden again", d.join(d.byTransferToken(ada.moved, d)).closed.GetReplaced(), true)
		again := d.join(d.byTransferToken(reloaded.moved, d)).attached.Grants
		expect(t, "her second", again.Hidden && !again.Publish, true)
	})
}
