package placement

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/spell"
)

// A takeover is never refused, so after all workers have gone, the first one back gets every room. However light
// that load is, one more crash would hit every call. Such a pile is spread as the other workers return.
const (
	// A worker has a pile once it has taken over pileRooms while no worker had served for pileAge.
	pileRooms, pileAge = 8, 10 * time.Second
	// For pileLasts, it sheds rooms while another worker has under pileShare of its fill.
	pileLasts, pileShare = 5 * time.Minute, 0.8
)

type pile struct {
	takenYoung int
	piledUntil time.Time
	// earlierTakeovers has the times of those that other leaders made, until they have been counted.
	earlierTakeovers []time.Time
}

func (p *Placer) noteTakeover(to *worker, at time.Time) {
	established := func(w *worker) bool { return w.serving() && at.Sub(w.Started) >= pileAge }
	if at.Sub(to.Started) < pileAge && !slices.ContainsFunc(p.workers, established) {
		to.takenYoung++
		if to.takenYoung >= pileRooms {
			to.piledUntil = spell.Later(to.piledUntil, at.Add(pileLasts))
		}
	}
}

// recallPiles counts the takeovers of earlier terms, for each worker that has now said when it started.
func (p *Placer) recallPiles() {
	for _, w := range p.workers {
		if w.Hello == nil {
			continue
		}
		for _, at := range w.earlierTakeovers {
			p.noteTakeover(w, at)
		}
		w.earlierTakeovers = nil
	}
}

// passOn lets a worker that gets a part of the pile share that with those which return later.
func (p *pile) passOn(to *pile) { to.piledUntil = spell.Later(to.piledUntil, p.piledUntil) }

func (p *pile) spreads(now time.Time, fill, lightest float64) bool {
	return now.Before(p.piledUntil) && lightest < pileShare*fill
}
