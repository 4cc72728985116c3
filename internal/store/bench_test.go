package store

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/credentials"
)

var (
	benchFor     = flag.Duration("store.for", 80*time.Second, "how long BenchmarkPeak runs")
	benchWorkers = flag.Int("store.workers", peakWorkers, "workers in BenchmarkPeak; rooms and changes go in proportion")

	benchRate   = flag.Int("store.rate", peakRate, "changes a second in BenchmarkPeak, at 300 workers")
	benchShards = flag.Int("store.shards", 1, "BenchmarkPeak plays one shard of this many")

	benchNodes       = flag.String("store.nodes", "", "--listen addresses of an empty shard for BenchmarkPeak to use, separated by commas")
	benchOps         = flag.String("store.ops", "", "those nodes' --ops addresses")
	benchCredentials = flag.String("store.credentials", "", "the folder that holds each role's credentials for them")
)

const (
	peakWorkers = 300
	peakRooms   = 40_000
	peakRate    = 200_000

	// generatorGC is high because real workers do not share one collector, whose pauses would count against the store.
	generatorGC = 1000
)

// offer plays the busiest hour until the returned function is called. Changes
// fall due evenly, and each worker sends those that are due every 5 ms, so the
// wait for that counts too. Each room writes a 6 KB snapshot every 30 s.
func offer(ctx context.Context, workers []*fakeWorker, rate int) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	changeEvery := time.Second * time.Duration(len(workers)) / time.Duration(rate)
	var offering sync.WaitGroup
	for _, w := range workers {
		snapshotEvery := 30 * time.Second / time.Duration(max(held(w), 1))
		state := noise(6 << 10)
		offering.Go(func() {
			time.Sleep(rand.N(snapshotEvery))
			change, snapshot, turn := time.Now(), time.Now(), 0
			for ticks := time.Tick(5 * time.Millisecond); ctx.Err() == nil; <-ticks {
				for ; time.Since(change) > 0; change = change.Add(changeEvery) {
					w.change(change)
				}
				for ; time.Since(snapshot) > 0; snapshot, turn = snapshot.Add(snapshotEvery), turn+1 {
					w.snapshot(turn, state)
				}
			}
		})
	}
	return func() {
		cancel()
		offering.Wait()
	}
}

// offerShare plays one shard's share of a rate. Most of it comes from the workers whose home that shard is.
func offerShare(ctx context.Context, workers []*fakeWorker, rate, shards int) (stop func()) {
	if shards == 1 {
		return offer(ctx, workers, rate)
	}
	homes, away := len(workers)/shards, rate/shards/10
	stopHomes, stopOthers := offer(ctx, workers[:homes], rate/shards-away), offer(ctx, workers[homes:], away)
	return func() {
		stopHomes()
		stopOthers()
	}
}

// startBench starts three nodes, unless -store.nodes names some, and returns their --ops addresses.
func startBench(b *testing.B) (s *shard, ops []string) {
	debug.SetGCPercent(generatorGC)
	if *benchNodes != "" {
		folder := func(role credentials.Role) string { return filepath.Join(*benchCredentials, string(role)) }
		return newShard(b, strings.Split(*benchNodes, ","), folder), strings.Split(*benchOps, ",")
	}
	s, c := startProcesses(b)
	for _, p := range c.Processes(cluster.Store) {
		ops = append(ops, p.Ops.String())
	}
	return s, ops
}

// usage is what the nodes have used. Sizes are the largest node's, in MB.
type usage struct {
	at time.Time
	// The CPU time of the leader and the followers' mean, in seconds.
	leading, following float64
	// committing is the time that the leader's commits took.
	commits, committing         float64
	rooms, heap, resident, disk float64
}

func measure(b *testing.B, ops []string) usage {
	u := usage{at: time.Now()}
	for _, address := range ops {
		metric := scrape(b, address)
		if cpu := metric("process_cpu_seconds_total"); metric("lantern_store_leading") == 1 {
			u.leading, u.commits, u.committing = cpu, metric("lantern_store_commit_seconds_count"), metric("lantern_store_commit_seconds_sum")
		} else {
			u.following += cpu / float64(len(ops)-1)
		}
		u.rooms = max(u.rooms, metric("lantern_store_room_bytes")/1e6)
		u.heap = max(u.heap, metric("go_memstats_next_gc_bytes")/1e6)
		u.resident = max(u.resident, metric("process_resident_memory_bytes")/1e6)
		u.disk = max(u.disk, metric("lantern_store_log_bytes")/1e6)
	}
	return u
}

func (u usage) report(b *testing.B, before usage) {
	elapsed := u.at.Sub(before.at).Seconds()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric((u.commits-before.commits)/elapsed, "commits/s")
	b.ReportMetric(1000*(u.committing-before.committing)/(u.commits-before.commits), "commit-ms")
	b.ReportMetric((u.leading-before.leading)/elapsed, "leader-cores")
	b.ReportMetric((u.following-before.following)/elapsed, "follower-cores")
	b.ReportMetric(u.resident, "resident-MB")
	b.ReportMetric(u.disk, "disk-MB")
}

func metricsOf(ctx context.Context, address string) ([]byte, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	return io.ReadAll(response.Body)
}

