package store

import "testing"

func TestWatchdogDeposesOnlyALeaderThatIsStuck(t *testing.T) {
	type span struct {
		// A batch comes after each gap of so many ticks, or none if gap is 0.
		ticks, gap int
		seen       progress
	}
	follows, leads := progress{}, progress{leading: true}
	for name, c := range map[string]struct {
		spans []span
		// at is the tick of the last span at which it first hands over, or 0.
		at int
	}{
		"stuck after a good run":            {[]span{{50, 1, leads}, {50, 0, leads}}, 4},
		"elected while loading":             {[]span{{50, 0, progress{loading: true}}, {50, 0, progress{loading: true, leading: true}}}, 4},
		"stuck with a node down":            {[]span{{50, 1, leads}, {50, 0, progress{leading: true, needed: true}}}, 12},
		"slowing down":                      {[]span{{30, 3, leads}, {70, 7, leads}, {200, 20, leads}}, 0},
		"stuck after a slow run":            {[]span{{30, 3, leads}, {50, 0, leads}}, 8},
		"a slow spell is forgotten":         {[]span{{30, 3, leads}, {150, 1, leads}, {50, 0, leads}}, 4},
		"the heir is as slow as the last":   {[]span{{50, 1, follows}, {4, 0, follows}, {100, 10, leads}}, 0},
		"the heir is stuck too":             {[]span{{50, 1, follows}, {4, 0, follows}, {50, 0, leads}}, 16},
		"the quorum has become slow":        {[]span{{50, 1, leads}, {100, 20, progress{leading: true, awaitsQuorum: true}}}, 0},
		"the quorum takes nothing from it":  {[]span{{50, 1, leads}, {50, 0, progress{leading: true, awaitsQuorum: true}}}, 30},
		"a follower is never told to leave": {[]span{{100, 0, follows}}, 0},
	} {
		var dog watchdog
		var batches uint64
		at := 0
		for i, s := range c.spans {
			for tick := 1; tick <= s.ticks && at == 0; tick++ {
				if s.gap != 0 && tick%s.gap == 0 {
					batches++
				}
				s.seen.batches = batches
				if dog.tick(s.seen) {
					at = tick + 1000*(len(c.spans)-1-i)
				}
			}
		}
		if at != c.at {
			t.Errorf("%s: it handed over at %d, not %d", name, at, c.at)
		}
	}
}
