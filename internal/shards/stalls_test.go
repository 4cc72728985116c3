package shards

import (
	"testing"
	"time"
)

func TestAStallExcusesAShardOnlyUntilItHasBeenListenedTo(t *testing.T) {
	const ms = time.Millisecond
	var s stalls
	expect := func(now time.Duration, excused bool, why string) {
		t.Helper()
		if s.excuses(now) != excused {
			t.Errorf("at %v, %s", now, why)
		}
	}
	s.looked(0, true, doubtAfter)
	expect(doubtAfter+10*ms, false, "a look that is on time is taken for a stall")
	expect(2000*ms, true, "the first to wake blames the shard")
	now, looks := 2000*ms, 0
	for ; s.excuses(now) && looks < 100; looks++ {
		s.looked(now, false, askEvery)
		now += askEvery + time.Second
	}
	if looks != int(freshFor/askEvery) {
		t.Errorf("a process that stalls between all its looks takes %d to find an outage", looks)
	}
	s.looked(now, false, askEvery)
	expect(now+time.Hour, false, "a stall ends an outage")
}
