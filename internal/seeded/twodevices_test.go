//go:build !race

package seeded

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAJoinThatIsGivenUpInAnOutageReplacesNobody(t *testing.T) {
	atDesk(t, func(d *desk) {
		laptop, join, claim := d.arrive(d.asking("ada")), d.asking("ada"), d.claim()
		join.Room, join.Epoch = d.room, claim.Epoch
		d.w.Store.Depose(5 * time.Second)
		phone := d.send(claim, &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: join}, StoreAvailable: true})
		d.w.Run(2 * time.Second)
		phone.hangUp()
		d.w.Run(6 * time.Second)
		expect(t, "her call on the laptop", laptop.closed, nil)
		expect(t, "the phone's stay", d.state().Holder(join.Secret), 0)
	})
}

func TestJoinsAreOrderedByWhenTheApplicationAsked(t *testing.T) {
	atDesk(t, func(d *desk) {
		try := func(wanted time.Time) *clusterpb.Attach {
			join := d.asking("ada")
			join.Admission.DelayUs = d.w.clock().Sub(wanted).Microseconds()
			return join
		}
		d.arrive(d.asking("host"))
		first, second := d.w.clock(), d.w.clock().Add(3*time.Second)
		d.w.Run(6 * time.Second)
		heldUp := try(second)
		d.w.Run(time.Second)
		earlier := d.arrive(try(first))
		expect(t, "a try of the later join that was held up", d.arrive(heldUp).closed.GetCode(), codeRejoin)
		later := d.arrive(try(second))
		expect(t, "the earlier join's call", earlier.closed.GetCode(), codeGone)
		expect(t, "another try of the earlier join is told that it was replaced", d.arrive(try(first)).closed.GetReplaced(), true)
		expect(t, "the later join's call", later.closed, nil)
	})
}

func TestAGuestIsToldWhyHerWaitIsOver(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("host"))
		older, _, bob := d.wait(d.asking("ada")), d.wait(d.asking("ada")), d.wait(d.asking("bob"))
		d.admin(`admit {identity: "ada"}`)
		d.w.Run(300 * ms)
		d.admin(`end {}`)
		d.w.Run(300 * ms)
		expect(t, "Ada's older page is replaced", older.closed.GetReplaced(), true)
		expect(t, "Bob's meeting has ended", bob.closed.GetEnded(), true)
	})
}

func TestAGuestsWithdrawalEndsOnlyThatJoin(t *testing.T) {
	atDesk(t, func(d *desk) {
		withdraw := func(join *clusterpb.Attach) *deskSession {
			withdrawal := &clusterpb.Attach{Room: d.room, Epoch: d.claim().Epoch, Secret: join.Secret, Expired: join.Admission, Withdrawn: true}
			s := d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: withdrawal}})
			d.w.Run(300 * ms)
			return s
		}
		d.arrive(d.asking("host"))
		phone, laptop := d.asking("ada"), d.asking("ada")
		d.wait(phone).hangUp()
		waiting := d.wait(laptop)
		withdraw(phone)
		expect(t, "the list while her laptop waits", d.guests(), "ada waiting")
		waiting.hangUp()
		withdraw(laptop)
		expect(t, "the list after both have gone", d.guests(), "")

		bob := d.asking("bob")
		d.wait(bob).hangUp()
		d.admin(`admit {identity: "bob"}`)
		expect(t, "an admitted guest's withdrawal", withdraw(bob).closed.GetCode(), codeGone)
		expect(t, "a late copy of his join gets in", d.wait(bob).attached != nil, false)
		expect(t, "his other device gets in", d.wait(d.asking("bob")).attached != nil, true)
	})
}

// unverified repeats a join through a gateway that no longer has its token's key.
func (d *desk) unverified(join *clusterpb.Attach) *deskSession {
	return d.attach(&clusterpb.Attach{Secret: join.Secret, Expired: &clusterpb.Admission{Retry: true}, Unverified: true})
}

func TestARepeatThatCannotBeVerifiedFindsItsSessionOrShutsItsCopiesOut(t *testing.T) {
	atDesk(t, func(d *desk) {
		in, heldUp := d.asking("ada"), d.asking("bob")
		expect(t, "Ada's stay", d.arrive(in).attached.Participant, d.unverified(in).attached.GetParticipant())
		d.w.Run(2 * time.Second)
		expect(t, "Bob's repeat", d.unverified(heldUp).closed.GetCode(), signalpb.Error_CODE_UNAUTHENTICATED)
		expect(t, "his first try gets in", d.arrive(heldUp).attached != nil, false)
	})
}

