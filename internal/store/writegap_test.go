package store

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/shards"
)

func TestWriteGapKeepsALeaderWithinItsBudget(t *testing.T) {
	const ms = time.Millisecond
	for _, fleet := range []struct {
		name        string
		busy, quiet int
		commit      time.Duration
		least, most time.Duration
	}{
		{"a small fleet", 20, 0, 5 * ms, shards.MinWriteGap, shards.MinWriteGap},
		{"slow commits", 20, 0, 100 * ms, 2 * shards.MinWriteGap, 2 * shards.MinWriteGap},
		{"one shard of three", 100, 200, 5 * ms, 9 * ms, 11 * ms},
		{"the only shard", 300, 0, 5 * ms, 24 * ms, 26 * ms},
		{"too many workers", 1000, 0, 5 * ms, maxWriteGap, maxWriteGap},
	} {
		now := time.Now()
		g := newWriteGap(now, fleet.busy+fleet.quiet)
		// A busy worker writes as often as it may, by the gap of two heartbeats ago, and a quiet one ten times a second.
		heard := []time.Duration{g.gap, g.gap}
		for range 100 {
			now = now.Add(leaderHeartbeatEvery)
			g.note(int(time.Duration(fleet.busy)*leaderHeartbeatEvery/heard[len(heard)-2])+fleet.quiet, fleet.commit)
			heard = append(heard, g.adjust(now))
		}
		for _, gap := range heard[50:] {
			if gap < fleet.least || gap > fleet.most {
				t.Fatalf("%s: the gaps were %v", fleet.name, heard)
			}
		}
	}
}
