//go:build !race

package seeded

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// slowOwner makes the room's owner slow: in its turns, each look at the clock finds it later.
type slowOwner struct {
	*owner.Owner
	each time.Duration
	// longestTurn is what the watchdog would have seen at worst.
	longestTurn time.Duration
}

func (d *desk) slowDown(each time.Duration) *slowOwner {
	sw := d.owner()
	slow := &slowOwner{Owner: sw.Owner(d.room, d.claim().Epoch), each: each}
	clock, lost := sw.Now, time.Duration(0)
	sw.Now = func() time.Duration {
		if began := slow.TurnBegan(); began != 0 {
			lost += slow.each
			slow.longestTurn = max(slow.longestTurn, clock()+lost-began)
		}
		return clock() + lost
	}
	return slow
}

func (s *deskSession) decided() (count int) {
	for _, e := range s.events {
		if e.Actor == s.attached.Participant && e.Counter != 0 {
			count++
		}
	}
	return count
}

func TestAnOwnerThatCannotKeepUpRefusesOnlyThoseWhoTakeItsTime(t *testing.T) {
	atDesk(t, func(d *desk) {
		greedy, modest := d.join(d.admission("greedy")), d.join(d.admission("modest"))
		slow := d.slowDown(50 * time.Microsecond)
		const asked = 3000
		for i := range asked {
			greedy.submit(messageOf(1))
			if i%300 == 0 {
				modest.submit(messageOf(1))
			}
		}
		d.w.Run(5 * time.Second)
		if slow.longestTurn > 50*ms {
			t.Errorf("a turn takes %v", slow.longestTurn)
		}
		expect(t, "changes of the modest one that are decided", modest.decided(), int(modest.counter))
		expect(t, "the greedy one is refused some", len(greedy.refusals) > 0, true)
		expect(t, "her changes that are decided or refused", greedy.decided()+len(greedy.refusals), asked)
		for _, refusal := range greedy.refusals {
			if !refusal.Final || refusal.Error.Code != signalpb.Error_CODE_UNAVAILABLE || refusal.Error.RetryAfterMs == 0 {
				t.Fatalf("a refusal is %v", refusal)
			}
		}
		expect(t, "her next change, once the owner has caught up", greedy.ask(`message {}`), 0)
	})
}

func TestALongCommitTakesManyTurnsAndLosesNothing(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.admission("ada"))
		slow := d.slowDown(0)
		d.w.Store.Depose(300 * ms)
		for range 2000 {
			ada.submit(messageOf(1))
		}
		d.w.Run(200 * ms)
		slow.each = 100 * time.Microsecond
		d.w.Run(5 * time.Second)
		expect(t, "changes that are decided", ada.decided(), 2000)
		if slow.longestTurn > 50*ms {
			t.Errorf("a turn takes %v", slow.longestTurn)
		}
	})
}

func TestWhatWaitsForAnOwnerIsBounded(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada, bob := d.join(d.admission("ada")), d.join(d.admission("bob"))
		o := d.slowDown(0)
		o.Post(func() {}) // The owner is busy until its next turn.
		large := messageOf(60 << 10)
		for counter := range uint64(1000) {
			ada.link.other.receive(mustMarshal(&clusterpb.ToWorker{
				Session: ada.id, Kind: &clusterpb.ToWorker_Request{Request: &signalpb.Request{Counter: counter + 1, Change: large}},
			}))
		}
		bob.submit(messageOf(1))
		d.w.Run(time.Second)
		expect(t, "she is sent back to her gateway", ada.detached, true)
		expect(t, "his change is decided", bob.decided(), 1)
	})
}

func TestChangesThatAreSlowToApplyBringASnapshot(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.admission("ada"))
		d.w.Until(func() bool { return d.log().SnapshotPosition != 0 })
		before := d.log().SnapshotPosition
		d.slowDown(ms)
		for i := range 150 {
			ada.ask(fmt.Sprintf(`attributes {values {key: "k" value: "%d"}}`, i))
		}
		d.w.Run(2 * time.Second)
		expect(t, "there is a newer snapshot", d.log().SnapshotPosition > before, true)
	})
}

