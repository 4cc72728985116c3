package store

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/shards"
)

func TestWriteGapFollowsTheWritesAndTheCommits(t *testing.T) {
	const ms = time.Millisecond
	for _, fleet := range []struct {
		name        string
		busy, quiet int
		commit      time.Duration
		least, most time.Duration
	}{
		{"a small fleet, however slow", 20, 0, 100 * ms, shards.MinWriteGap, shards.MinWriteGap},
		{"the only shard", 300, 0, 3 * ms, 8 * ms, 9 * ms},
		{"the only shard, short of CPU", 300, 0, 40 * ms, 29 * ms, maxWriteGap},
		{"one shard of three, with quick commits", 100, 200, 2 * ms, usualWriteGap, usualWriteGap},
		{"one shard of three", 100, 200, 6 * ms, 8 * ms, 10 * ms},
		{"one shard of three, short of CPU", 100, 200, 40 * ms, 11 * ms, 13 * ms},
	} {
		now := time.Now()
		g := newWriteGap(now, fleet.busy+fleet.quiet)
		// A busy worker writes as often as it may, by the gap of two heartbeats ago, and a quiet one ten times a second.
		heard := []time.Duration{g.adjust(now), g.adjust(now)}
		for range 100 {
			now = now.Add(leaderHeartbeatEvery)
			g.note(int(time.Duration(fleet.busy)*leaderHeartbeatEvery/heard[len(heard)-2])+fleet.quiet, fleet.commit)
			for range 20 {
				g.note(0, fleet.commit)
			}
			heard = append(heard, g.adjust(now))
		}
		for _, gap := range heard[50:] {
			if gap < fleet.least || gap > fleet.most {
				t.Fatalf("%s: the gaps were %v", fleet.name, heard)
			}
		}
	}
}

// A round answers each worker once, however many of its writes it holds.
func TestWriteGapStaysWideWhileRoundsAreRare(t *testing.T) {
	const workers, commit = 200, 150 * time.Millisecond
	now := time.Now()
	g := newWriteGap(now, workers)
	for range 100 {
		now = now.Add(leaderHeartbeatEvery)
		for range leaderHeartbeatEvery * maxInFlight / commit {
			g.note(workers, commit)
		}
		g.adjust(now)
	}
	if gap := g.adjust(now); gap < 19*time.Millisecond {
		t.Errorf("the gap has fallen to %v", gap)
	}
}
