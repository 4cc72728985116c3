//go:build !race

package worker

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestACrowdThatWasRefusedIsLetInSlowly(t *testing.T) {
	var r reopening
	now, fullUntil := time.Hour, time.Duration(0)
	// offer has a thousand people try to join a worker of 400 in a second, and returns how many may.
	offer := func() (admitted int) {
		for range 1000 {
			if now += time.Millisecond; !r.refuses(fullUntil, func() int { return 400 }, now) {
				admitted++
			}
		}
		return admitted
	}
	if got := offer(); got != 1000 {
		t.Errorf("%d joins before it is full", got)
	}
	fullUntil = now + time.Second + time.Millisecond
	if got := offer(); got != 0 {
		t.Errorf("%d joins while it is full", got)
	}
	for second := range 10 {
		if got := offer(); got < 20 || got > 31 {
			t.Errorf("%d joins in second %d", got, second)
		}
	}
	now += reopenSpan
	if got := offer(); got != 1000 {
		t.Errorf("%d joins once the crowd has gone", got)
	}
}

func TestJoinsThatWaitedWhileTheFleetFilledAreRefused(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.pass("host"))
		var crowd []*deskSession
		for i := range 4 * joinsPerTurn {
			join := d.asking(fmt.Sprint(i))
			join.Room, join.Epoch, join.Admission.Retry = d.room, d.claim().Epoch, false
			crowd = append(crowd, d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: join}}))
		}
		d.w.run(10 * ms)
		waiting := d.owner().admissionQueue.waiting
		d.owner().census.fullUntil.Store(int64(d.owner().now() + time.Second))
		d.w.run(500 * ms)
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
