package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
)

// injection is what one fault did to one process. A stage that it never reached is at check.Never.
type injection struct {
	index   int
	fault   scenario.Fault
	process *cluster.Process

	struck, gone, returning, ready time.Duration
	// overtaken is set on a drain whose process was killed first.
	overtaken bool
}

// final reports whether the process will never be back.
func (b *injection) final() bool {
	return b.fault.Do == scenario.Lose && b.returning == check.Never ||
		!b.fault.Restart && !b.overtaken && (b.fault.Do == scenario.Kill || b.fault.Do == scenario.Drain)
}

// over returns when the injection stopped being in force.
func (b *injection) over() time.Duration {
	switch {
	case b.overtaken:
		return b.struck
	case b.fault.Do == scenario.Add || b.fault.Do == scenario.Upgrade:
		return b.ready
	case b.fault.Do == scenario.Drain && b.process.Role != cluster.Store:
		return b.gone
	default:
		return b.returning
	}
}

// absence returns when a store node surely could not vote, or a worker could not take a room.
func (b *injection) absence(shardSize int) check.Span {
	switch {
	case b.overtaken || b.fault.Do.Degrades() || b.fault.Rooms > 0:
		return check.Span{}
	case b.fault.Do == scenario.Add:
		return check.Span{From: -check.Never, To: b.ready}
	case b.process.Role == cluster.Worker:
		return check.Span{From: b.struck, To: b.ready}
	case b.fault.From == scenario.FromGateways || shardSize == 1 && b.fault.From == scenario.FromStore:
		return check.Span{} // It loses no peer.
	default:
		return check.Span{From: b.gone, To: b.returning}
	}
}

func compile(faults []check.Fault, injections []*injection, shards [][]*cluster.Process, workers []*cluster.Process) check.Timeline {
	timeline := check.Timeline{Faults: faults}
	// A store node is surely absent for less time than it may be: it has to catch up before it votes.
	surely, possibly := map[*cluster.Process][]check.Span{}, map[*cluster.Process][]check.Span{}
	for _, b := range injections {
		faults[b.index].Until = max(faults[b.index].Until, b.over())
		if absence := b.absence(len(shards[0])); absence != (check.Span{}) {
			surely[b.process] = append(surely[b.process], absence)
			possibly[b.process] = append(possibly[b.process], check.Span{From: b.struck, To: b.ready})
		}
	}
	atLeast := func(n int, processes []*cluster.Process, absences map[*cluster.Process][]check.Span) []check.Span {
		var spans []check.Span
		for _, p := range processes {
			spans = append(spans, covered(1, absences[p])...)
		}
		return covered(n, spans)
	}
	for _, nodes := range shards {
		timeline.NoQuorum = append(timeline.NoQuorum, atLeast(len(nodes)/2+1, nodes, surely))
		timeline.QuorumInDoubt = append(timeline.QuorumInDoubt, atLeast(len(nodes)/2+1, nodes, possibly))
	}
	timeline.NoWorker = atLeast(len(workers), workers, surely)
	return timeline
}

// covered returns, in order, the times that at least n of the spans cover.
func covered(n int, spans []check.Span) []check.Span {
	type edge struct {
		at   time.Duration
		step int
	}
	var edges []edge
	for _, s := range spans {
		if s.From < s.To {
			edges = append(edges, edge{s.From, 1}, edge{s.To, -1})
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.step, b.step)) })
	var found []check.Span
	depth := 0
	for _, e := range edges {
		depth += e.step
		if e.step > 0 && depth == n {
			found = append(found, check.Span{From: e.at})
		} else if e.step < 0 && depth == n-1 {
			found[len(found)-1].To = e.at
		}
	}
	return found
}
