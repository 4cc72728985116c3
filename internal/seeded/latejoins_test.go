//go:build !race

package seeded

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	codeGone   = signalpb.Error_CODE_GONE
	codeRejoin = signalpb.Error_CODE_REJOIN
)

// asking returns a join that a client makes now, of which copies may arrive at any time.
func (d *desk) asking(identity string) *clusterpb.Attach {
	admission := d.admission(identity)
	admission.AskedUs, admission.Retry, admission.TakesMissed, admission.Transport.OpusPayloadType = d.w.clock().UnixMicro(), true, true, 111
	return &clusterpb.Attach{Secret: fmt.Appendf(nil, "%032x", d.w.random.Uint64()), Admission: admission}
}

func (d *desk) arrive(join *clusterpb.Attach) *deskSession { return d.attach(proto.CloneOf(join)) }

// wait sends a copy of a guest's join, which may get no answer.
func (d *desk) wait(join *clusterpb.Attach) *deskSession {
	join.Admission.Grants.Wait = true
	join = proto.CloneOf(join)
	join.Room, join.Epoch = d.room, d.claim().Epoch
	s := d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: join}})
	d.w.Run(300 * ms)
	return s
}

func TestALateCopyOfAJoinNeverReachesTheNextMeeting(t *testing.T) {
	atDesk(t, func(d *desk) {
		served, abandoned := d.asking("ada"), d.asking("bob")
		d.arrive(served).ask(`message {}`)
		d.admin(`end {}`)
		late := func(when string) {
			expect(t, "a copy "+when, d.arrive(served).closed.GetCode(), codeGone)
			expect(t, "a join that was given up, "+when, d.arrive(abandoned).closed.GetCode(), codeRejoin)
		}
		d.w.Run(25 * time.Second)
		late("after the end")
		expect(t, "the meeting stays ended", d.state().Ended(), true)
		ada := d.arrive(d.asking("ada"))
		late("in the next meeting")
		expect(t, "her call", ada.closed, nil)
		d.w.Run(owner.SnapshotInterval + time.Second)
		d.move((*Worker).Kill)
		late("after a crash")
		d.endAndForget()
		d.arrive(d.asking("cy"))
		expect(t, "a copy in a new log", d.arrive(served).closed.GetCode(), codeRejoin)
	})
}

func TestALateCopyOfAJoinOutlastsAnyNumberOfDepartures(t *testing.T) {
	atDesk(t, func(d *desk) {
		first := d.asking("ada")
		d.arrive(first).ask(`leave {}`)
		for range 1030 {
			d.arrive(d.asking("bob"))
		}
		expect(t, "her secret is remembered", d.state().Spent(first.Secret), false)
		expect(t, "the copy", d.arrive(first).closed.GetCode(), codeRejoin)
	})
}

func TestAnEarlierJoinReplacesNoLaterOne(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("host"))
		abandoned := d.asking("ada")
		d.w.Run(time.Second)
		near := d.asking("ada")
		d.w.Run(ms)
		ada := d.arrive(d.asking("ada"))
		expect(t, "the earlier join", d.arrive(abandoned).closed.GetCode(), codeGone)
		expect(t, "one that clocks cannot order", d.arrive(near).closed.GetCode(), codeRejoin)
		expect(t, "her call", ada.closed, nil)
		expect(t, "a later join gets in", d.arrive(d.asking("ada")).attached != nil, true)
	})
}

func TestAGuestsLastPageGetsIn(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("host"))
		first := d.asking("ada")
		d.w.Run(time.Second)
		live, dead := d.wait(d.asking("ada")), d.wait(first)
		d.admin(`admit {identity: "ada"}`)
		d.w.Run(300 * ms)
		expect(t, "the live page is in", live.attached != nil && live.closed == nil, true)
		expect(t, "the dead page", dead.closed.GetCode(), codeGone)
	})
}

func TestAResumeStaysInItsMeeting(t *testing.T) {
	atDesk(t, func(d *desk) {
		// An older gateway says nothing of a join's age, so a late copy can start a meeting in a new log.
		join := d.asking("ada")
		join.Admission.AskedUs = 0
		ada := d.arrive(join)
		resume := &clusterpb.Attach{Secret: join.Secret, Participant: ada.attached.GetParticipant(), Position: ada.position, MeetingId: ada.attached.GetLife()}
		d.endAndForget()
		ghost := d.arrive(join)
		ghost.ask(`message {topic: "of the next meeting"}`)
		for range 2 {
			again := d.arrive(resume)
			expect(t, "her resume", again.closed.GetCode(), codeGone)
			expect(t, "the events that it brings", len(again.events), 0)
			d.admin(`end {}`)
			d.arrive(d.asking("bob"))
		}
	})
}

