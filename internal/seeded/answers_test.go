//go:build !race

package seeded

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// firstTry is a call as a gateway passes it on once it has found the room.
func (d *desk) firstTry(change string) *clusterpb.Command {
	return &clusterpb.Command{
		Id: d.w.random.Uint64(), Change: changeOf(change), MeetingId: d.claim().Epoch, MeetingIdImplied: true,
		Position: d.stored(), FirstTriedUs: d.w.clock().UnixMicro(),
	}
}

// repeat is a later try of a call that was left undecided, at the gateway that had the first.
func (d *desk) repeat(first *clusterpb.Command) *clusterpb.Command {
	m := proto.CloneOf(first)
	m.MeetingId, m.Position, m.Digest, m.Retry = d.claim().Epoch, 0, 1, true
	return m
}

// stored returns the last position that the store has.
func (d *desk) stored() uint64 { return d.w.Store.table.Room(d.room).End }

// sendCopy sends one copy of a join to the owner under the present claim, and waits for nothing.
func (d *desk) sendCopy(join *clusterpb.Attach) *deskSession {
	join = proto.CloneOf(join)
	join.Room, join.Epoch = d.room, d.claim().Epoch
	return d.send(d.claim(), &clusterpb.ToWorker{StoreAvailable: true, Kind: &clusterpb.ToWorker_Attach{Attach: join}})
}

// withExpiredToken returns the copy of a join that a gateway passes on once the token has expired.
func withExpiredToken(join *clusterpb.Attach) *clusterpb.Attach {
	return &clusterpb.Attach{Secret: join.Secret, Expired: proto.CloneOf(join.Admission)}
}

// After the drain, the next meeting starts under the epoch that the calls name.
func TestACallFromBetweenMeetingsStaysOutOfTheNext(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		d.admin(`end {}`)
		d.move((*Worker).Drain)
		answered, delayed, undecided := d.firstTry(`end {}`), d.firstTry(`end {}`), d.firstTry(`end {}`)
		expect(t, "the answer between meetings", d.command(answered).GetRejected().GetCode(), notFound)
		bob := d.join(d.admission("bob"))
		expect(t, "a late copy of the call that was answered", d.command(answered).GetRejected().GetCode(), notFound)
		expect(t, "a call that was held up", d.command(delayed).GetRejected().GetCode(), notFound)
		d.w.Run(owner.SnapshotInterval + time.Second)
		expect(t, "Bob's meeting goes on", bob.closed == nil, true)
		d.move((*Worker).Kill)
		expect(t, "the repeat of a call that reached no owner", d.command(d.repeat(undecided)).GetRejected().GetCode(), notFound)
		expect(t, "the repeat of a call from Bob's meeting", d.command(d.repeat(d.firstTry(`end {}`))).GetEnded() != nil, true)
	})
}

// Until the cluster's upgrade is finished, a gateway names a repeat's meeting by its directory, which may be stale.
func TestTheTimeOfAFirstTryCountsForMoreThanAStaleMeetingID(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		d.admin(`end {}`)
		stale := d.claim().Epoch
		d.join(d.admission("eve"))
		removal := d.repeat(d.firstTry(`leave {}`))
		removal.Identity, removal.MeetingId = "eve", stale
		expect(t, "who is removed", d.command(removal).GetLeft().GetIdentity(), "eve")
	})
}

func TestAKeysNotFoundHoldsAtAnotherGateway(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		d.admin(`end {}`)
		try := func() *signalpb.Event {
			m := d.firstTry(`end {}`)
			m.Id, m.Digest, m.Retry = 1, 1, true
			return d.command(m)
		}
		first := try()
		expect(t, "the answer between meetings", first.GetRejected().GetCode(), notFound)
		d.w.Run(5 * time.Minute)
		d.join(d.admission("bob"))
		expect(t, "the repeat gets the first answer", proto.Equal(try(), first), true)
	})
}

func TestAReadmitLiftsARemovalFromBeforeItInAnyMeeting(t *testing.T) {
	atDesk(t, func(d *desk) {
		remove := func() {
			d.join(d.admission("eve"))
			d.command(&clusterpb.Command{Identity: "eve", Change: changeOf(`leave {}`)})
		}
		remove()
		d.admin(`end {}`)
		racing, late := d.firstTry(`readmit {identity: "eve"}`), d.firstTry(`readmit {identity: "eve"}`)
		d.join(d.admission("host"))
		expect(t, "who is readmitted as the next meeting starts", d.command(racing).GetReadmitted().GetIdentity(), "eve")
		remove()
		expect(t, "a readmit from before her second removal", d.command(late).GetRejected().GetCode(), notFound)
	})
}

func TestAReplacedOwnerGivesNoFinalAnswer(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.command(&clusterpb.Command{Create: true, Change: changeOf(`policy {locked: true}`)})
		old := d.claim()
		d.owner().Isolate(time.Minute)
		d.w.Until(func() bool { return d.claim().Epoch != old.Epoch })
		d.admin(`policy {locked: false}`)
		join := d.asking("ada")
		join.Room, join.Epoch, join.Admission.Retry = d.room, old.Epoch, false
		ada := d.send(old, &clusterpb.ToWorker{StoreAvailable: true, Kind: &clusterpb.ToWorker_Attach{Attach: join}})
		command := &clusterpb.Command{Room: d.room, Epoch: old.Epoch, Id: 1, Retry: true, MeetingId: 1, Change: changeOf(`end {}`)}
		call := d.send(old, &clusterpb.ToWorker{StoreAvailable: true, Kind: &clusterpb.ToWorker_Command{Command: command}})
		d.w.Run(time.Second)
		if ada.closed != nil && ada.closed.RetryAfterMs == 0 || call.outcome != nil {
			t.Errorf("expectation broken: the old owner answers the join with {%v}, and the call with {%v}", ada.closed, call.outcome)
		}
	})
}

