package liveness

import (
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// stalledAfter is the gap between ticks that shows the observer itself was not running.
const stalledAfter = 2 * BeatEvery

// subjects are the workers that one observer hears. It needs no list of them:
// whoever sends it heartbeats is watched until they have long stopped.
type subjects struct {
	all    map[uint64]*subject
	ticked time.Time
}

type subject struct {
	last heartbeat
	// arrived is when that came, and heard the same with an allowance for this observer's own stalls.
	arrived, heard time.Time
	reported       time.Time
	jitter         health.RecentMax
}

func (s *subjects) hear(now time.Time, h heartbeat) {
	x := s.all[h.worker]
	switch {
	case x == nil:
		x = &subject{}
		s.all[h.worker] = x
	case h.sequence <= x.last.sequence:
		return
	case now.Sub(x.arrived) < health.QuickAfter:
		x.jitter.Note(now, now.Sub(x.arrived)-BeatEvery)
	}
	x.last, x.arrived, x.heard = h, now, now
}

// tick returns the reports that are due. It must follow a read of all that is waiting.
func (s *subjects) tick(now time.Time) (reports []*clusterpb.Silence) {
	gap := now.Sub(s.ticked)
	s.ticked = now
	for worker, x := range s.all {
		if gap > stalledAfter {
			// What stalled this worker may have held up its machine's network too.
			x.heard = x.heard.Add(min(gap-BeatEvery, now.Sub(x.heard)))
		}
		switch silent := now.Sub(x.heard); {
		case silent > 2*health.FailAfter: // By now the store's own timeout has passed.
			delete(s.all, worker)
		case silent >= health.SuspectAfter-BeatEvery/2 && now.Sub(x.reported) >= health.SilenceEvery-BeatEvery/2:
			x.reported = now
			reports = append(reports, &clusterpb.Silence{Worker: worker, SilentMs: uint32(silent.Milliseconds()), JitterMs: uint32(x.jitter.At(now).Milliseconds())})
		}
	}
	return reports
}
