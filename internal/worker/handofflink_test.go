//go:build !race

package worker

import (
	"slices"
	"testing"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/logpb"
)

func TestRoomsThatAreDrainedShareALinkAndItIsClosedAfterwards(t *testing.T) {
	t.Parallel()
	w := newWorld(1, slices.Repeat([]*logpb.Settings{index.DefaultSettings()}, 12)...)
	w.run(4500 * ms)
	for _, sw := range w.workers[:3] {
		sw.stopping.Store(true)
	}
	w.run(3 * second)
	pairs := map[[2]uint64]bool{}
	for _, r := range w.rooms {
		for _, c := range r.claims {
			if c.Cause == logpb.Claim_CAUSE_DRAINED {
				pairs[[2]uint64{c.Previous.Id, c.Owner.Id}] = true
			}
		}
	}
	if links, drains := w.seen["links between workers"], w.seen["CAUSE_DRAINED"]; drains < 9 || links != len(pairs) {
		t.Errorf("%d drains between %d pairs of workers took %d links", drains, len(pairs), links)
	}
	w.addWorker()
	w.store.term.Placer.Drain(w.workers[3].self.Id, true)
	w.run(linkIdle + 5*second)
	expect(t, "links left open", len(w.workers[4].handoffLinks.links), 0)
	w.finish()
	w.verdict(t, "checks of P6")
}
