package memory

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

var garbage []byte

func cycles() uint64 { return read("/gc/cycles/total:gc-cycles") }

// discard allocates garbage in small pieces.
func discard(bytes int) {
	for range bytes / (32 << 10) {
		garbage = make([]byte, 32<<10)
	}
}

// tend runs Tend on a heap that has just been collected, until the test ends.
func tend(t *testing.T) (bursts chan<- struct{}) {
	runtime.GC()
	ctx, cancel := context.WithCancel(t.Context())
	signals, usual := make(chan struct{}), read("/gc/gogc:percent")
	var running sync.WaitGroup
	running.Go(func() { Heap{}.Tend(ctx, signals) })
	t.Cleanup(func() {
		cancel()
		running.Wait()
		if after := read("/gc/gogc:percent"); after != usual {
			t.Errorf("GOGC went from %d to %d", usual, after)
		}
	})
	return signals
}

// Bug 4152. Every successor of a failed worker has its burst at the same moment.
func TestABurstIsCollectedOnlyOnceMoreGarbageHasFollowed(t *testing.T) {
	bursts, usual, before := tend(t), read("/gc/gogc:percent"), cycles()
	bursts <- struct{}{}
	bursts <- struct{}{} // The first has taken effect.
	discard(reserve / 2)
	time.Sleep(burstQuiet + 2*refillEvery)
	discard(reserve / 16)
	if cycles() != before {
		t.Fatal("the end of the burst brought a collection")
	}
	discard(2 * reserve)
	if cycles() == before {
		runtime.GC() // It waits for one that is under way.
		if cycles() < before+2 {
			t.Fatal("the garbage was never collected")
		}
	}
	for deadline := time.Now().Add(10 * time.Second); read("/gc/gogc:percent") != usual; time.Sleep(refillEvery) {
		if time.Now().After(deadline) {
			t.Fatal("the heap's goal stayed raised after the collection")
		}
	}
}

func TestBurstsThatNeverEndStillLetTheCollectorRun(t *testing.T) {
	bursts, before := tend(t), cycles()
	for discarded := 0; cycles() == before; discarded += reserve / 2 {
		if discarded > 2*maxReserves*reserve {
			t.Fatalf("%d MiB of garbage have not been collected", discarded>>20)
		}
		bursts <- struct{}{}
		discard(reserve / 2)
	}
}

func TestProcessesThatHadTheSameBurstGetDifferentGoals(t *testing.T) {
	runtime.GC()
	p, before := newPostponement(), cycles()
	defer p.end()
	from := allocated()
	p.duringBurst(reserve)
	discard(reserve / 2)
	least, most := ^uint64(0), uint64(0)
	for range 100 {
		p.afterBurst(from, reserve)
		goal := read("/gc/heap/goal:bytes")
		least, most = min(least, goal), max(most, goal)
	}
	// Bug 3270. Near its goal, whoever allocates must mark until the whole collection is over.
	if size := allocated(); cycles() != before || least < size+size/4 || most < least+size/4 {
		t.Errorf("a heap of %d bytes had %d collections, and goals from %d to %d", size, cycles()-before, least, most)
	}
}

func TestASmallBurstHardlyRaisesTheHeapsGoal(t *testing.T) {
	live := make([]byte, reserve)
	runtime.GC()
	p, usual := newPostponement(), read("/gc/heap/goal:bytes")
	defer p.end()
	p.duringBurst(reserve)
	discard(reserve / 2)
	from := allocated()
	discard(reserve / 64)
	p.afterBurst(from, reserve)
	if goal := read("/gc/heap/goal:bytes"); goal != usual {
		t.Errorf("the goal went from %d to %d", usual, goal)
	}
	runtime.KeepAlive(live)
}