func TestAResumeWithASpentSecretDecodesNothingOfTheLog(t *testing.T) {
	d := newDesk() // Not atDesk, since allocations cannot be counted in a parallel test.
	first := d.join(d.admission("her"))
	second := d.join(d.admission("her"))
	for range 500 {
		second.submit(changeOf(`attributes {values {key: "a" value: ""} values {key: "b" value: ""}}`))
	}
	from := second.position
	d.w.Run(time.Second)
	log := d.slowDown(0).Status().Log
	if count := testing.AllocsPerRun(5, func() { log.Session(first.secret, 0, from, log.Committed()) }); count > 20 {
		t.Errorf("one resume allocates %v times", count)
	}
}

func TestSessionsThatAreSlowToServeTakeManyTurns(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.admission("ada"))
		slow := d.slowDown(ms)
		again := d.resumeAll(slices.Repeat([]*deskSession{ada}, 200))
		d.w.Run(3 * time.Second)
		expect(t, "the last is attached", again[len(again)-1].attached != nil, true)
		if slow.longestTurn > 100*ms {
			t.Errorf("a turn takes %v", slow.longestTurn)
		}
	})
}

func TestAGuestHasNoMoreConnectionsThanAParticipant(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("host"))
		guest := d.admission("guest")
		guest.Grants.Wait = true
		var all []*deskSession
		for range 10 {
			attach := &clusterpb.Attach{Room: d.room, Epoch: d.claim().Epoch, Secret: make([]byte, 32), Admission: guest}
			all = append(all, d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: attach}}))
			d.w.Run(100 * ms)
		}
		for i, s := range all {
			expect(t, fmt.Sprint("connection ", i, " is open"), s.closed == nil, i >= len(all)-owner.MaxSessions)
		}
	})
}

func TestReportsOfNewPathsDoNotFillTheLog(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.admission("ada"))
		var lines strings.Builder
		d.slowDown(0).LogTo(slog.New(slog.NewTextHandler(&lines, nil)))
		for i := range 200 {
			ada.link.Send(&clusterpb.ToWorker{Session: ada.id, Kind: &clusterpb.ToWorker_Report{Report: &signalpb.Report{Path: fmt.Sprint(i)}}})
		}
		d.w.Run(100 * ms)
		if count := strings.Count(lines.String(), "media path"); count == 0 || count > 10 {
			t.Errorf("the log has %d lines about it", count)
		}
	})
}

func TestAnOwnerThatCannotKeepUpShedsMovesAndWhatWaitsBehindThem(t *testing.T) {
	for _, moveFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("the move comes first: ", moveFirst), func(t *testing.T) {
			atDesk(t, func(d *desk) {
				token := d.admission("greedy")
				token.Grants.Moderate, token.Grants.MoveTo = true, []string{"b"}
				greedy, ada := d.join(token), d.join(d.follower("ada"))
				slow := d.slowDown(50 * time.Microsecond)
				invite := d.owner().Invite
				d.owner().Invite = func(*clusterpb.Invite) {} // The move waits while all the rest comes.
				const asked = 3000
				for i := range asked {
					if moveFirst && i == 0 || !moveFirst && i == asked-1 {
						greedy.submit(changeOf(`move{to:"b" identities:"ada"}`))
					} else {
						greedy.submit(messageOf(1))
					}
				}
				d.w.Run(50 * ms)
				d.owner().Invite, slow.each = invite, 0
				d.w.Run(5 * time.Second)
				expect(t, "she is refused some", len(greedy.refusals) > 0, true)
				expect(t, "her changes that are decided or refused", greedy.decided()+len(greedy.refusals), asked)
				expect(t, "Ada has been moved", ada.moved != nil, moveFirst)
				expect(t, "the other room has been asked", d.next("b").claim() != nil, moveFirst)
			})
		})
	}
}