func scrape(b testing.TB, address string) (metric func(name string) float64) {
	text, err := metricsOf(b.Context(), address)
	if err != nil {
		b.Fatal(err)
	}
	return func(name string) float64 {
		found := regexp.MustCompile(`(?m)^` + name + ` (.*)$`).FindSubmatch(text)
		if found == nil {
			b.Fatalf("no metric %s", name)
		}
		value, _ := strconv.ParseFloat(string(found[1]), 64)
		return value
	}
}

func metric(b testing.TB, p *cluster.Process, name string) float64 {
	return scrape(b, p.Ops.String())(name)
}

// tally counts times by the tenth of a millisecond, rounded up.
type tally struct {
	counts []int
	total  int
}

func (t *tally) add(times ...time.Duration) *tally {
	for _, d := range times {
		i := int(d/(100*time.Microsecond)) + 1
		t.counts = append(t.counts, make([]int, max(i+1-len(t.counts), 0))...)
		t.counts[i]++
	}
	t.total += len(times)
	return t
}

// quantile returns milliseconds.
func (t *tally) quantile(q float64) float64 {
	i := 0
	for left := int(math.Ceil(q * float64(t.total))); left > 0; left -= t.counts[i] {
		i++
	}
	return float64(i) / 10
}

// BenchmarkPeak runs one shard at the busiest hour's load.
func BenchmarkPeak(b *testing.B) {
	s, ops := startBench(b)
	s.observers = 3
	workers := s.populate(*benchWorkers, peakRooms**benchWorkers/peakWorkers / *benchShards)
	term := s.inspect().GetTerm()
	stop := offerShare(b.Context(), workers, *benchRate*len(workers)/peakWorkers, *benchShards)
	before := measure(b, ops)
	u, all := before, &tally{}
	for time.Since(before.at) < *benchFor {
		time.Sleep(min(*benchFor/8, time.Minute))
		waits := takeWaits(workers...)
		all.add(waits...)
		if len(waits) == 0 {
			b.Fatal("nothing is acknowledged any more; the disk needs space for three logs")
		}
		recent := new(tally).add(waits...)
		u = measure(b, ops)
		// The log of a benchmark is cut after ten lines.
		fmt.Printf("%4.0f s: p50 %.1f, p99 %.1f, max %.0f ms; rooms %.0f, heap %.0f, resident %.0f, disk %.0f MB\n", u.at.Sub(before.at).Seconds(),
			recent.quantile(0.5), recent.quantile(0.99), recent.quantile(1), u.rooms, u.heap, u.resident, u.disk)
	}
	stop()
	elapsed := time.Since(before.at).Seconds()
	s.await("every change", func() bool { return pending(workers...) == 0 })
	all.add(takeWaits(workers...)...)

	u.report(b, before)
	b.ReportMetric(float64(all.total)/elapsed, "changes/s")
	b.ReportMetric(all.quantile(0.5), "p50-ms")
	b.ReportMetric(all.quantile(0.99), "p99-ms")
	b.ReportMetric(all.quantile(1), "max-ms")
	if s.inspect().GetTerm() != term {
		b.Error("the term changed")
	}
	s.checkNoRoomMoved()
}

// BenchmarkQuiet measures what heartbeats cost, and a small fleet's changes.
func BenchmarkQuiet(b *testing.B) {
	for _, load := range []struct{ workers, rate int }{{3, 0}, {3, 2000}, {peakWorkers, 0}, {2 * peakWorkers, 0}} {
		b.Run(fmt.Sprintf("workers=%d,changes=%d", load.workers, load.rate), func(b *testing.B) {
			s, ops := startBench(b)
			s.observers = 3
			if workers := s.populate(load.workers, max(load.workers, 450)); load.rate > 0 {
				defer offer(b.Context(), workers, load.rate)()
			}
			before := measure(b, ops)
			time.Sleep(5 * time.Second)
			measure(b, ops).report(b, before)
		})
	}
}

// BenchmarkTakeover times a fault until the last of the victim's rooms has
// reached its successor, under the busiest hour's load.
func BenchmarkTakeover(b *testing.B) {
	debug.SetGCPercent(generatorGC)
	s, c := startProcesses(b)
	workers := s.populate(peakWorkers, peakRooms)
	defer offer(b.Context(), workers, peakRate)()
	time.Sleep(32 * time.Second) // Every room gets a snapshot and a tail.
	b.ReportMetric(0, "ns/op")

	strike := func(name string, trials, victims int, fault func(*fakeWorker)) {
		var times tally
		for range trials {
			began := time.Now()
			for _, w := range workers[:victims] {
				fault(w)
			}
			workers = workers[victims:]
			time.Sleep(time.Second) // Polling would take the workers' locks.
			s.await("the takeover", func() bool { return held(workers...) == peakRooms })
			var last time.Duration
			for _, w := range workers {
				w.mu.Lock()
				last = max(last, w.assigned.Sub(began))
				w.mu.Unlock()
			}
			times.add(last)
		}
		b.ReportMetric(times.quantile(0.5), name+"-p50-ms")
		b.ReportMetric(times.quantile(1), name+"-max-ms")
	}
	strike("kill", 11, 1, func(w *fakeWorker) { w.kill() })
	strike("silent", 5, 1, func(w *fakeWorker) { w.silent.Store(true) })
	strike("kill12", 1, 12, func(w *fakeWorker) { w.kill() })
	leader := c.Process(s.inspect().GetLeader())
	strike("with-leader", 1, 1, func(w *fakeWorker) {
		w.kill()
		if err := leader.Kill(); err != nil {
			b.Fatal(err)
		}
	})
}
