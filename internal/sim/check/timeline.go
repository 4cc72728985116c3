// Package check judges a simulated run by lantern's promises. Its evidence is
// what clients sent and received, the timeline of faults and the logs read
// back, never a server's counters.
//
// Each [Room] of a [Run] is judged on its own, as it goes, and keeps summaries
// rather than packets. At the end the run gives a [Summary]; those of all
// processes and hosts merge into one, which gives the [Report].
//
// The package reads no clock. Times are offsets on one clock of the caller's.
// docs/simulator.md and ../README.md have the definitions.
package check

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/sim/scenario"
)

// Never ends a span that outlasts the run.
const Never = time.Duration(math.MaxInt64 / 2)

// Span is a stretch of time.
type Span struct {
	From, To time.Duration
}

// Contains includes both ends.
func (s Span) Contains(t time.Duration) bool { return s.From <= t && t <= s.To }

func (s Span) length() time.Duration { return s.To - s.From }

// within is the part of the span that lies in another. Its length is negative if there is none.
func (s Span) within(other Span) Span { return Span{max(s.From, other.From), min(s.To, other.To)} }

func (s Span) touches(other Span) bool { return s.From <= other.To && other.From <= s.To }

func touches(s Span, others []Span) bool { return slices.ContainsFunc(others, s.touches) }

// overlap is how much of the span the others cover. They must be disjoint.
func (s Span) overlap(others ...Span) time.Duration {
	var total time.Duration
	for _, other := range others {
		total += max(0, s.within(other).length())
	}
	return total
}

// Timeline is what the runner did to the cluster. Its times count from the
// start of measured time.
type Timeline struct {
	// Faults are in the scenario's order.
	Faults []Fault
	// NoQuorum has, for each shard, the spans in which it surely had no quorum:
	// from after the signal that took it to before the step that could bring it back.
	NoQuorum [][]Span
	// QuorumInDoubt has the wider spans in which it may have had none: from before that
	// signal until enough nodes were ready again.
	QuorumInDoubt [][]Span
	// NoWorker has the spans in which no worker could take a room.
	NoWorker []Span
	// Late is what the controls measured.
	Late Lateness
}

// Fault is one fault as it happened.
type Fault struct {
	Do     scenario.Action
	Target scenario.Target
	With   []scenario.Target
	// Hit names the processes. A worker goes by the name that its clients are told.
	Hit []string
	// Gateways are the base URLs of the gateways among them.
	Gateways []string
	// Shards are those of the store nodes among them.
	Shards []int
	// A Partial fault hits only some of a worker's Rooms.
	Partial bool
	Rooms   []string
	// MediaToo says that an Away took its people's media, and not only their signalling.
	MediaToo bool
	// LongestStop is the longest for which a steal stops its target at a time.
	LongestStop time.Duration
	// At is taken just before the first signal. Faults that act together have the same.
	At time.Duration
	// Until is when it was over: the process ran or was reachable again after a
	// kill, pause or isolation, or the drain or upgrade had finished. It may be Never.
	Until time.Duration
	// LastMove is when the last room left the workers hit, over all hosts, or 0.
	// See [Run.LastMoves].
	LastMove time.Duration
}

func (f Fault) hits(role scenario.Role) bool {
	is := func(t scenario.Target) bool { return t.ProcessRole() == role }
	return is(f.Target) || slices.ContainsFunc(f.With, is)
}

func (f Fault) failure() bool { return !f.Do.Planned() && f.Do != scenario.Add }

func (f Fault) crashesRelay() bool { return f.hits(scenario.Relay) && f.failure() }

// justifiesVerdict reports whether a worker that it hits may be declared failed. Slow is not dead.
func (f Fault) justifiesVerdict() bool {
	return f.failure() && (f.Do != scenario.Steal || f.LongestStop >= failingSilence)
}

// soon is the time over which bystanders and frozen time are measured.
func (f Fault) soon() Span { return Span{f.At, f.At + aftermath} }

// handoffWindow is the time over which the gaps of the rooms whose owner was hit are taken.
// A worker that is only degraded may keep its rooms for as long as the fault lasts.
func (f Fault) handoffWindow() Span {
	end := max(f.At, f.LastMove)
	if f.Do.Degrades() {
		end = max(end, f.Until)
	}
	return Span{f.At, end + aftermath}
}

// window is the time over which all other gaps are taken. A fault of the store, a
// gateway, a relay or the clients moves no room, so it is watched for as long as it lasts.
func (f Fault) window() Span {
	window := f.handoffWindow()
	if f.hits(scenario.Store) || f.hits(scenario.Gateway) || f.hits(scenario.Relay) || f.hits(scenario.Clients) {
		window.To = max(window.To, f.Until+aftermath)
	}
	return window
}

// shifted returns the timeline on a clock that read start when measured time began.
func (t Timeline) shifted(start time.Duration) Timeline {
	moved := Timeline{NoWorker: shift(t.NoWorker, start), Late: t.Late.shifted(start)}
	for _, spans := range t.NoQuorum {
		moved.NoQuorum = append(moved.NoQuorum, shift(spans, start))
	}
	for _, spans := range t.QuorumInDoubt {
		moved.QuorumInDoubt = append(moved.QuorumInDoubt, shift(spans, start))
	}
	for _, f := range t.Faults {
		f.At, f.Until, f.LastMove = f.At+start, f.Until+start, f.LastMove+start
		moved.Faults = append(moved.Faults, f)
	}
	return moved
}

func shift(spans []Span, by time.Duration) (moved []Span) {
	for _, s := range spans {
		moved = append(moved, Span{s.From + by, s.To + by})
	}
	return moved
}
