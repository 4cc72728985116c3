package store

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/sim/cluster"
)

var (
	benchFor     = flag.Duration("store.for", 80*time.Second, "how long BenchmarkPeak runs")
	benchWorkers = flag.Int("store.workers", peakWorkers, "workers in BenchmarkPeak; rooms and changes go in proportion")
)

const (
	peakWorkers = 300
	peakRooms   = 40_000
	peakRate    = 200_000
)

// offer plays the busiest hour until the returned function is called. Changes
// fall due evenly, and each worker sends those that are due every 5 ms, so the
// wait for that counts too. Each room writes a 6 KB snapshot every 30 s.
func offer(ctx context.Context, workers []*fakeWorker, rate int) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	changeEvery := time.Second * time.Duration(len(workers)) / time.Duration(rate)
	state := make([]byte, 6<<10)
	var offering sync.WaitGroup
	for _, w := range workers {
		snapshotEvery := 30 * time.Second / time.Duration(max(held(w), 1))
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

// usage returns the leader's CPU time, the followers' mean, and the most memory that a node holds.
func usage(b *testing.B, c *cluster.Cluster, leader string) (leading, following time.Duration, resident uint64) {
	for _, p := range c.Processes(cluster.Store) {
		u, err := p.Usage()
		if err != nil {
			b.Fatal(err)
		}
		if resident = max(resident, u.Resident); p.Name == leader {
			leading = u.CPU
		} else {
			following += u.CPU / 2
		}
	}
	return leading, following, resident
}

func metric(b testing.TB, p *cluster.Process, name string) float64 {
	request, _ := http.NewRequestWithContext(b.Context(), http.MethodGet, "http://"+p.Ops.String()+"/metrics", nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		b.Fatal(err)
	}
	defer func() { _ = response.Body.Close() }()
	text, _ := io.ReadAll(response.Body)
	found := regexp.MustCompile(`(?m)^` + name + ` (.*)$`).FindSubmatch(text)
	if found == nil {
		b.Fatalf("no metric %s", name)
	}
	value, _ := strconv.ParseFloat(string(found[1]), 64)
	return value
}

// quantile sorts times, and returns milliseconds.
func quantile(times []time.Duration, q float64) float64 {
	slices.Sort(times)
	return times[int(q*float64(len(times)-1))].Seconds() * 1000
}

// BenchmarkPeak runs one shard of three processes at the busiest hour's load.
func BenchmarkPeak(b *testing.B) {
	s, c := startProcesses(b)
	workers := s.populate(*benchWorkers, peakRooms**benchWorkers/peakWorkers)
	before := s.inspect()
	leader := c.Process(before.GetLeader())
	stop := offer(b.Context(), workers, peakRate*len(workers)/peakWorkers)
	began := time.Now()
	leadingBefore, followingBefore, _ := usage(b, c, leader.Name)
	var waits []time.Duration
	for window := *benchFor / 8; time.Since(began) < *benchFor; {
		time.Sleep(window)
		recent := takeWaits(workers...)
		waits = append(waits, recent...)
		b.Logf("%4.0f s: p50 %.1f, p99 %.1f, max %.0f ms; rooms %.0f MB, heap %.0f MB, database %.0f MB", time.Since(began).Seconds(),
			quantile(recent, 0.5), quantile(recent, 0.99), quantile(recent, 1), metric(b, leader, "lantern_store_room_bytes")/1e6,
			metric(b, leader, "go_memstats_next_gc_bytes")/1e6, metric(b, leader, "etcd_mvcc_db_total_size_in_bytes")/1e6)
	}
	stop()
	elapsed := time.Since(began).Seconds()
	leading, following, resident := usage(b, c, leader.Name)
	s.await("every change", func() bool { return pending(workers...) == 0 })
	waits = append(waits, takeWaits(workers...)...)

	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(len(waits))/elapsed, "changes/s")
	b.ReportMetric(quantile(waits, 0.5), "p50-ms")
	b.ReportMetric(quantile(waits, 0.99), "p99-ms")
	b.ReportMetric(quantile(waits, 1), "max-ms")
	b.ReportMetric(metric(b, leader, "lantern_store_commit_seconds_count")/elapsed, "commits/s")
	b.ReportMetric((leading-leadingBefore).Seconds()/elapsed, "leader-cores")
	b.ReportMetric((following-followingBefore).Seconds()/elapsed, "follower-cores")
	b.ReportMetric(float64(resident)/1e6, "resident-MB")
	if after := s.inspect(); after.GetTerm() != before.GetTerm() {
		b.Error("the term changed")
	}
	s.checkNoRoomMoved()
}

// BenchmarkQuiet measures what heartbeats cost, and a small fleet's changes.
func BenchmarkQuiet(b *testing.B) {
	for _, load := range []struct{ workers, rate int }{{3, 0}, {3, 2000}, {peakWorkers, 0}, {2 * peakWorkers, 0}} {
		b.Run(fmt.Sprintf("workers=%d,changes=%d", load.workers, load.rate), func(b *testing.B) {
			const seconds = 5
			s, c := startProcesses(b)
			if workers := s.populate(load.workers, max(load.workers, 450)); load.rate > 0 {
				defer offer(b.Context(), workers, load.rate)()
			}
			leader := s.inspect().GetLeader()
			leadingBefore, followingBefore, _ := usage(b, c, leader)
			time.Sleep(seconds * time.Second)
			leading, following, resident := usage(b, c, leader)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric((leading-leadingBefore).Seconds()/seconds, "leader-cores")
			b.ReportMetric((following-followingBefore).Seconds()/seconds, "follower-cores")
			b.ReportMetric(float64(resident)/1e6, "resident-MB")
		})
	}
}

// BenchmarkTakeover times a fault until the last of the victim's rooms has
// reached its successor, under the busiest hour's load.
func BenchmarkTakeover(b *testing.B) {
	s, c := startProcesses(b)
	workers := s.populate(peakWorkers, peakRooms)
	defer offer(b.Context(), workers, peakRate)()
	time.Sleep(32 * time.Second) // Every room gets a snapshot and a tail.
	b.ReportMetric(0, "ns/op")

	measure := func(name string, trials, victims int, fault func(*fakeWorker)) {
		var times []time.Duration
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
			times = append(times, last)
		}
		b.ReportMetric(quantile(times, 0.5), name+"-p50-ms")
		b.ReportMetric(quantile(times, 1), name+"-max-ms")
	}
	measure("kill", 11, 1, func(w *fakeWorker) { w.kill() })
	measure("silent", 5, 1, func(w *fakeWorker) { w.silent.Store(true) })
	measure("kill12", 1, 12, func(w *fakeWorker) { w.kill() })
	leader := c.Process(s.inspect().GetLeader())
	measure("with-leader", 1, 1, func(w *fakeWorker) {
		w.kill()
		if err := leader.Kill(); err != nil {
			b.Fatal(err)
		}
	})
}
