package worker

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/internal/worker/readings"
)

// meterReader belongs to the goroutine that makes heartbeats.
type meterReader struct {
	nextRound time.Duration
	// streaming has the rooms that had media when the plane had counted so many starts. To ask each room every time would cost a cache miss.
	streaming []*owner.Owner
	starts    uint64
}

// ReadMeters tells standbys of the bytes of rooms that have media, and now and then of all. It reports whether any room has media.
func (w *Worker) ReadMeters() (streaming bool) {
	m, now, starts := &w.meters, w.Now(), w.Plane.StreamStarts()
	round := now >= m.nextRound
	var due []*owner.Owner
	if round || starts != m.starts {
		due = w.newestOwners()
		m.streaming, m.starts = slices.DeleteFunc(slices.Clone(due), func(o *owner.Owner) bool { return !o.Streaming() }), starts
	}
	if round {
		m.nextRound = now + readings.RoundEvery
	} else {
		due = m.streaming
	}
	for _, o := range due {
		o.ReadMeters(round)
	}
	w.Readings.Flush()
	return len(m.streaming) > 0
}

func (w *Worker) newestOwners() (all []*owner.Owner) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, owners := range w.owners {
		all = append(all, owners[len(owners)-1])
	}
	return all
}
