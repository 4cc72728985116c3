package placement

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/spell"
)

// A takeover is never refused, so after all workers have gone, the first one back gets every room. However light
// that load is, one more crash would hit every call. Such a pile is spread as the other workers return.
const (
	// A worker has a pile once it has taken over pileRooms within pileAge of its start.
	pileRooms, pileAge = 8, 10 * time.Second
	// For pileLasts, it sheds rooms while another worker has under pileShare of its fill.
	pileLasts, pileShare = 5 * time.Minute, 0.8
)

type pile struct {
	takenYoung int
	piledUntil time.Time
}

func (w *worker) noteTakeover(now time.Time) {
	if now.Sub(w.Started) < pileAge {
		w.takenYoung++
		if w.takenYoung >= pileRooms {
			w.piledUntil = now.Add(pileLasts)
		}
	}
}

// recallPile counts the takeovers of earlier terms, once the worker has said when it started.
func (w *worker) recallPile() {
	var times []time.Time
	for _, r := range w.rooms {
		if r.takenOver {
			times = append(times, r.claimed)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	for _, at := range times {
		w.noteTakeover(at)
	}
}

// passOn lets a worker that gets a part of the pile share that with those which return later.
func (p *pile) passOn(to *pile) { to.piledUntil = spell.Later(to.piledUntil, p.piledUntil) }

func (p *pile) spreads(now time.Time, fill, lightest float64) bool {
	return now.Before(p.piledUntil) && lightest < pileShare*fill
}
