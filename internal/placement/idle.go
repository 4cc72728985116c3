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
	p.standByLog(r)
	return owner.Identity
}

// standByLog gives a standby to a log with no meeting. Its copy brings back the end, the removals
// and the saved settings if the owner is lost with the store's disks. It takes no share of the worker.
func (p *Placer) standByLog(r *room) {
	r.standbyOfLog = true
	if r.standby == nil {
		to, _ := p.bestStandby(r, nil)
		p.setStandby(r, to)
	}
}

// standByMeeting is firstStandby for a room that may have had a standby for its log alone.
func (p *Placer) standByMeeting(r *room) {
	if r.standbyOfLog {
		r.standbyOfLog = false
		p.setStandby(r, nil)
	}
	p.firstStandby(r)
}