func TestStrangersRepeatsAddLittleToALogAndTurnNobodyAway(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("ada"))
		heldUp, before, began := d.asking("bob"), d.state().Position(), d.w.Now
		for range 2000 {
			d.unverified(d.asking("mal"))
		}
		allowed := 256 + uint64((d.w.Now-began)/time.Second)
		expect(t, "the log has grown by little", d.state().Position()-before <= allowed+10, true)
		expect(t, "a join from before them gets in", d.arrive(heldUp).attached != nil, true)
	})
}

func TestAnUnverifiedRepeatsRefusalOutlastsItsOwner(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("ada"))
		heldUp := d.asking("bob")
		d.unverified(heldUp)
		d.move((*Worker).Kill)
		expect(t, "his first try gets in", d.arrive(heldUp).attached != nil, false)
	})
}

// An entry that is on its way to the store cannot be taken back, so her laptop goes on in a new session.
func TestAJoinThatIsGivenUpOnceItIsLoggedEndsNoCall(t *testing.T) {
	for seed := range uint64(40) {
		for _, givesUp := range []bool{false, true} {
			w := New(seed)
			v := w.addVenue("venue")
			w.Run(time.Second)
			laptop := v.call("ada", false, 0)
			w.Run(time.Second)
			phone := v.call("ada", false, 0)
			if laptop.released || phone.released { // These can neither withdraw nor join again.
				continue
			}
			running := w.workerOf(v.claim().Owner).Owner(v.name, v.claim().Epoch)
			w.Until(func() bool { return running.State().Holder(phone.secret) != 0 })
			w.Store.Depose(20 * time.Second)
			w.Run(15 * time.Second)
			if givesUp {
				phone.withdraw()
			}
			w.Run(10 * time.Second)
			w.Verdict(t)
			inCall := func(c *caller) bool { return !c.over && c.participation != nil && c.participation.until == 0 }
			if inCall(laptop) != givesUp || inCall(phone) == givesUp {
				t.Fatalf("seed %d: the laptop is in the call: %v, and the phone: %v\n%s", seed, inCall(laptop), inCall(phone), w.Transcript())
			}
		}
	}
}

func TestASessionWhoseReplacementWasGivenUpKeepsWhatWasDecidedAboutIt(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("host"))
		laptop := d.arrive(d.asking("ada"))
		laptop.ask(publishMicrophone)
		laptop.hangUp()
		d.admin(`mute {track: 3 muted: true}`)
		join := d.asking("ada")
		d.arrive(join)
		d.move((*Worker).Kill)
		withdrawal := &clusterpb.Attach{Room: d.room, Epoch: d.claim().Epoch, Secret: join.Secret, Expired: join.Admission, Withdrawn: true}
		d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: withdrawal}})
		d.w.Run(300 * ms)
		expect(t, "she may join again", d.state().TimedOut(laptop.secret), true)
		expect(t, "the sources that she must not open", len(d.state().Departed("ada").Silenced), 1)
		d.about("ada", `leave {}`)
		expect(t, "she gets in after her removal", d.arrive(laptop.again("ada")).attached != nil, false)
	})
}

// Nothing tells the owner that this join was given up.
func TestAJoinWhoseClientVanishesOnceItIsLoggedReplacesNobody(t *testing.T) {
	knownbug.Expect(t, "her call on the laptop has ended: got true")
	atDesk(t, func(d *desk) {
		laptop, join := d.arrive(d.asking("ada")), d.asking("ada")
		phone := d.sendCopy(join)
		d.w.Until(func() bool { return d.owner().Owner(d.room, d.claim().Epoch).State().Holder(join.Secret) != 0 })
		d.w.Store.Depose(5 * time.Second)
		d.w.Run(2 * time.Second)
		expect(t, "the phone has had an answer", phone.attached != nil, false)
		phone.hangUp()
		d.w.Run(6 * time.Second)
		expect(t, "her call on the laptop has ended", laptop.closed != nil, false)
	})
}
