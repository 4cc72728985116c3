package placement

import (
	"slices"
	"time"
)

// abandonAfter is how long a room waits for a worker that is new enough. It
// leaves time to restart one, and for the alert on rooms without an owner.
const abandonAfter = 2 * time.Minute

// CommonVersion returns the newest room version that every live worker can run.
// New rooms get that one, so that the first upgraded worker has successors and
// an unfinished upgrade can be undone. It is 0 if no worker is alive.
func (p *Placer) CommonVersion() (common uint32) {
	for _, w := range p.workers {
		if version := w.Hello.GetVersion(); w.alive() && (common == 0 || version < common) {
			common = version
		}
	}
	return common
}

// noteUnplaceable deals with a room that found no owner. If every worker is too old for
// it, as after a rollback that did not wait for drains, it is deleted in the
// end: only an owner could end it, and until then nobody can use its name.
func (p *Placer) noteUnplaceable(r *room) {
	switch {
	case slices.ContainsFunc(p.workers, func(w *worker) bool { return w.alive() && w.Hello.GetVersion() >= r.Version }):
		r.unplaceableSince = time.Time{}
	case r.unplaceableSince.IsZero():
		r.unplaceableSince = p.now
	case p.now.Sub(r.unplaceableSince) >= abandonAfter:
		p.plan.Abandoned = append(p.plan.Abandoned, r.name)
	}
}
