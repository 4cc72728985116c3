package lead

import (
	"testing"
	"time"
)

// Those with one shard in their list were cut off while the others were restarted with two, and believe that their list is agreed.
func TestAProcessThatMissedAChangeOfShardsDecidesNoEmptyShardsLayout(t *testing.T) {
	for name, workers := range map[string][]uint32{"a gateway": {2}, "one worker of three too": {2, 2, 1}, "one of two": {2, 1}} {
		t.Run(name, func(t *testing.T) {
			s, g := vacated(t, 1)
			s.term.cfg.EraAfter = func(uint32, time.Time) uint32 { return 0 }
			for _, shards := range workers {
				w := s.worker()
				w.Hello.Shards = shards
				s.view[len(s.view)-1].Started = s.now.Add(-time.Hour / time.Duration(shards))
				s.keep(w)
				s.commit()
			}
			s.view = s.view[:1]
			s.locate(g, true)
			s.commit("g: FAILURE_FULL")
			g.Hello.Shards = 2
			s.locate(g, true)
			s.commit("g: reply w1/2")
		})
	}
}
