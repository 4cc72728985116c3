package store

import (
	"context"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
)

// BenchmarkNodeFaults strikes store nodes under the busiest hour's load, once every room has a
// snapshot and a tail. It fails if a change of leader takes a second term, or anything is refused.
func BenchmarkNodeFaults(b *testing.B) {
	debug.SetGCPercent(generatorGC)
	s, c := startProcesses(b)
	m := &meeting{shard: s, cluster: c, workers: s.populate(*benchWorkers, peakRooms**benchWorkers/peakWorkers)}
	defer offer(b.Context(), m.workers, *benchRate**benchWorkers/peakWorkers)()
	time.Sleep(*benchFor / 2)
	b.ReportMetric(0, "ns/op")

	m.timeRestart(b, "kept", 2*time.Second, func(*cluster.Process) error { return nil })
	m.timeRestart(b, "empty", 0, (*cluster.Process).EmptyDisk)
	m.timeNewLeader(b, "silent", (*cluster.Process).Pause, (*cluster.Process).Resume)
	m.timeNewLeader(b, "killed", (*cluster.Process).Kill, func(p *cluster.Process) error { return p.Restart(b.Context()) })
	m.checkNoRoomMoved()
}

// timeRestart reports when a killed follower votes and is ready again, and what the others' acknowledgements took meanwhile.
func (m *meeting) timeRestart(b *testing.B, name string, away time.Duration, withDisk func(*cluster.Process) error) {
	p := m.followerOf(m.leader())
	m.kill(p)
	check(withDisk(p))
	time.Sleep(away)
	takeWaits(m.workers...)
	began := time.Now()
	check(p.Restart(b.Context()))
	ctx, cancel := context.WithTimeout(b.Context(), 2*time.Minute)
	defer cancel()
	for ctx.Err() == nil && !hasMetric(ctx, p, "lantern_store_voting 1") {
		time.Sleep(50 * time.Millisecond)
	}
	b.ReportMetric(time.Since(began).Seconds(), name+"-votes-s")
	check(p.Ready(ctx))
	b.ReportMetric(time.Since(began).Seconds(), name+"-ready-s")
	b.ReportMetric(new(tally).add(takeWaits(m.workers...)...).quantile(0.99), name+"-p99-ms")
}

// timeNewLeader reports the longest wait, and the end of the last 50 ms in which the p99 was over 50 ms.
func (m *meeting) timeNewLeader(b *testing.B, name string, fault, mend func(*cluster.Process) error) {
	leader := m.leader()
	others := slices.DeleteFunc(slices.Clone(m.cluster.Processes(cluster.Store)), func(p *cluster.Process) bool { return p == leader })
	terms := func() (sum float64) {
		for _, p := range others {
			sum += metric(b, p, "lantern_store_terms_total")
		}
		return sum
	}
	before, began := terms(), time.Now()
	takeWaits(m.workers...)
	check(fault(leader))
	var longest float64
	var calm time.Duration
	for time.Since(began) < 2*time.Second {
		time.Sleep(50 * time.Millisecond)
		waits := new(tally).add(takeWaits(m.workers...)...)
		longest = max(longest, waits.quantile(1))
		if waits.total == 0 || waits.quantile(0.99) > 50 {
			calm = time.Since(began)
		}
		if !m.gateway.Available(0) {
			b.Errorf("%s: the gateway would refuse changes", name)
		}
	}
	b.ReportMetric(longest, name+"-max-ms")
	b.ReportMetric(float64(calm.Milliseconds()), name+"-calm-ms")
	if now := terms(); now != before+1 {
		b.Errorf("%s: it took %v terms", name, now-before)
	}
	check(mend(leader))
	time.Sleep(3 * time.Second)
	check(leader.Ready(b.Context()))
}

// leader goes by the metrics, since listing the rooms would add to the load.
func (m *meeting) leader() (leader *cluster.Process) {
	m.await("a leader", func() bool {
		return slices.ContainsFunc(m.cluster.Processes(cluster.Store), func(p *cluster.Process) bool {
			leader = p
			return hasMetric(m.Context(), p, "lantern_store_leading 1")
		})
	})
	return leader
}

func (m *meeting) followerOf(leader *cluster.Process) *cluster.Process {
	nodes := m.cluster.Processes(cluster.Store)
	return nodes[(slices.Index(nodes, leader)+1)%len(nodes)]
}

func hasMetric(ctx context.Context, p *cluster.Process, line string) bool {
	text, _ := metricsOf(ctx, p.Ops.String()) // It may not be listening yet.
	return strings.Contains(string(text), "\n"+line+"\n")
}

// BenchmarkWholeRestart kills every node under the busiest hour's load, and two workers with them. It reports how long after
// the nodes' start a change is acknowledged, and each worker's rooms have new owners. The gateway reports the first worker lost, as real
// ones do with any that is dead. The second stands for one that only the store cannot reach. No other room may move.
func BenchmarkWholeRestart(b *testing.B) {
	debug.SetGCPercent(generatorGC)
	s, c := startProcesses(b)
	m := &meeting{shard: s, cluster: c, workers: s.populate(*benchWorkers, peakRooms**benchWorkers/peakWorkers)}
	defer offer(b.Context(), m.workers[2:], *benchRate**benchWorkers/peakWorkers)()
	time.Sleep(*benchFor)
	b.ReportMetric(0, "ns/op")

	rooms, cutOff, nodes := held(m.workers...), held(m.workers[1]), c.Processes(cluster.Store)
	m.cutPower(nodes...)
	m.workers[0].kill()
	m.workers[1].kill()
	go m.reportLost(m.workers[0])
	time.Sleep(time.Second)
	takeWaits(m.workers...)
	began := time.Now()
	var starting sync.WaitGroup
	for _, p := range nodes {
		starting.Go(func() { check(p.Restart(b.Context())) })
	}
	starting.Wait()
	await := func(what string, done func() bool) {
		for ; !done(); time.Sleep(20 * time.Millisecond) {
			if time.Since(began) > 2*time.Minute {
				b.Fatal("no", what)
			}
		}
		b.ReportMetric(time.Since(began).Seconds(), what+"-s")
	}
	await("acknowledgement", func() bool { return len(takeWaits(m.workers...)) > 0 })
	await("takeover", func() bool { return held(m.workers[2:]...) >= rooms-cutOff })
	await("unconfirmed-takeover", func() bool { return held(m.workers[2:]...) == rooms })
	if failed := metric(b, m.leader(), "lantern_store_detection_seconds_count"); failed != 2 {
		b.Errorf("%v workers were failed", failed)
	}
	for _, p := range nodes {
		for line := range strings.Lines(string(must(os.ReadFile(p.Log())))) {
			if testing.Verbose() && !strings.Contains(line, "moved a room") {
				b.Log(p.Name, strings.TrimSpace(line))
			}
		}
	}
}
