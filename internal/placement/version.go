package placement

import "time"

const (
	// lowerAfter is how long a room waits for a worker that is new enough, as one may be about to dial.
	lowerAfter = 2 * time.Second
	// lowerAgainAfter spaces the attempts for a room that older workers cannot be trusted with.
	lowerAgainAfter = 30 * time.Second
	// maxLowerings bounds the logs that one round replays.
	maxLowerings = 16
)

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

// NewestVersion returns the newest room version that any live worker can run, or 0 if none is alive.
func (p *Placer) NewestVersion() (newest uint32) {
	for _, w := range p.workers {
		if w.alive() {
			newest = max(newest, w.Hello.GetVersion())
		}
	}
	return newest
}

// noteUnplaceable deals with a room that found no owner. If every worker is too old for it, as
// after a rollback that did not wait for drains, the plan asks for its version to be lowered.
func (p *Placer) noteUnplaceable(r *room) {
	switch newest := p.NewestVersion(); {
	case newest == 0 || newest >= r.Version:
		r.lowerAt = time.Time{}
	case r.lowerAt.IsZero():
		r.lowerAt = p.now.Add(lowerAfter)
	case !p.now.Before(r.lowerAt) && len(p.plan.TooNew) < maxLowerings:
		p.plan.TooNew, r.lowerAt = append(p.plan.TooNew, r.name), p.now.Add(lowerAgainAfter)
	}
}
