//go:build !race

package seeded

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/worker"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (d *desk) tellFull(wait bool) {
	d.owner().LimitJoins(&clusterpb.Full{ValidMs: 500, Wait: wait})
}

// heldCrowd starts a meeting, and brings 100 newcomers to it in a hold.
func (d *desk) heldCrowd() (crowd []*deskSession) {
	d.join(d.admission("host"))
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
			d.w.Run(100 * ms)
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
			d.w.Run(wait)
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
		const rate = 50
		d.owner().LimitJoins(&clusterpb.Full{ValidMs: 2000, Wait: true, JoinsPerSecond: rate})
		if admitted, refused := after(time.Second); admitted < rate*3/4 || admitted > rate || refused > 0 {
			t.Errorf("a second later, %d got in and %d were refused", admitted, refused)
		}
		d.tellFull(false)
		if admitted, refused := after(200 * ms); admitted > rate || admitted+refused != len(crowd) {
			t.Errorf("in a full fleet, %d got in and %d were refused", admitted, refused)
		}
	})
}

func TestJoinsThatWaitedWhileTheFleetFilledAreRefused(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("host"))
		var crowd []*deskSession
		for i := range 4 * worker.JoinsPerTurn {
			join := d.asking(fmt.Sprint(i))
			join.Room, join.Epoch, join.Admission.Retry = d.room, d.claim().Epoch, false
			crowd = append(crowd, d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: join}}))
		}
		d.w.Run(10 * ms)
		waiting := d.owner().JoinsWaiting()
		d.owner().LimitJoins(&clusterpb.Full{ValidMs: 1000})
		d.w.Run(500 * ms)
		admitted, refused := 0, 0
		for _, s := range crowd {
			if s.attached != nil {
				admitted++
			} else if s.closed.GetCode() == signalpb.Error_CODE_FULL {
				refused++
			}
		}
		if waiting == 0 || refused != waiting || admitted != len(crowd)-waiting {
			t.Errorf("%d were waiting, %d were refused and %d got in", waiting, refused, admitted)
		}
	})
}

func TestACrowdThatWasBeingRefusedIsAnsweredAtOnceWhenSomeFit(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("host"))
		d.tellFull(false)
		const rate = 10
		var crowd []*deskSession
		for i := range 300 {
			if i%10 == 0 {
				d.owner().LimitJoins(&clusterpb.Full{ValidMs: 500, Wait: true, JoinsPerSecond: rate})
			}
			join := d.asking(fmt.Sprint(i))
			join.Room, join.Epoch, join.Admission.Retry = d.room, d.claim().Epoch, false
			crowd = append(crowd, d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: join}}))
			d.w.Run(10 * ms)
		}
		d.w.Run(200 * ms)
		admitted, refused := 0, 0
		for _, s := range crowd {
			if s.attached != nil {
				admitted++
			} else if s.closed.GetCode() == signalpb.Error_CODE_FULL {
				refused++
			}
		}
		if admitted < rate || admitted > 3*rate || admitted+refused != len(crowd) {
			t.Errorf("of %d, %d got in and %d were refused", len(crowd), admitted, refused)
		}
	})
}

func TestAReloadIsNoNewcomerToAFullFleet(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("host"))
		d.arrive(d.asking("ada")).ask(`leave {}`)
		d.tellFull(false)
		expect(t, "her reload is refused as FULL", d.arrive(d.asking("ada")).closed.GetCode() == signalpb.Error_CODE_FULL, false)

		d.timeOut()
		d.tellFull(false)
		ada := d.join(d.admission("ada"))
		expect(t, "a reload that replaces her stay", ada.closed, nil)
		ada.ask(`leave {}`)
		d.timeOut()
		d.tellFull(false)
		expect(t, "her return much later", d.join(d.admission("ada")).closed.GetCode(), signalpb.Error_CODE_FULL)
	})
}
