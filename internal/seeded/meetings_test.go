//go:build !race

package seeded

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	forbidden = signalpb.Error_CODE_FORBIDDEN
	notFound  = signalpb.Error_CODE_NOT_FOUND
)

// atDesk plays a script on a room that is worked by hand.
func atDesk(t *testing.T, script func(*desk)) {
	t.Helper()
	t.Parallel()
	d := newDesk()
	script(d)
	d.w.Verdict(t)
}

func expect[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("expectation broken: %s: got %v, want %v", what, got, want)
	}
}

func TestACommandNeverReachesTheNextMeeting(t *testing.T) {
	for name, wait := range map[string]time.Duration{"in the same log": 0, "in a new log": time.Minute} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				ada := d.join(d.admission("ada"))
				meetingID := d.claim().Epoch
				d.admin(`end {}`)
				d.w.Run(wait)
				bob := d.join(d.admission("bob"))
				for _, change := range []string{fmt.Sprintf(`message {topic: "for Ada" to: %d}`, ada.attached.GetParticipant()), `message {topic: "old news"}`, `end {}`} {
					expect(t, change, d.command(&clusterpb.Command{MeetingId: meetingID, Change: changeOf(change)}).GetRejected().GetCode(), notFound)
				}
				if len(bob.heard()) > 0 || bob.closed != nil {
					t.Errorf("Bob hears %q, and is closed with %v", bob.heard(), bob.closed)
				}
				meetingID = d.claim().GetEpoch()
				d.move((*Worker).Kill)
				expect(t, "a command for Bob's meeting", d.command(&clusterpb.Command{MeetingId: meetingID, Change: changeOf(`end {}`)}).GetEnded() != nil, true)
			})
		})
	}
}

func TestAMeetingEndsOnceAndThenTakesNoChange(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("ada"))
		var calls []*deskSession
		for i, change := range []string{`end {}`, `end {}`, `message {}`} {
			command := &clusterpb.Command{Room: d.room, Epoch: d.claim().Epoch, Id: uint64(i + 1), Change: changeOf(change)}
			calls = append(calls, d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Command{Command: command}}))
		}
		d.w.Run(time.Second)
		expect(t, "the first ends the meeting", calls[0].outcome.GetEnded() != nil, true)
		for _, late := range calls[1:] {
			if late.outcome.GetRejected().GetCode() != notFound {
				t.Errorf("after the end, a command is answered with %v", late.outcome)
			}
		}
		d.w.Run(owner.ResumeWindow + 2*owner.TickInterval)
		expect(t, "the log is deleted", d.claim() == nil, true)
	})
}

func TestAKeyedCommandIsRepeatedPastItsMeetingsEnd(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		send := &clusterpb.Command{Id: 1, Digest: 1, Identity: "ada", Change: changeOf(`message {topic: "t" data: "d"}`)}
		end := &clusterpb.Command{Id: 2, Digest: 2, Change: changeOf(`end {}`)}
		sent, ended := d.command(send), d.command(end)
		repeat := func(when string) {
			if again := d.command(end); !proto.Equal(again, ended) {
				t.Errorf("%s, a repeat of the end gets %v, and not %v", when, again, ended)
			}
			if again := d.command(send); !proto.Equal(again, sent) {
				t.Errorf("%s, a repeat of the message gets %v, and not %v", when, again, sent)
			}
		}
		d.w.Run(2 * time.Minute)
		repeat("after the end")
		bob := d.join(d.admission("bob"))
		repeat("in the next meeting")
		if bob.closed != nil {
			t.Fatalf("Bob's meeting ends: %v", bob.closed)
		}
		d.move((*Worker).Kill)
		repeat("after a crash")
		other := d.command(&clusterpb.Command{Id: 1, Digest: 3, Change: changeOf(`message {topic: "other"}`)})
		expect(t, "the key with another body", other.GetRejected().GetCode(), signalpb.Error_CODE_INVALID)
		expect(t, "messages to Bob", len(bob.resume().heard()), 0)
	})
}

