//go:build !race

package seeded

import (
	"slices"
	"testing"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/worker/handoff"
	"github.com/lanternwork/lantern/proto/logpb"
)

func TestRoomsThatAreDrainedShareALinkAndItIsClosedAfterwards(t *testing.T) {
	t.Parallel()
	w := New(1, slices.Repeat([]*logpb.Settings{index.DefaultSettings()}, 12)...)
	w.Run(4500 * ms)
	for _, sw := range w.Workers[:3] {
		sw.Stopping.Store(true)
	}
	w.Run(3 * second)
	pairs := map[[2]uint64]bool{}
	for _, r := range w.Rooms {
		for _, c := range r.claims {
			if c.Cause == logpb.Claim_CAUSE_DRAINED {
				pairs[[2]uint64{c.Previous.Id, c.Owner.Id}] = true
			}
		}
	}
	if links, drains := w.Seen["links between workers"], w.Seen["CAUSE_DRAINED"]; drains < 9 || links != len(pairs) {
		t.Errorf("%d drains between %d pairs of workers took %d links", drains, len(pairs), links)
	}
	w.addWorker()
	w.Store.term.Placer.Drain(w.Workers[3].self.Id, true)
	w.Run(handoff.LinkIdle + 5*second)
	links, _ := w.Workers[4].Handoffs.Usage()
	expect(t, "links left open", links, 0)
	w.Finish()
	w.Verdict(t, "checks of P6")
}
