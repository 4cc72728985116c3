package placement

import (
	"slices"
	"time"
)

const (
	// lowerAfter is how long a room waits for a worker that is new enough, as one may be about to dial.
	lowerAfter = 2 * time.Second
	// lowerAgainAfter spaces the attempts for a room that older workers cannot be trusted with.
	lowerAgainAfter = 30 * time.Second
	// maxLowerings bounds the logs that one round replays.
	maxLowerings = 16
)

// CommonVersion returns the newest room version that every worker can run, one that may be restarting included.
// New rooms get that one, so that the first upgraded worker has successors and
// an unfinished upgrade can be undone. It is 0 if no worker is alive.
func (p *Placer) CommonVersion() uint32 {
	common := p.NewestVersion()
	for _, w := range p.workers {
		if version := w.knownVersion(); version != 0 && version < common && (w.alive() || !p.restarted(w)) {
			common = version
		}
	}
	return common
}

// knownVersion goes by a worker's rooms until this leader has heard from it.
func (w *worker) knownVersion() (version uint32) {
	if w.Hello != nil {
		return w.Hello.GetVersion()
	}
	for _, r := range w.rooms {
		version = max(version, r.Version)
	}
	return version
}

// restarted reports whether a live worker has a lost one's name.
func (p *Placer) restarted(lost *worker) bool {
	return slices.ContainsFunc(p.workers, func(w *worker) bool { return w.alive() && w.identity.GetName() == lost.identity.GetName() })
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

// TooNew reports whether a room has no owner, because every worker is too old for it.
func (p *Placer) TooNew(name string) bool {
	r := p.rooms[name]
	return r != nil && !r.lowerAt.IsZero() && p.NewestVersion() < r.Version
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