func TestNoCopyOfAJoinGetsInAfterItsRefusal(t *testing.T) {
	for name, refuse := range map[string]func(d *desk, join *clusterpb.Attach) *deskSession{
		"its token has expired": func(d *desk, join *clusterpb.Attach) *deskSession {
			s := d.sendCopy(withExpiredToken(join))
			d.w.Run(time.Second)
			return s
		},
		"its identity has joined since": func(d *desk, join *clusterpb.Attach) *deskSession {
			d.w.Run(time.Second)
			phone := d.arrive(d.asking("ada"))
			defer phone.ask(`leave {}`)
			return d.arrive(join)
		},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.join(d.admission("host"))
				join := d.asking("ada")
				expect(t, "the repeat is refused", refuse(d, join).closed != nil, true)
				d.move((*Worker).Kill)
				join.Admission.Retry = false
				expect(t, "the first copy gets in", d.arrive(join).attached != nil, false)
			})
		})
	}
}

func TestAFloodOfRefusedJoinsCostsTheLogLittleAndHoldsNobodyUp(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.command(&clusterpb.Command{Create: true, Change: changeOf(`policy {locked: true}`)})
		host := d.asking("host")
		host.Admission.Grants.Moderate = true
		before := d.stored()
		var refused []*deskSession
		for range 1000 {
			locked, expired := d.asking("eve"), d.asking("eve")
			locked.Admission.Retry = false
			expired.Admission.ExpiresUs -= time.Hour.Microseconds()
			refused = append(refused, d.sendCopy(locked), d.sendCopy(withExpiredToken(expired)))
		}
		d.w.Run(10 * time.Second)
		for _, s := range refused {
			d.w.Require(s.closed != nil, "expectation", "a join has no answer")
		}
		if entries := d.stored() - before; entries > 200 {
			t.Errorf("%d refusals took %d entries", len(refused), entries)
		}
		expect(t, "a join from before the flood gets in", d.arrive(host).attached != nil, true)
	})
}

func TestAFloodOfCallsDoesNotKeepTheNextMeetingFromStarting(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		d.admin(`end {}`)
		began := d.w.Now
		for at := time.Duration(0); at < 2*time.Second; at += ms / 2 {
			d.w.after(at, nil, func() {
				m := d.firstTry(`end {}`)
				m.Room, m.Epoch, m.MeetingId = d.room, d.claim().Epoch, 1
				d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Command{Command: m}})
			})
		}
		d.join(d.admission("bob"))
		if d.w.Now-began > 500*ms {
			t.Errorf("the join took %v", d.w.Now-began)
		}
	})
}

// Her phone needs no admission, and asked first, so nothing but this refusal keeps the guest's join out.
func TestAGuestWhoseIdentityJoinsElsewhereGetsOneAnswer(t *testing.T) {
	waiting := func(d *desk) (phone, guest *clusterpb.Attach, held *deskSession) {
		d.join(d.admission("host"))
		phone = d.asking("dee")
		d.w.Run(time.Second)
		guest = d.asking("dee")
		guest.Admission.Retry = true
		return phone, guest, d.wait(guest)
	}
	t.Run("a copy comes before the refusal", func(t *testing.T) {
		atDesk(t, func(d *desk) {
			phone, guest, held := waiting(d)
			d.sendCopy(phone)
			other := d.sendCopy(guest)
			d.w.Run(time.Second)
			expect(t, "the copy gets in", other.attached != nil, true)
			expect(t, "the join that waited is refused", held.closed.GetCode() == codeGone, false)
		})
	})
	t.Run("a copy comes after it", func(t *testing.T) {
		atDesk(t, func(d *desk) {
			phone, guest, held := waiting(d)
			d.arrive(phone)
			d.w.Run(time.Second)
			expect(t, "the join that waited", held.closed.GetCode(), codeGone)
			expect(t, "the copy gets in", d.arrive(guest).attached != nil, false)
		})
	})
}

// The copy starts her time to come back afresh, though her client has read nothing since it joined.
func TestALateCopyOfAJoinKeepsTheHistoryWithTheSession(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("host"))
		join := d.asking("ada")
		join.Admission.TakesMissed = true
		ada := d.arrive(join)
		ada.hangUp()
		d.admin(`message {topic: "t"}`)
		d.move((*Worker).Drain)
		for range 2 {
			d.w.Run(25 * time.Second)
			late := d.arrive(join)
			expect(t, "the copy is served", late.attached != nil, true)
			late.hangUp()
			d.admin(`message {topic: "t"}`)
		}
		d.w.Run(25 * time.Second)
		expect(t, "the messages that her resume brings", len(ada.resume().heard()), 3)
	})
}
