package memory

import (
	"math/rand/v2"
	"runtime/debug"
)

const (
	// Go starts no collection before the heap has grown by this share of the way to its goal.
	earliestTrigger = 0.7
	// It applies GOGC to a heap of at least this size.
	smallestHeap = 4 << 20
	// After a burst the heap may grow by a random multiple of what that allocated, between these, before it is collected.
	leastGrowth, mostGrowth = 0.25, 1.25
	// However many bursts come, they put a collection off by no more than this many reserves.
	maxReserves = 2
)

// postponement keeps the collector away from a burst, where it would free little and take every idle core.
// It only raises the heap's goal, until the next collection. So that one starts when the process's own garbage
// calls for it, and not together with those of the other processes that had the same burst.
type postponement struct {
	// usual is GOGC, and percent what has been set in its place.
	usual, percent int
	// cycles is how many collections there had been when that was set.
	cycles uint64
}

func newPostponement() *postponement {
	usual := int(read("/gc/gogc:percent"))
	return &postponement{usual: usual, percent: usual}
}

// duringBurst leaves room for a reserve's worth of allocation.
func (p *postponement) duringBurst(reserve uint64) { p.until(allocated()+reserve, reserve) }

// afterBurst leaves room in proportion to how far the heap has grown from some size. Rooms that trickle in then cost little memory.
func (p *postponement) afterBurst(from, reserve uint64) {
	size := allocated()
	growth := leastGrowth + rand.Float64()*(mostGrowth-leastGrowth)
	p.until(size+uint64(growth*float64(size-min(from, size))), reserve)
}

// until has no collection start before the heap has some size. The memory limit still holds.
func (p *postponement) until(size, reserve uint64) {
	if p.usual < 0 {
		return // The collector is off.
	}
	live := float64(max(Live(), smallestHeap))
	wanted := (float64(size) - live) / earliestTrigger
	allowed := live*float64(p.usual)/100 + float64(maxReserves*reserve)
	p.cycles = read("/gc/cycles/total:gc-cycles")
	p.set(max(int(100*min(wanted, allowed)/live), p.usual))
}

func (p *postponement) endIfCollected() {
	if p.percent != p.usual && read("/gc/cycles/total:gc-cycles") != p.cycles {
		p.end()
	}
}

func (p *postponement) end() { p.set(p.usual) }

func (p *postponement) set(percent int) {
	if percent != p.percent {
		p.percent = percent
		debug.SetGCPercent(percent)
	}
}

// allocated returns the bytes of the heap's objects, whether or not they are still in use.
func allocated() uint64 { return read("/memory/classes/heap/objects:bytes") }
