package memory

import (
	"context"
	"runtime"
	"testing"
	"time"
)

func TestBurstsThatNeverEndStillLetTheCollectorRun(t *testing.T) {
	runtime.GC()
	ctx, cancel := context.WithCancel(t.Context())
	bursts, done := make(chan struct{}), make(chan struct{})
	usual, cycles := read("/gc/gogc:percent"), read("/gc/cycles/forced:gc-cycles")
	go func() {
		Heap{}.Tend(ctx, bursts)
		close(done)
	}()
	postponed := false
	for read("/gc/cycles/forced:gc-cycles") == cycles {
		bursts <- struct{}{}
		garbage = make([]byte, 32<<10)
		postponed = postponed || read("/gc/gogc:percent") != usual
		time.Sleep(time.Millisecond)
	}
	cancel()
	<-done
	if after := read("/gc/gogc:percent"); !postponed || after != usual {
		t.Errorf("postponed: %v; GOGC went from %d to %d", postponed, usual, after)
	}
}

// collectAfterABurst lets a burst take the heap far past its usual goal, and calls meanwhile until the burst has been collected.
func collectAfterABurst(live int, meanwhile func()) {
	type node struct{ next *node }
	nodes := make([]*node, live)
	for i := range nodes {
		nodes[i] = &node{next: nodes[i/2]}
	}
	runtime.GC()
	goal := read("/gc/heap/goal:bytes")

	ctx, endBurst := context.WithCancel(context.Background())
	bursts, done := make(chan struct{}), make(chan struct{})
	go func() {
		postponeCollection(ctx, bursts)
		close(done)
	}()
	bursts <- struct{}{}
	garbage = make([]byte, goal)
	endBurst()
	for {
		select {
		case <-done:
			runtime.KeepAlive(nodes)
			return
		default:
			meanwhile()
		}
	}
}

var garbage []byte

func TestTheHeapsGoalReturnsOnlyOnceABurstIsCollected(t *testing.T) {
	usual, forced := read("/gc/gogc:percent"), read("/gc/cycles/forced:gc-cycles")
	early := false
	collectAfterABurst(300_000, func() {
		restored := read("/gc/gogc:percent") == usual
		collected := read("/gc/cycles/forced:gc-cycles") >= forced+2 // The first one set the goal.
		early = early || restored && !collected
	})
	if early {
		t.Error("the heap was past its goal during the collection, which stops whoever allocates")
	}
}

func TestASmallBurstCostsNoCollection(t *testing.T) {
	live := make([]byte, 16<<20)
	runtime.GC()
	cycles := read("/gc/cycles/total:gc-cycles")
	over, endBurst := context.WithCancel(t.Context())
	endBurst()
	postponeCollection(over, nil)
	if read("/gc/cycles/total:gc-cycles") != cycles {
		t.Error("a heap that had hardly grown was collected")
	}
	runtime.KeepAlive(live)
}

// BenchmarkAllocatingWhileABurstIsCollected reports how long a loop that allocates 16 KiB at a time stands still.
func BenchmarkAllocatingWhileABurstIsCollected(b *testing.B) {
	var longest time.Duration
	for b.Loop() {
		collectAfterABurst(8_000_000, func() {
			began := time.Now()
			time.Sleep(time.Millisecond)
			garbage = make([]byte, 16<<10)
			longest = max(longest, time.Since(began))
		})
	}
	b.ReportMetric(float64(longest.Milliseconds()), "ms-longest")
}