func TestTheNextMeetingInheritsNothingOfTheLast(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.admission("ada"))
		ada.ask(`message {topic: "minutes"}`)
		d.admin(`metadata {value: "agenda"}`)
		d.admin(`end {}`)
		bob := d.join(d.admission("bob"))
		if roster := bob.attached.GetRoster(); roster.GetMetadata() != "" || len(roster.GetParticipants()) != 1 {
			t.Errorf("Bob finds %v", roster)
		}
		bob.ask(`message {topic: "plans"}`)
		expect(t, "Ada's resume", ada.resume().closed.GetCode(), signalpb.Error_CODE_GONE)
		bob.position = 1
		expect(t, "messages to Bob, who resumes from before his join", len(bob.resume().heard()), 0)
		d.admin(fmt.Sprintf(`leave {participant: %d}`, bob.attached.GetParticipant()))
		bob.position = 1
		expect(t, "the same once he has left", fmt.Sprint(bob.resume().heard()), "[plans]")
	})
}

func TestCreatingARoomRestartsItsWait(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.command(&clusterpb.Command{Create: true})
		d.w.Run(28 * time.Second)
		d.command(&clusterpb.Command{Create: true, Change: changeOf(`metadata {value: "agenda"}`)})
		d.w.Run(28 * time.Second)
		expect(t, "the metadata", d.join(d.admission("ada")).attached.GetRoster().GetMetadata(), "agenda")
	})
}

func TestACommandFindsSomebodyWhoHasJustReloaded(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		ada := d.join(d.admission("ada"))
		patch := func(identity string) *signalpb.Event {
			return d.command(&clusterpb.Command{Identity: identity, Change: changeOf(`attributes {participant: 1 values {key: "k" value: "v"}}`)})
		}
		expect(t, "whose attributes change", patch("ada").GetAttributes().GetParticipant(), ada.attached.GetParticipant())
		expect(t, "somebody who is not there", patch("bob").GetRejected().GetCode(), notFound)
	})
}

func TestSomebodyWithoutGrantsStaysInTheWaitingRoom(t *testing.T) {
	atDesk(t, func(d *desk) {
		admission := d.admission("eve")
		admission.Grants, admission.Participant.Attributes = &signalpb.Grants{}, map[string]string{"role": "waiting", "badge": ""}
		eve, ada := d.join(admission), d.join(d.admission("ada"))
		set := func(participant uint32, key, value string) string {
			return fmt.Sprintf(`attributes {participant: %d values {key: %q value: %q}}`, participant, key, value)
		}
		id := eve.attached.GetParticipant()
		d.admin(set(id, "tier", "free"))
		for range 2 {
			for _, change := range []string{`message {}`, set(0, "role", "host"), set(id, "role", ""), set(0, "badge", "staff"), set(0, "tier", "paid")} {
				expect(t, change, eve.ask(change), forbidden)
			}
			expect(t, "a key of her own", eve.ask(set(0, "hand", "up")), 0)
			d.admin(set(id, "hand", ""))
			ada.ask(`message {topic: "chat"}`)
			ada.ask(fmt.Sprintf(`message {topic: "one moment" to: %d}`, id))
			expect(t, "what she hears", fmt.Sprint(eve.heard()), "[one moment]")
			eve.ask(fmt.Sprintf(`reconnect {fingerprint: "%32s"}`, ""))
			// The successor knows the same from a snapshot.
			d.w.Run(owner.SnapshotInterval + time.Second)
			ada.ask(`message {topic: "missed"}`)
			d.move((*Worker).Kill)
			eve, ada = eve.resume(), ada.resume()
		}
	})
}

func TestARemovalHoldsAgainstOlderTokens(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		spare, undated, used := d.admission("eve"), d.admission("eve"), d.admission("eve")
		undated.IssuedUs = 0
		used.IssuedUs += 2e6 // Her issuer's clock is ahead.
		d.admin(fmt.Sprintf(`leave {participant: %d}`, d.join(used).attached.GetParticipant()))
		barred := func(when string) {
			for _, admission := range []*clusterpb.Admission{used, spare, undated} {
				expect(t, "a join "+when, d.join(admission).closed.GetCode(), forbidden)
			}
		}
		barred("at once")
		d.w.Run(owner.SnapshotInterval + time.Second)
		d.move((*Worker).Kill)
		barred("after a crash")
		d.move((*Worker).Drain)
		barred("after a drain")
		expect(t, "a newer token admits her", d.join(d.admission("eve")).attached != nil, true)
		barred("beside that")
		d.admin(`end {}`)
		d.w.Run(time.Minute)
		barred("after the end")
		d.join(d.admission("ada"))
		barred("in the next meeting")
		d.admin(`readmit {identity: "eve"}`)
		expect(t, "she is readmitted", d.join(used).attached != nil, true)
	})
}

