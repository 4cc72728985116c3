package store

import (
	"math"
	"time"

	"github.com/lanternwork/lantern/internal/shards"
)

const (
	// writeBudget is how many writes a second a leader wants from all workers together.
	// Each costs it a packet either way, whatever it holds.
	writeBudget = 12_000
	// maxWriteGap stays under TCP's 40 ms, past which each packet gets an acknowledgement of its own.
	maxWriteGap = 30 * time.Millisecond
)

// writeGap decides how far apart each worker should space its writes. It follows the
// writes that arrive, since most workers have few rooms outside their home shard.
type writeGap struct {
	gap time.Duration
	// writes have been answered since a time.
	writes int
	since  time.Time
	// commit is a moving average of how long commits take.
	commit time.Duration
}

// newWriteGap begins as if every worker were busy, as they are after an election.
func newWriteGap(now time.Time, workers int) writeGap {
	return writeGap{gap: clampGap(time.Duration(workers) * time.Second / writeBudget), since: now}
}

// note takes a round, by the workers that it answered and the time that its commit took.
func (g *writeGap) note(writers int, commit time.Duration) {
	g.writes += writers
	g.commit += (commit - g.commit) / 16
}

// adjust returns the gap for the next heartbeat.
func (g *writeGap) adjust(now time.Time) time.Duration {
	if elapsed := now.Sub(g.since); elapsed >= leaderHeartbeatEvery/2 {
		// Workers hear of a change a heartbeat or two late, so each step goes only part of the way.
		excess := float64(g.writes) / elapsed.Seconds() / writeBudget
		g.gap = clampGap(time.Duration(float64(g.gap) * math.Pow(max(excess, 0.5), 0.25)))
		g.writes, g.since = 0, now
	}
	// Slow commits may mean that the leader is short of CPU, and writing often gains nothing then.
	gap := clampGap(min(max(g.gap, g.commit/2), 2*g.gap))
	writeGapNow.Set(gap.Seconds())
	return gap
}

func clampGap(gap time.Duration) time.Duration { return min(max(gap, shards.MinWriteGap), maxWriteGap) }
