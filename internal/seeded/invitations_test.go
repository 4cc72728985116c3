//go:build !race

package seeded

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const overCap = signalpb.Error_CODE_LIMIT

func (d *desk) moveAll(to string) *signalpb.MoveResult {
	result := d.command(&clusterpb.Command{Change: changeOf(`move{to:"` + to + `" everybody:true}`)}).GetMoveResult()
	d.w.Run(50 * ms)
	return result
}

// withOneFreeSeat starts a meeting for two, with its host in it.
func (d *desk) withOneFreeSeat() *desk {
	d.join(d.admission("host"))
	d.admin(`policy{max_participants:2}`)
	return d
}

func TestARoomTakesOnlyAsManyMoversAsItHasSeats(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada, bob := a.next("b").withOneFreeSeat(), a.join(a.follower("ada")), a.join(a.follower("bob"))
		r := a.moveAll("b")
		expect(t, "moved, stayed and refused", fmt.Sprint(r.Moved, r.Stayed, r.Refused, r.Refusal != ""), "1 1 1 true")
		expect(t, "Bob's call", bob.closed, nil)
		b.crash()
		expect(t, "a newcomer", b.join(b.admission("cy")).closed.GetCode(), overCap)
		expect(t, "Ada's pass", b.join(b.byTransferToken(ada.moved, a)).closed, nil)
	})
}

func TestTheSeatOfAMoverWhoNeverArrivesLapses(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada := a.next("b").withOneFreeSeat(), a.join(a.follower("ada"))
		a.moveAll("b")
		a.w.Run(joining.TransferTokenMemory + 10*time.Second)
		cy := b.join(b.admission("cy"))
		expect(t, "a newcomer", cy.closed, nil)
		expect(t, "her pass while he is there", b.join(b.byTransferToken(ada.moved, a)).closed.GetCode(), overCap)
		cy.ask(`leave{}`)
		expect(t, "her pass once he has left", b.join(b.byTransferToken(ada.moved, a)).closed, nil)
	})
}

func TestTurningBackTakesNoRoomPastItsCap(t *testing.T) {
	atDesk(t, func(a *desk) {
		c, ada := a.next("c"), a.leaveOnlySeat("ada", "b")
		bob := c.leaveOnlySeat("bob", a.room)
		expect(t, "her return while Bob is on his way", a.join(a.byTransferToken(ada.moved, a)).closed.GetCode(), overCap)
		there := a.join(a.byTransferToken(bob.moved, c))
		expect(t, "her return once he is there", a.join(a.byTransferToken(ada.moved, a)).closed.GetCode(), overCap)
		there.ask(`leave{}`)
		expect(t, "her return once he has left", a.join(a.byTransferToken(ada.moved, a)).closed, nil)
		expect(t, "the people in a room for one", a.state().Size(), 1)
	})
}

func TestTurningBackReplacesNoLaterSession(t *testing.T) {
	atDesk(t, func(a *desk) {
		laptop := a.leaveOnlySeat("ada", "b")
		phone := a.join(a.follower("ada"))
		expect(t, "her laptop is replaced", a.join(a.byTransferToken(laptop.moved, a)).closed.GetReplaced(), true)
		phone.ask(`leave{}`)
		expect(t, "it still is", a.join(a.byTransferToken(laptop.moved, a)).closed.GetReplaced(), true)
	})
}

func TestNobodyLeavesForARoomThatDoesNotAnswer(t *testing.T) {
	atDesk(t, func(a *desk) {
		ada, invite := a.join(a.follower("ada")), a.owner().Invite
		a.owner().Invite = func(*clusterpb.Invite) {}
		command := &clusterpb.Command{Room: a.room, Epoch: a.claim().Epoch, Id: 1, Change: changeOf(`move{to:"b" everybody:true}`)}
		call := a.send(a.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Command{Command: command}})
		a.w.Run(5 * time.Second)
		expect(t, "it is refused for a retry", call.outcome.GetRejected().GetRetryAfterMs() > 0, true)
		a.owner().Invite = invite
		expect(t, "a copy is refused too", a.command(command).GetRejected() != nil, true)
		expect(t, "her call", ada.closed, nil)
		expect(t, "those whom another call moves", a.moveAll("b").GetMoved(), 1)
	})
}

func TestALateCopyOfAQuestionRevivesNoInvitation(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, ada, invite := a.next("b").withOneFreeSeat(), a.join(a.follower("ada")), a.owner().Invite
		var asked *clusterpb.Invite
		a.owner().Invite = func(m *clusterpb.Invite) {
			asked = m
			invite(m)
		}
		a.moveAll("b")
		b.admin(`end{}`)
		invite(asked)
		a.w.Run(time.Second)
		expect(t, "her pass", b.join(b.byTransferToken(ada.moved, a)).closed.GetCode(), forbidden)
	})
}

func TestATransferTokenPutsNobodyInTwoRooms(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, first := a.next("b"), a.join(a.follower("ada"))
		first.sendTo(b).sendTo(a.next("c"))
		expect(t, "her first pass is spent", b.join(b.byTransferToken(first.moved, a)).closed.GetReplaced(), true)
	})
}

func TestTheFirstRoomsClockDecidesNoArrival(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Minute, time.Minute} {
		t.Run(ahead.String(), func(t *testing.T) {
			atDesk(t, func(a *desk) {
				b, ada, bob := a.next("b").withOneFreeSeat(), a.join(a.follower("ada")), a.join(a.follower("bob"))
				a.admin(`move{to:"b" identities:"bob"}`)
				b.admin(`end{}`)
				b.withOneFreeSeat().admin(`policy{locked:true}`)
				a.moveAll("b")
				ada.moved.MovedUs += ahead.Microseconds()
				bob.moved.MovedUs += ahead.Microseconds()
				expect(t, "a pass from before the end", b.join(b.byTransferToken(bob.moved, a)).closed.GetCode(), forbidden)
				expect(t, "one from after it", b.join(b.byTransferToken(ada.moved, a)).closed, nil)
			})
		})
	}
}

