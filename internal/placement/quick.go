package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// quickSpacing is how long after a failure the slow rules apply. Takeovers make
	// their successors stall, and a quick verdict on one of those would cascade.
	quickSpacing = 2 * time.Second
	// sameHostWindow is how far apart the workers of one lost machine may be found overdue.
	sameHostWindow = 100 * time.Millisecond
	// prepareSpacing bounds the loading that wrong suspicions can cause.
	prepareSpacing = time.Second
)

// ration limits quick verdicts to one host at a time.
type ration struct {
	lastFailed           Observation
	failedAt, preparedAt time.Time
}

// objection says why a suspect may not be failed as soon as it is overdue, or is empty.
// If workers on several hosts are silent, the cause may lie with the observers or the
// network. If the others are short of room, a wrong verdict would overload them.
func (p *Placer) objection(suspect *worker) string {
	elsewhere := func(w *worker) bool {
		return w.failed == "" && w.observed && !w.exited() && (w.suspected() || w.Missed) && !sameHost(&w.Observation, &suspect.Observation)
	}
	switch since := p.now.Sub(p.ration.failedAt); {
	case since < quickSpacing && (since > sameHostWindow || !sameHost(&suspect.Observation, &p.ration.lastFailed)):
		return "another worker has just failed"
	case p.evidence.guarded(p.now) || slices.ContainsFunc(p.workers, elsewhere):
		return "several hosts are silent"
	case !p.canCarry(1, func(w *worker) bool { return !w.suspected() }):
		return "the other workers are short of room"
	}
	return ""
}

// whySlow explains a verdict that took longer than it can.
func (p *Placer) whySlow(w *worker, finding Finding) string {
	switch {
	case finding != Silent:
		return ""
	case !w.Suspected:
		return "no observer reported it"
	case w.Patience > QuickAfter:
		return cmp.Or(p.objection(w), "recent stalls or a recent start earned it "+w.Patience.String())
	}
	return p.objection(w)
}

func (w *worker) suspected() bool { return w.Suspected || w.doubted() }

// prepare has the rooms of a worker that has just become a suspect loaded by their
// standbys, or by other likely successors, while the verdict is awaited.
func (p *Placer) prepare() {
	since := p.now.Sub(p.ration.preparedAt)
	for _, w := range p.workers {
		if !w.Suspected {
			w.prepared = false
		}
		if !w.Suspected || w.prepared || w.failed != "" || since < prepareSpacing && since > SuspectAfter || p.objection(w) != "" {
			continue
		}
		w.prepared = true
		if since >= prepareSpacing {
			p.ration.preparedAt = p.now
		}
		for _, r := range slices.SortedFunc(maps.Values(w.rooms), suspectsFirst) {
			r.preloaded = p.readyStandby(r)
			if r.preloaded == nil {
				r.preloaded = p.cheapest(func(to *worker) float64 {
					if to.suspected() {
						return math.Inf(1)
					}
					return p.rank(to, r)
				})
			}
			if r.preloaded != nil {
				// A room that has been moved counts twice, and this one has not been.
				r.preloaded.arriving = r.preloaded.arriving.plus(r.soon.times(2))
				p.plan.Preloads = append(p.plan.Preloads, Successor{r.name, r.preloaded.identity})
			}
		}
	}
	if len(p.plan.Preloads) > 0 {
		for _, w := range p.workers {
			w.arriving = need{}
		}
	}
}
