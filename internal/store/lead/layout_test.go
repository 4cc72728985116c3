package lead

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
)

// Those with one shard in their list missed the restart that gave the others two, and believe that their list is agreed.
// Workers has each one's number of shards, oldest first.
func expectStaleListIgnored(t *testing.T, workers ...uint32) {
	s, g := vacated(t, 1)
	s.term.cfg.EraAfter = func(uint32, time.Time) uint32 { return 0 }
	for _, shards := range workers {
		w := s.worker()
		w.Hello.Shards = shards
		s.view[len(s.view)-1].Started = s.now.Add(-time.Hour)
		s.keep(w)
		s.commit()
	}
	s.view = s.view[:1]
	s.locate(g, true)
	s.commit("g: FAILURE_FULL")
	g.Hello.Shards = 2
	s.locate(g, true)
	s.commit("g: reply w1/2")
}

func TestAProcessThatMissedAChangeOfShardsDecidesNoEmptyShardsLayout(t *testing.T) {
	for name, workers := range map[string][]uint32{
		"a gateway": {2}, "one worker of three too": {1, 2, 2}, "one of two": {1, 2}, "one that has booted since": {2, 2, 1},
	} {
		t.Run(name, func(t *testing.T) { expectStaleListIgnored(t, workers...) })
	}
}

func TestMostWorkersThatMissedAChangeOfShardsDecideNoEmptyShardsLayout(t *testing.T) {
	knownbug.Expect(t, "g: reply w1/2")
	expectStaleListIgnored(t, 1, 1, 2)
}
