//go:build !race

package seeded

import (
	"fmt"
	"testing"

	"github.com/lanternwork/lantern/internal/worker"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestJoinsThatWaitedWhileTheFleetFilledAreRefused(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.pass("host"))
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