func TestAPrivateMessageIsSealedInTheStore(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada, bob := d.join(d.admission("ada")), d.join(d.admission("bob"))
		before := bob.position
		message := fmt.Sprintf(`message {topic: "salary" data: "ninety" to: %d}`, bob.attached.GetParticipant())
		ada.ask(message)
		d.admin(message)
		d.w.Run(owner.SnapshotInterval + time.Second)
		if stored := mustMarshal(d.log()); bytes.Contains(stored, []byte("salary")) || bytes.Contains(stored, []byte("ninety")) {
			t.Error("the store has the text")
		}
		d.move((*Worker).Kill)
		bob.position = before
		got := slices.DeleteFunc(bob.resume().events, func(e *signalpb.Event) bool { return !proto.Equal(e.GetMessage(), changeOf(message).GetMessage()) })
		expect(t, "messages from the next owner", len(got), 2)
	})
}

func TestSomebodyWhoHasJustLeftCanStillBeRemoved(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada, admission := d.join(d.admission("ada")), d.admission("eve")
		d.join(admission).ask(`leave {}`)
		d.w.Run(owner.SnapshotInterval + time.Second)
		d.move((*Worker).Kill)
		remove := func(identity string) signalpb.Error_Code {
			return d.command(&clusterpb.Command{Identity: identity, Change: changeOf(`leave {}`)}).GetRejected().GetCode()
		}
		expect(t, "her removal", remove("eve"), 0)
		expect(t, "her return", d.join(admission).closed.GetCode(), forbidden)
		for _, identity := range []string{"eve", "stranger"} {
			unused := d.admission(identity)
			expect(t, "the next removal of "+identity, remove(identity), 0)
			expect(t, "a token from before that", d.join(unused).closed.GetCode(), forbidden)
		}
		expect(t, "Ada's call", ada.resume().closed, nil)
	})
}

func TestWhatTheAppSetOutlastsAReload(t *testing.T) {
	atDesk(t, func(d *desk) {
		signed := func(role string) *clusterpb.Admission {
			admission := d.admission("bob")
			admission.Participant.Attributes = map[string]string{"role": role, "badge": "staff"}
			return admission
		}
		shown := func(s *deskSession) string {
			return fmt.Sprint(s.attached.GetRoster().GetParticipants()[0].GetAttributes())
		}
		admission := signed("host")
		bob := d.join(admission)
		bob.ask(`attributes {values {key: "hand" value: "up"}}`)
		d.command(&clusterpb.Command{Identity: "bob", Change: changeOf(`attributes {values [{key: "strikes" value: "3"}, {key: "role" value: "guest"}, {key: "badge"}]}`)})
		for _, how := range []string{"replaces himself", "leaves and comes back", "does so again"} {
			bob = d.join(admission)
			expect(t, "his attributes when he "+how, shown(bob), "map[role:guest strikes:3]")
			expect(t, "a change to them", bob.ask(`attributes {values {key: "strikes" value: "0"}}`), forbidden)
			bob.ask(`leave {}`)
		}
		bob = d.join(signed("speaker"))
		expect(t, "with a newer token", shown(bob), "map[badge:staff role:speaker strikes:3]")
		bob.ask(`leave {}`)
		d.admin(`end {}`)
		expect(t, "in the next meeting", shown(d.join(admission)), "map[badge:staff role:host]")
	})
}

func TestTheTimeoutsOfReplacedSessionsPutNobodyOut(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.admission("ada"))
		for range 100 {
			ada.hangUp()
			ada = d.join(d.admission("ada"))
			expect(t, "the people in the room", len(ada.attached.GetRoster().GetParticipants()), 1)
		}
		seen := len(ada.events)
		d.timeOut()
		expect(t, "the events that the old sessions' timeouts brought", len(ada.events)-seen, 0)
		expect(t, "her next request", ada.ask(`message {topic: "still here"}`), 0)
	})
}
