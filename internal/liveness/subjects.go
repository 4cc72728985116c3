package liveness

import (
	"time"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// stalledAfter is the gap between ticks that shows the observer itself was not running.
const stalledAfter = 2 * beatEvery

// subjects are the workers that one observer hears. It needs no list of them:
// whoever sends it heartbeats is watched until they have long stopped.
type subjects struct {
	all    map[uint64]*subject
	ticked time.Time
}

type subject struct {
	sequence        uint64
	heard, reported time.Time
}

func (s *subjects) hear(now time.Time, worker, sequence uint64) {
	if known := s.all[worker]; known == nil {
		s.all[worker] = &subject{sequence: sequence, heard: now}
	} else if sequence > known.sequence {
		known.sequence, known.heard = sequence, now
	}
}

// tick returns the reports that are due. It must follow a read of all that is waiting.
func (s *subjects) tick(now time.Time) (reports []*clusterpb.Silence) {
	gap := now.Sub(s.ticked)
	s.ticked = now
	for worker, x := range s.all {
		if gap > stalledAfter {
			// What stalled this worker may have held up its machine's network too.
			x.heard = x.heard.Add(min(gap-beatEvery, now.Sub(x.heard)))
		}
		switch silent := now.Sub(x.heard); {
		case silent > 2*placement.FailAfter: // By now the store's own timeout has passed.
			delete(s.all, worker)
		case silent >= placement.SuspectAfter-beatEvery/2 && now.Sub(x.reported) >= placement.SilenceEvery-beatEvery/2:
			x.reported = now
			reports = append(reports, &clusterpb.Silence{Worker: worker, SilentMs: uint32(silent.Milliseconds())})
		}
	}
	return reports
}