func TestAResumeStaysOutOfAMeetingWhoseEndIsYetToCommit(t *testing.T) {
	atDesk(t, func(d *desk) {
		join := d.asking("ada")
		join.Admission.AskedUs = 0
		ada := d.arrive(join)
		d.endAndForget()
		d.arrive(join).ask(`message {topic: "of the next meeting"}`)
		d.w.Store.Depose(400 * ms)
		end := &clusterpb.Command{Room: d.room, Epoch: d.claim().Epoch, Id: 1, Change: changeOf(`end {}`)}
		d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Command{Command: end}, StoreAvailable: true})
		d.w.Run(20 * ms)
		again := ada.wake()
		expect(t, "her resume", again.closed.GetCode(), codeGone)
		expect(t, "the events that it brings", len(again.events), 0)
	})
}

func TestGuestsReopenNoMeeting(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("host"))
		meetingID, away := d.claim().Epoch, d.asking("eve")
		d.wait(away).hangUp()
		// Their joins are being decided again as the end commits.
		undated := d.asking("mal")
		undated.Admission.AskedUs = 0
		held := d.wait(undated)
		d.admin(`policy {locked: true}`)
		d.admin(`end {}`)
		d.w.Run(5 * time.Minute)
		expect(t, "a guest who was held", held.closed.GetCode(), codeGone)
		away.Admission.AskedUs = d.w.clock().UnixMicro()
		expect(t, "a released client on a new connection", d.wait(away).closed.GetCode(), codeGone)
		named := d.asking("cy")
		named.MeetingId = meetingID
		expect(t, "a guest who names the meeting", d.wait(named).closed.GetCode(), codeGone)
		expect(t, "the meeting stays ended", d.state().Ended(), true)
	})
}

func TestASuccessorFinishesTheFeedsOfAnEndedMeeting(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada, bob := d.join(d.admission("ada")), d.join(d.admission("bob"))
		bob.hangUp()
		ada.ask(`message {topic: "goodbye"}`)
		ada.hangUp()
		d.command(&clusterpb.Command{Change: changeOf(`end {}`)})
		d.w.Run(20 * time.Second)
		d.move((*Worker).Kill)
		d.w.Run(20 * time.Second)
		if d.claim() == nil {
			t.Fatal("expectation broken: the log has gone")
		}
		bob = bob.resume()
		expect(t, "what Bob hears", fmt.Sprint(bob.heard()), "[goodbye]")
		expect(t, "his feed runs to the end", len(bob.events) > 0 && bob.events[len(bob.events)-1].GetEnded() != nil, true)
	})
}

func TestAnExpiredTokenHoldsOnlyForTheJoinThatWasMadeWithIt(t *testing.T) {
	atDesk(t, func(d *desk) {
		host, guest := d.asking("host"), d.asking("ada")
		d.arrive(host)
		d.wait(guest).hangUp()
		d.w.Run(owner.GuestWindow + 2*owner.TickInterval)
		expired := func(secret []byte, admission *clusterpb.Admission) *deskSession {
			s := d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: &clusterpb.Attach{Room: d.room, Epoch: d.claim().Epoch, Secret: secret, Expired: admission}}})
			d.w.Run(300 * ms)
			return s
		}
		expect(t, "a newcomer", expired(bytes.Repeat([]byte{1}, room.SecretSize), d.asking("bob").Admission).closed.GetCode(), signalpb.Error_CODE_UNAUTHENTICATED)
		expect(t, "the guest's other token", expired(guest.Secret, d.asking("ada").Admission).closed.GetCode(), signalpb.Error_CODE_UNAUTHENTICATED)
		expect(t, "a participant is answered", expired(host.Secret, host.Admission).attached != nil, true)
		ada := expired(guest.Secret, guest.Admission)
		d.admin(`admit {identity: "ada"}`)
		d.w.Run(300 * ms)
		expect(t, "the guest gets in", ada.attached != nil, true)
		d.admin(fmt.Sprintf(`leave {participant: %d}`, ada.attached.GetParticipant()))
		expect(t, "once she is removed", expired(guest.Secret, guest.Admission).closed.GetCode(), forbidden)
	})
}

func TestAGuestWhoComesBackAsSheIsDroppedIsListedAgain(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("host"))
		d.wait(d.asking("ada"))
		o := d.slowDown(0)
		o.Propose(joining.GuestLeft(o.State().Guests()[0]))
		d.w.Run(2 * owner.TickInterval)
		expect(t, "the list", d.guests(), "ada waiting")
	})
}

func TestAFullWorkerTakesOnlyTheRepeatedJoinsThatItHas(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.asking("ada")
		d.arrive(ada)
		d.owner().LimitJoins(&clusterpb.Full{ValidMs: 3600_000})
		expect(t, "a newcomer's retry", d.arrive(d.asking("bob")).closed.GetCode(), signalpb.Error_CODE_FULL)
		expect(t, "a participant's is answered", d.arrive(ada).attached != nil, true)
	})
}

