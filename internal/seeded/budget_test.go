//go:build !race

package seeded

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/worker"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func messageOf(size int) *signalpb.Change {
	return &signalpb.Change{Kind: &signalpb.Change_Message{Message: &signalpb.AppMessage{Data: make([]byte, size)}}}
}

func TestAChattyRoomIsRefusedTheExcessAndGoesOn(t *testing.T) {
	atDesk(t, func(d *desk) {
		quiet := d.join(d.admission("quiet"))
		epoch := d.claim().Epoch
		var loud []*deskSession
		for i := range 5 {
			loud = append(loud, d.join(d.admission(fmt.Sprint(i))))
		}
		for _, s := range loud {
			d.w.every(time.Second/11, nil, func() { s.submit(messageOf(room.MaxMessage)) })
		}
		var past []uint64
		for i := 0; i < 24 && d.claim().Epoch == epoch; i++ {
			expect(t, "a short message", quiet.ask(`message {topic: "hello"}`), 0)
			past = append(past, quiet.position)
			d.w.Run(5 * time.Second)
		}
		if moves := d.claim().Epoch - epoch; moves > 0 {
			t.Fatalf("the room has moved %d times by %v", moves, d.w.Now)
		}
		for _, s := range loud {
			passed, named := 0, 0
			for _, e := range s.events {
				if why := e.GetRejected(); why.GetCode() == signalpb.Error_CODE_LIMIT && why.RetryAfterMs > 0 && strings.Contains(why.Message, "256 KiB a second") {
					named++
				} else if e.Actor == s.attached.Participant && e.GetMessage() != nil {
					passed++
				}
			}
			if passed < 100 || named == 0 || passed+named < int(s.counter)-1 {
				t.Errorf("of %d messages, %d pass and %d are refused by name", s.counter, passed, named)
			}
		}
		d.move((*Worker).Kill)
		quiet.position = past[len(past)-9]
		expect(t, "a resume from 45 s before a crash", quiet.resume().closed, nil)
	})
}

func TestARoomWhoseLogIsFullHeals(t *testing.T) {
	atDesk(t, func(d *desk) {
		s, owner := d.w.Store, d.w.Workers[0].self
		s.Depose(time.Second)
		d.w.Run(time.Second - ms/2)
		batch := roomlog.NewPendingBatch(s.table)
		batch.Begin(s.micros())
		writer := roomlog.Writer{Room: d.room, Epoch: batch.Claim(d.room, owner, logpb.Claim_CAUSE_CREATED).Epoch, Worker: owner.Id}
		orPanic(batch.Append(writer, 2, [][]byte{mustMarshal(room.Open(1))}, roomlog.Traits{Version: 1}))
		// It is filled until the store takes no more, of ever smaller entries.
		for position, size := uint64(3), room.MaxMessage; size > 0; {
			entry := mustMarshal(&logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Message{Message: messageOf(size).GetMessage()}}})
			if _, err := batch.Append(writer, position, [][]byte{entry}, roomlog.Traits{Version: 1}); err != nil {
				size /= 2
			} else {
				position++
			}
		}
		epoch := batch.PutClaim(d.room, &logpb.Claim{Owner: owner, Cause: logpb.Claim_CAUSE_RELEASED, Lineage: s.lineage}).Epoch
		s.commit(batch.Batch())

		expect(t, "somebody gets in", d.join(d.admission("ada")).attached != nil, true)
		// An append in the same commit as the snapshot still finds the log full.
		expect(t, "it moves once at most", d.claim().Epoch-epoch <= 1, true)
		if size := len(mustMarshal(d.log())); size > roomlog.MaxRoomSize*3/4 {
			t.Errorf("the log still has %d MiB", size>>20)
		}
	})
}

func TestARoomThatKeepsMovingHasItsHistoryTrimmed(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.admission("ada"))
		for range 7 {
			ada.ask(`message {}`)
			d.w.Run(16 * time.Second)
			d.move((*Worker).Drain)
			ada = ada.resume()
		}
		if log := d.log(); log.First < 5 {
			t.Errorf("after %v the log still starts at position %d", d.w.Now, log.First)
		}
	})
}

func TestTheAdmissionQueueIsBoundedAndDropsJoinsThatWereGivenUp(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		var retries []*deskSession
		for range 2 * worker.MaxQueuedJoins {
			attach := &clusterpb.Attach{Room: d.room, Epoch: d.claim().Epoch, Admission: &clusterpb.Admission{Retry: true}}
			retries = append(retries, d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: attach}}))
		}
		d.w.Run(10 * ms)
		if d.owner().JoinsWaiting() > worker.MaxQueuedJoins {
			t.Errorf("%d joins wait", d.owner().JoinsWaiting())
		}
		if last := retries[len(retries)-1]; last.closed != nil || !last.detached {
			t.Errorf("a retry that does not fit must be left to the gateway, and not refused: %v", last.closed)
		}
		for _, s := range retries {
			s.hangUp()
		}
		asked := d.w.Now
		d.join(d.admission("bob"))
		if d.w.Now-asked > 200*ms {
			t.Errorf("a live join takes %v", d.w.Now-asked)
		}
	})
}

func TestANewOwnerBringsNoNewBurst(t *testing.T) {
	atDesk(t, func(d *desk) {
		away, sender := d.join(d.admission("away")), d.join(d.admission("sender"))
		away.hangUp()
		passed := 0
		for range 3 {
			for range owner.RoomBurst / room.MaxMessage {
				sender.submit(messageOf(room.MaxMessage))
				d.w.Run(ms)
			}
			d.w.Run(2 * time.Second)
			passed += len(sender.heard())
			d.move((*Worker).Drain)
			sender = sender.resume()
		}
		away = away.resume()
		d.w.Run(15 * time.Second)
		expect(t, "her resume", away.closed, nil)
		expect(t, "her messages", len(away.heard()), passed)
	})
}
