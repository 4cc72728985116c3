//go:build !race

package worker

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (d *desk) tellFull(wait bool) {
	d.owner().heart.fromStore(0, &clusterpb.FromStore{Kind: &clusterpb.FromStore_Full{Full: &clusterpb.Full{ValidMs: 500, Wait: wait}}})
}

// heldCrowd starts a meeting, and brings 100 newcomers to it in a hold.
func (d *desk) heldCrowd() (crowd []*deskSession) {
	d.join(d.pass("host"))
	d.tellFull(true)
	for i := range 100 {
		join := d.asking(fmt.Sprint(i))
		join.Room, join.Epoch, join.Admission.Retry = d.room, d.claim().Epoch, false
		crowd = append(crowd, d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: join}}))
	}
	return crowd
}

func TestAHoldThatGoesOnIsAnsweredWithinSeconds(t *testing.T) {
	atDesk(t, func(d *desk) {
		crowd := d.heldCrowd()
		for range 45 {
			d.tellFull(true)
			d.w.run(100 * ms)
		}
		for _, s := range crowd {
			if s.closed.GetCode() != signalpb.Error_CODE_UNAVAILABLE || s.closed.GetRetryAfterMs() == 0 {
				t.Fatalf("a newcomer got %v", s.closed)
			}
		}
	})
}

func TestAHeldRushWaitsAndIsRefusedOnlyOnceTheFleetIsFull(t *testing.T) {
	atDesk(t, func(d *desk) {
		crowd := d.heldCrowd()
		after := func(wait time.Duration) (admitted, refused int) {
			d.w.run(wait)
			for _, s := range crowd {
				if s.attached != nil {
					admitted++
				} else if s.closed.GetCode() == signalpb.Error_CODE_FULL {
					refused++
				}
			}
			return admitted, refused
		}
		if admitted, refused := after(450 * ms); admitted+refused > 0 {
			t.Errorf("in the hold, %d got in and %d were refused", admitted, refused)
		}
		if admitted, refused := after(time.Second); admitted < minRushRate*3/4 || admitted > minRushRate || refused > 0 {
			t.Errorf("a second later, %d got in and %d were refused", admitted, refused)
		}
		d.tellFull(false)
		if admitted, refused := after(200 * ms); admitted > minRushRate || admitted+refused != len(crowd) {
			t.Errorf("in a full fleet, %d got in and %d were refused", admitted, refused)
		}
	})
}

func TestARushIsPacedUntilItsLastJoinAndHoldsUpNoRepeat(t *testing.T) {
	d := newAdmissionQueue(8)
	d.throttle(holdRush(time.Second, 200))
	entered := 0
	arrive := func() { d.enqueue(joining("r"), func() { entered++ }) }
	for range 50 {
		arrive()
	}
	repeat, back := joining("r"), false
	repeat.join = &clusterpb.Attach{Admission: &clusterpb.Admission{Retry: true}}
	if d.enqueue(repeat, func() { back = true }); !back || entered > 0 {
		t.Errorf("the repeat is in: %v, and %d newcomers are in", back, entered)
	}
	for took := time.Duration(0); entered < 2000; took += heartbeatInterval {
		before := entered
		for d.waiting < 50 && entered+d.waiting < 2000 {
			arrive()
		}
		if d.beat(0); entered-before > (200+before)/20 || took > 12*time.Second {
			t.Fatalf("after %v, %d came in at once, and %d in all", took, entered-before, entered)
		}
	}
	d.beat(0)
	for range joinsPerTurn {
		arrive()
	}
	if entered != 2000+joinsPerTurn {
		t.Error("joins are paced after the rush")
	}
}
