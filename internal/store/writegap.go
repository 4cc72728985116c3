package store

import (
	"time"

	"github.com/lanternwork/lantern/internal/shards"
)

const (
	// Each write costs a leader a packet either way, whatever it holds. It always takes freeWrites a second.
	freeWrites = 10_000
	// Beyond those, less than usualWriteGap would spend most of a core to gain a millisecond or two.
	usualWriteGap = 8 * time.Millisecond
	// maxWriteGap stays under TCP's 40 ms, past which each packet gets an acknowledgement of its own.
	maxWriteGap = 30 * time.Millisecond
)

// writeGap decides how far apart each worker should space its writes. A leader that is short
// of CPU commits slowly, so the gap follows its commits, and that gives it the CPU back.
type writeGap struct {
	gap time.Duration
	// busy is how many workers write as often as they may. One that writes half as often counts as half.
	busy float64
	// commit is a moving average of how long commits take.
	commit time.Duration
	// writes have been answered in so many rounds since a time.
	writes, rounds int
	since          time.Time
}

// newWriteGap begins as if every worker were busy, as they are after an election.
func newWriteGap(now time.Time, workers int) writeGap {
	return writeGap{busy: float64(workers), commit: usualWriteGap, since: now}
}

// note takes a round, by the workers that it answered and the time that its commit took.
func (g *writeGap) note(writers int, commit time.Duration) {
	g.writes, g.rounds = g.writes+writers, g.rounds+1
	g.commit += (commit - g.commit) / 32
}

// adjust returns the gap for the next heartbeat.
func (g *writeGap) adjust(now time.Time) time.Duration {
	if elapsed := now.Sub(g.since); elapsed >= leaderHeartbeatEvery/2 {
		// A busy worker is answered once in each gap, or once in each round if those are rarer.
		turns := min(elapsed.Seconds()/g.gap.Seconds(), float64(max(g.rounds, 1)))
		g.busy += (float64(g.writes)/turns - g.busy) / 8
		g.writes, g.rounds, g.since = 0, 0, now
	}
	gap := min(max(g.commit*3/2, usualWriteGap), time.Duration(g.busy/freeWrites*float64(time.Second)))
	g.gap = min(max(gap, shards.MinWriteGap), maxWriteGap)
	writeGapNow.Set(g.gap.Seconds())
	return g.gap
}
