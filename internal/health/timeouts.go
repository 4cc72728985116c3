package health

import (
	"maps"
	"slices"
	"time"
)

// A worker that stands still for 100 ms costs its people 100 ms, and failing it
// costs them a handoff. So the wait for a verdict follows what the worker, its
// network and the fleet's other machines have lately shown.

const (
	// QuickAfter is the least silence for which a worker is failed.
	QuickAfter = 70 * time.Millisecond
	// MaxTimeout is the most that is excused.
	MaxTimeout = 450 * time.Millisecond

	// StallFactor is how many times its longest recent stall a worker asks for.
	StallFactor = 2
	// A worker is given jitterFactor times the most by which its UDP heartbeats have lately been late.
	jitterFactor = 3
	// A worker that has run for less than newFor has shown nothing yet.
	newFor = 5 * time.Second
	// What two hosts show, and at least one in habitShare, is expected of every host.
	habitShare = 50
)

// ownTimeout is what the worker asks for.
func (o *Observation) ownTimeout() time.Duration {
	return min(milliseconds(o.Heartbeat.GetTimeoutMs()), MaxTimeout)
}

// warning is what the worker's experience asks of other hosts. Stalls that it has seen count in full.
// What it asks for stolen time counts for half, since another machine's own would show before its stalls.
func (o *Observation) warning() time.Duration {
	if o.Heartbeat.GetStolen() == 0 {
		return o.ownTimeout()
	}
	return max(o.ownTimeout()/2, min(StallFactor*milliseconds(o.Heartbeat.GetStallMs()), o.ownTimeout()))
}

// timeout is the silence after which a suspect is overdue. Habit is the fleet's.
func (x *watched) timeout(now time.Time, habit time.Duration) time.Duration {
	if now.Sub(x.Started) < newFor {
		habit = FailAfter
	}
	// Jitter that only one observer has seen is that observer's own.
	jitter := FailAfter
	for _, s := range x.silences {
		jitter = min(jitter, s.jitter)
	}
	// The first probe leaves when the silence is reported, and a few must have had time to be answered.
	probed := min(SuspectAfter+4*urgentProbeEvery+x.roundTrip(), MaxTimeout) //mutant:probe-distance
	return max(QuickAfter, probed, min(max(habit, jitterFactor*jitter), FailAfter), x.ownTimeout())
}

// habit is the timeout that the fleet's machines commonly ask for.
func (w *Observer) habit() time.Duration {
	hosts := map[string]time.Duration{}
	for _, x := range w.watched {
		if !x.Closed {
			hosts[x.Host()] = max(hosts[x.Host()], x.warning())
		}
	}
	rank := max(len(hosts)/habitShare, 2)
	if len(hosts) < rank {
		return 0
	}
	return slices.Sorted(maps.Values(hosts))[len(hosts)-rank]
}

func milliseconds(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }
