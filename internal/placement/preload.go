package placement

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/health"
)

// prepareSpacing bounds the loading that wrong suspicions can cause.
const prepareSpacing = time.Second

// prepare has the rooms of a worker that has just become a suspect loaded by their
// standbys, or by other likely successors, while the verdict is awaited.
func (p *Placer) prepare() {
	since := p.now.Sub(p.preparedAt)
	for _, w := range p.workers {
		if !w.Suspected {
			w.prepared = false
		}
		newSuspect := w.Suspected && !w.prepared && !w.Failed()
		tooSoon := since < prepareSpacing && since > health.SuspectAfter
		if !newSuspect || tooSoon || !w.MayFailQuickly() {
			continue
		}
		w.prepared = true
		if since >= prepareSpacing {
			p.preparedAt = p.now
		}
		for _, r := range slices.SortedFunc(maps.Values(w.rooms), suspectsFirst) {
			r.preloaded = p.pairedWorker(r)
			if r.preloaded == nil {
				r.preloaded = p.cheapest(func(to *worker) float64 {
					if to.Suspect() {
						return math.Inf(1)
					}
					return p.rank(to, r)
				})
			}
			if r.preloaded != nil {
				// A room that has been moved counts twice, and this one has not been.
				r.preloaded.arriving = r.preloaded.arriving.plus(r.soon.times(2))
				p.plan.Preloads = append(p.plan.Preloads, Successor{r.name, r.preloaded.Identity})
			}
		}
	}
	if len(p.plan.Preloads) > 0 {
		for _, w := range p.workers {
			w.arriving = need{}
		}
	}
}
