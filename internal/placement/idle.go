package placement

import (
	"math"

	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/logpb"
)

// CreateIdle chooses the owner of a log in which no meeting is about to start. That costs next
// to nothing, so however full the fleet is, it returns nil only if no worker is in service.
func (p *Placer) CreateIdle(name string) *logpb.Worker {
	r := &room{name: name, Traits: roomlog.Traits{Ended: true}, claimed: p.now}
	if p.NoWorker() && !p.borrow(refusalShare) {
		return nil
	}
	owner := p.cheapest(func(w *worker) float64 {
		if w.draining() {
			return math.Inf(1)
		}
		return p.rank(w, r)
	})
	if owner == nil {
		return nil
	}
	p.rooms[name] = r
	p.assign(r, owner)
	return owner.Identity
}