func TestADeviceThatMissedAMoveGivesWayToAHiddenSessionOfAnEndedMeeting(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, laptop := a.next("b"), a.join(a.follower("ada"))
		a.moveAll("b")
		b.join(b.viewer("ada")).ask(`leave{}`)
		b.timeOut()
		expect(t, "her laptop is replaced", b.join(b.byTransferToken(laptop.moved, a)).closed.GetReplaced(), true)
	})
}

// The fourth release saved a room without a timeline.
func TestAMovePassesALockThatHasNoDate(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, store := a.next("b"), a.w.Store
		saved := roomlog.SavedRoom{
			Name: []byte(b.room), Expires: uint64(a.w.clock().Add(roomlog.SavedFor).Unix()),
			Settings: mustMarshal(&logpb.Saved{Policy: &signalpb.Policy{Locked: new(true)}}),
		}
		store.betweenLeaders(func() {
			store.commitChange(func(batch *roomlog.PendingBatch) { batch.SaveAll([]roomlog.SavedRoom{saved}) })
		})
		a.w.Run(time.Second)
		ada, bob := a.join(a.follower("ada")), a.join(a.follower("bob"))
		a.moveAll("b")
		expect(t, "the first to come", b.join(b.byTransferToken(ada.moved, a)).closed, nil)
		a.w.Run(time.Minute)
		expect(t, "a latecomer", b.join(b.byTransferToken(bob.moved, a)).closed, nil)
		expect(t, "a stranger", b.join(b.admission("cy")).closed.GetCode(), forbidden)
	})
}

// overloads make a room's worker refuse newcomers, or the start of a meeting.
var overloads = map[string]func(*desk){
	"a full worker": func(d *desk) { d.owner().LimitJoins(&clusterpb.Full{ValidMs: 60_000}) },
	"a crowded fleet": func(d *desk) {
		d.owner().FromStore(0, &clusterpb.FromStore{Kind: &clusterpb.FromStore_Standing{Standing: &clusterpb.Standing{Crowded: true}}})
	},
}

func TestLoadIsJudgedAtTheInvitationAndNotAgain(t *testing.T) {
	for name, overload := range overloads {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(a *desk) {
				b, ada, bob := a.next("b").withOneFreeSeat(), a.join(a.follower("ada")), a.join(a.follower("bob"))
				b.admin(`end{}`)
				a.w.Run(2 * time.Second)
				a.admin(`move{to:"b" identities:"ada"}`)
				overload(b)
				refusal := a.command(&clusterpb.Command{Change: changeOf(`move{to:"b" identities:"bob"}`)}).GetRejected()
				expect(t, "Bob's move", refusal.GetCode(), signalpb.Error_CODE_FULL)
				expect(t, "his call", bob.closed, nil)
				expect(t, "a newcomer", b.join(b.admission("cy")).closed.GetCode(), signalpb.Error_CODE_FULL)
				expect(t, "Ada's pass", b.join(b.byTransferToken(ada.moved, a)).closed, nil)
			})
		})
	}
}

func TestThoseWhoJoinedFirstGetTheSeats(t *testing.T) {
	atDesk(t, func(a *desk) {
		a.next("b").withOneFreeSeat()
		zoe, ada := a.join(a.follower("zoe")), a.join(a.follower("ada"))
		a.admin(`move{to:"b" identities:["ada", "zoe"]}`)
		a.w.Run(50 * ms)
		expect(t, "Zoe and Ada are moved", fmt.Sprint(zoe.moved != nil, ada.moved != nil), "true false")
	})
}

func TestASeatIsJudgedByTheGrantsThatSheWillArriveWith(t *testing.T) {
	atDesk(t, func(a *desk) {
		b, viewer := a.next("b").withOneFreeSeat(), a.viewer("ada")
		viewer.Transport.FollowsMoves = true
		b.join(b.admission("bob"))
		ada := b.join(viewer).sendTo(a)
		b.about("ada", `grants{hidden:false}`)
		result := a.command(&clusterpb.Command{Change: changeOf(`move{to:"b" identities:"ada"}`)}).GetMoveResult()
		a.w.Run(50 * ms)
		expect(t, "moved and refused", fmt.Sprint(result.Moved, result.Refused), "0 1")
		expect(t, "her call", ada.closed, nil)
	})
}

func TestAMoveOfMoreThanOneQuestionIsAnsweredWhole(t *testing.T) {
	atDesk(t, func(a *desk) {
		const people = 300
		for i := range people {
			admission := a.follower(fmt.Sprint(i))
			admission.Participant.Attributes = map[string]string{"notes": strings.Repeat("x", 4000)}
			a.join(admission)
		}
		invite, last := a.owner().Invite, fmt.Sprint(people-1)
		a.owner().Invite = func(m *clusterpb.Invite) {
			if m.People[len(m.People)-1].Identity != last {
				invite(m)
			}
		}
		command := &clusterpb.Command{Room: a.room, Epoch: a.claim().Epoch, Id: 1, Change: changeOf(`move{to:"b" everybody:true}`)}
		call := a.send(a.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Command{Command: command}})
		a.w.Run(5 * time.Second)
		expect(t, "the first question was answered", a.next("b").state().SeatsHeld("") > 0, true)
		expect(t, "the move is refused for a retry", call.outcome.GetRejected().GetRetryAfterMs() > 0, true)
		a.owner().Invite = invite
		expect(t, "those whom another call moves", a.moveAll("b").GetMoved(), people)
	})
}
