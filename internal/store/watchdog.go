package store

import "time"

// The watchdog counts ticks and reads no clock, so that a pause of the process is no part of any wait.
const (
	watchEvery = 100 * time.Millisecond
	// minTimeout is short enough that an heir serves before anybody is refused.
	minTimeout = 4
	// neededTimeout is for a leader whose heir would wait for this same disk.
	neededTimeout = 12
	maxTimeout    = 30
	// gapFactor times a recent gap between batches is still no sign of being stuck.
	gapFactor = 4
	// gapMemory is how long a gap counts as recent.
	gapMemory = 100
)

// progress is what the watchdog sees at a tick.
type progress struct {
	// batches counts those applied since the rooms were loaded, whoever wrote them.
	batches          uint64
	leading, loading bool
	// awaitsQuorum means that a commit is waiting for the other nodes, and not for this one.
	awaitsQuorum bool
	// needed means that the other nodes are no quorum without this one.
	needed bool
}

// watchdog finds a leader that commits nothing, because it is still loading the
// rooms or its disk is stuck. Raft would leave it there: its
// heartbeats depend on neither.
//
// A leader that is only slow stays, since a new term makes more work. So timeout
// follows the recent gaps between batches. Followers see those too, which gives
// the heir of a deposed leader four times as long as that one had.
type watchdog struct {
	batches uint64
	// idle is the ticks since the last batch, and led how many of them count against this node.
	idle, led int
	// longest is the longest recent gap, and age the ticks since it ended.
	longest, age int
}

// tick reports whether the node should hand over now.
func (w *watchdog) tick(seen progress) bool {
	w.age++
	if w.age > gapMemory {
		w.longest = 0
	}
	switch {
	case seen.batches != w.batches:
		w.noteGap()
		w.batches, w.idle, w.led = seen.batches, 0, 0
		return false
	case seen.loading:
		w.idle = 0
	case seen.leading && w.led == 0:
		w.noteGap() // The last leader may have been deposed at the end of it.
		fallthrough
	default:
		w.idle++
	}
	if !seen.leading {
		w.led = 0
		return false
	}
	w.led++
	if w.led < w.timeout(seen) {
		return false
	}
	w.led = 0
	return true
}

func (w *watchdog) noteGap() {
	if w.idle >= w.longest {
		w.longest, w.age = w.idle, 0
	}
}

func (w *watchdog) timeout(seen progress) int {
	least := minTimeout
	switch {
	case seen.loading:
		return minTimeout
	case seen.awaitsQuorum:
		return maxTimeout
	case seen.needed:
		least = neededTimeout
	}
	return min(max(gapFactor*w.longest, least), maxTimeout)
}