func TestAGuestLeavesTheListWithHerLastPage(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("host"))
		for i, page := range []*deskSession{d.wait(d.asking("ada")), d.wait(d.asking("ada"))} {
			page.submit(changeOf(`leave {}`))
			d.w.Run(100 * ms)
			expect(t, "the page", page.closed.GetCode(), codeGone)
			expect(t, "the list", d.guests(), []string{"ada waiting", ""}[i])
		}
	})
}

func TestNoCopyOfAJoinBringsBackAGuestWhoHasLeft(t *testing.T) {
	atDesk(t, func(d *desk) {
		host, ada := d.arrive(d.asking("host")), d.asking("ada")
		pages := []*deskSession{d.wait(ada), d.wait(d.asking("ada"))}
		for _, page := range pages {
			page.submit(changeOf(`leave {}`))
			d.w.Run(100 * ms)
		}
		d.move((*Worker).Kill)
		host.resume()
		expect(t, "the copy", d.wait(ada).closed.GetCode(), codeRejoin)
		expect(t, "the list", d.guests(), "")
		d.wait(d.asking("ada"))
		expect(t, "the list, after a new join", d.guests(), "ada waiting")
	})
}

func TestNoCopyOfARefusedJoinGetsInLater(t *testing.T) {
	for name, shut := range map[string]func(*desk, bool){
		"a lock": func(d *desk, on bool) { d.admin(fmt.Sprintf(`policy {locked: %v}`, on)) },
		"a cap": func(d *desk, on bool) {
			d.admin(fmt.Sprintf(`policy {max_participants: %d}`, map[bool]int{true: 1}[on]))
		},
		"a full worker": func(d *desk, on bool) {
			d.owner().LimitJoins(&clusterpb.Full{ValidMs: map[bool]uint32{true: 1000}[on]})
		},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				host, ada := d.arrive(d.asking("host")), d.asking("ada")
				shut(d, true)
				expect(t, "her second attempt is refused", d.arrive(ada).closed != nil, true)
				shut(d, false)
				d.move((*Worker).Kill)
				host.resume()
				ada.Admission.Retry = false
				expect(t, "her first", d.arrive(ada).closed.GetCode(), codeRejoin)
				expect(t, "a new join gets in", d.arrive(d.asking("ada")).attached != nil, true)
			})
		})
	}
}

func TestNoMeetingStartsInAnEndedLogWhileTheFleetMakesNoRooms(t *testing.T) {
	atDesk(t, func(d *desk) {
		crowd := func(crowded bool) {
			d.owner().FromStore(0, &clusterpb.FromStore{Kind: &clusterpb.FromStore_Standing{Standing: &clusterpb.Standing{Crowded: crowded}}})
		}
		d.arrive(d.asking("host"))
		crowd(true)
		expect(t, "a running meeting takes a join", d.arrive(d.asking("ada")).attached != nil, true)
		d.admin(`end {}`)
		expect(t, "the next meeting's first join", d.arrive(d.asking("bob")).closed.GetCode(), signalpb.Error_CODE_FULL)
		expect(t, "a call that makes it", d.command(&clusterpb.Command{Create: true, Retry: true}).GetRejected().GetCode(), signalpb.Error_CODE_FULL)
		crowd(false)
		expect(t, "with space, a join gets in", d.arrive(d.asking("bob")).attached != nil, true)
	})
}

func TestNoCopyOfAJoinGetsIntoARoomThatWasRefusedSince(t *testing.T) {
	atDesk(t, func(d *desk) {
		first := d.asking("ada")
		for _, sw := range d.w.Workers {
			d.w.Store.term.Placer.Drain(sw.self.Id, true)
		}
		d.w.Run(100 * ms)
		d.w.Gateways[0].shards.Send(0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: &clusterpb.Locate{Room: d.room, Create: true}}})
		d.w.Run(100 * ms)
		expect(t, "her second attempt has a room made", d.claim() != nil, false)
		for _, sw := range d.w.Workers {
			d.w.Store.term.Placer.Drain(sw.self.Id, false)
		}
		expect(t, "her first", d.arrive(first).closed.GetCode(), codeRejoin)
		expect(t, "a new join gets in", d.arrive(d.asking("ada")).attached != nil, true)
	})
}

func TestAChangeOfShardsInAYoungEraLosesNoMeetingOfThatEra(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.newEra(false)
		ada := d.arrive(d.asking("ada"))
		d.endAndForget()
		d.w.Store.betweenLeaders(func() {
			d.w.Store.commitChange(func(b *roomlog.PendingBatch) {
				b.Header.Floor = uint64(epochs.FirstEpoch(epochs.GenerationAt(d.w.clock())))
			})
		})
		d.arrive(d.asking("carol"))
		expect(t, "her resume", ada.wake().closed.GetCode(), codeGone)
	})
}
