package lead

import (
	"testing"
	"time"
)

// The process with one shard in its list was cut off while the others were given two, and believes that its list is agreed.
func TestAProcessThatMissedAChangeOfShardsDecidesNoEmptyShardsLayout(t *testing.T) {
	for name, workers := range map[string][]uint32{"a gateway": {2}, "a gateway and a worker": {2, 2, 1}} {
		t.Run(name, func(t *testing.T) {
			s, g := vacated(t, 1)
			s.term.cfg.EraAfter = func(uint32, time.Time) uint32 { return 0 }
			for _, shards := range workers {
				w := s.worker()
				w.Hello.Shards = shards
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
