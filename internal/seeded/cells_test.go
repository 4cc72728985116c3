package seeded

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/shardlist"
)

// mostLinks is a tenth of the 3,000 that 600,000 people may have.
const mostLinks = 300

// openCells returns four cells with a share of their rooms. At 85%, they have the load that an autoscaler keeps.
func openCells(percent int) *LargeFleet {
	const cells = 4
	f := NewCells(57, cells)
	f.openRooms(cells * cellWorkers * roomsEach * percent / 100)
	f.Reset()
	return f
}

func (f *LargeFleet) workersOf(position int) []*modelWorker {
	return f.workers[position*cellWorkers:][:cellWorkers]
}

func (f *LargeFleet) gatewaysOf(position int) []*modelGateway {
	return f.gateways[position*cellGateways:][:cellGateways]
}

func (f *LargeFleet) requireUntouched(shards ...*LargeShard) {
	for _, s := range shards {
		f.Require(s.Claims+s.Failed+s.Guarded == 0, "P6", "shard %d made %d claims and %d verdicts, and was guarded in %d rounds", s.position, s.Claims, s.Failed, s.Guarded)
	}
}

// With -seeds 200 it plays ten cells, which are 600,000 people.
func TestNoCellsWorkGrowsWithTheFleet(t *testing.T) {
	t.Parallel()
	playCells(t, int(min(max(*seeds/20, 4), 10)))
}

// BenchmarkCells logs the busiest leader's work for 600,000 people, and for 2 million.
func BenchmarkCells(b *testing.B) {
	for _, cells := range []int{10, 34} {
		b.Run(fmt.Sprint(cells), func(b *testing.B) {
			for b.Loop() {
				playCells(b, cells)
			}
		})
	}
}

// playCells holds each leader to what a fleet of its own size may cost. Only heartbeats and what follows from them count its lenders too.
func playCells(t testing.TB, cells int) {
	f := NewCells(57, cells)
	f.Open()
	check := func(name string, story func()) {
		f.Reset()
		story()
		if f.Err() != nil {
			t.Fatal(f.Err())
		}
		var claims, away, messages, directory int
		var busy time.Duration
		for _, s := range f.Shards {
			claims, away, directory, busy = claims+s.Claims, away+s.RoomsAway(), directory+s.Bytes["directory"], max(busy, s.Busy)
			all := 0
			for _, kind := range slices.Sorted(maps.Keys(s.Messages)) {
				all += s.Messages[kind]
				if s.Messages[kind] > cellWorkers*cmp.Or(3*mostEach[kind], roomsEach) {
					t.Errorf("%s takes %d messages of the kind %s in shard %d", name, s.Messages[kind], kind, s.position)
				}
			}
			messages = max(messages, all)
		}
		t.Logf("%d cells, %s: %d links, %d rooms away, %d claims, %d KiB of directories; at most %d messages and %v of a leader",
			cells, name, f.Links(), away, claims, directory>>10, messages, busy.Round(ms))
		if f.Links() > cells*mostLinks || directory > 2*cellGateways*35*claims+cells<<12 {
			t.Errorf("%s leaves %d links, and takes %d bytes of directories", name, f.Links(), directory)
		}
	}
	check("calm", func() {
		f.Run(3 * time.Second)
		f.requireUntouched(f.Shards...)
	})
	check("new leaders", func() {
		for _, s := range f.Shards {
			s.ChangeLeader()
		}
		f.Run(3 * time.Second)
		f.requireUntouched(f.Shards...)
	})
	check("a lost zone", func() {
		f.LoseZone()
		f.Run(600 * ms)
		f.Require(f.Orphans() == 0, "P6", "%d rooms have no owner 600 ms after the loss of a zone", f.Orphans())
		f.Run(2400 * ms)
	})
}

// Two cells' networks jam. Their workers are not heard, and their gateways, which have some people in the third cell, lose a worker there.
func TestAJamStaysInItsCell(t *testing.T) {
	t.Parallel()
	f := openCells(85)
	calm, victim := f.Shards[2], f.workersOf(2)[0]
	visitors := slices.Concat(f.gatewaysOf(0), f.gatewaysOf(1))
	for _, g := range visitors {
		g.visit(calm)
	}
	f.Run(2 * time.Second)
	for _, w := range f.workersOf(0) {
		w.paused = true
	}
	for _, g := range visitors {
		g.lose([]*modelWorker{victim}, 2500*ms)
	}
	f.Run(2500 * ms)
	f.requireUntouched(f.Shards[1:]...)

	f.silence(victim)
	f.Run(120 * ms)
	f.Require(calm.Failed == 1, "P6", "a worker of another cell gets no quick verdict during the jam")
	f.Verdict(t)
}

func TestACellThatLosesAllItsWorkersSpreadsItsRoomsOverTwoOthers(t *testing.T) {
	t.Parallel()
	f := openCells(85)
	f.silence(f.workersOf(2)...)
	f.Run(time.Second)
	f.Require(f.Orphans() == 0, "P6", "%d rooms have no owner a second after the loss of their cell's workers", f.Orphans())
	f.Run(2 * time.Second)
	for _, w := range f.workers {
		f.Require(w.dead || loadEach*float64(w.people) < 0.65, "P6", "%s has %d people", w.identity.Name, w.people)
	}
	f.requireUntouched(f.Shards[3])
	f.Verdict(t)
}

func TestBorrowedWorkersAreReturnedByTheNextLeader(t *testing.T) {
	t.Parallel()
	f := openCells(10)
	s := f.Shards[2]
	f.silence(f.workersOf(2)...)
	f.Run(3 * time.Second)
	s.ChangeLeader()
	f.Run(time.Second)
	f.Require(s.RoomsAway() > 0, "schedule", "nothing was borrowed")
	f.Verdict(t)
	f.replaceWorkers(3, cellWorkers)
	f.Run(40 * time.Second)
	borrowed := s.term.Placer.Census().Borrowed
	f.Require(s.RoomsAway()+f.Orphans()+borrowed == 0, "cells", "%d rooms are still away, %d have no owner, and %d workers are borrowed", s.RoomsAway(), f.Orphans(), borrowed)
	f.Verdict(t)
}

func (f *LargeFleet) replaceWorkers(cell shardlist.Cell, count int) {
	for range count {
		f.addModelWorker(cell)
		for _, l := range f.workers[len(f.workers)-1].links {
			l.sync()
		}
	}
}

// requireAllHome runs for a time, in which no shard may refuse joins. Each cell whose space another has taken waits its own 30 s.
func (f *LargeFleet) requireAllHome(within time.Duration) {
	for range within / (100 * ms) {
		f.Run(100 * ms)
		for _, s := range f.Shards {
			load := s.term.Placer.Census().Load
			f.Require(load < 0.8, "cells", "shard %d refuses joins, at a load of %.2f", s.position, load)
		}
	}
	for _, s := range f.Shards {
		borrowed := s.term.Placer.Census().Borrowed
		f.Require(s.RoomsAway()+borrowed == 0, "cells", "shard %d has %d rooms away, and borrows %d workers", s.position, s.RoomsAway(), borrowed)
	}
}

func TestWorkersAreReturnedToLendersAtTheTargetLoad(t *testing.T) {
	t.Parallel()
	f := openCells(85)
	f.silence(f.workersOf(2)...)
	f.Run(3 * time.Second)
	f.replaceWorkers(3, cellWorkers)
	f.Run(3 * time.Second)
	f.requireAllHome(80 * time.Second)
	f.Verdict(t)
}

// The first cell's rooms fill the second, which then borrows the first one's fresh workers.
func TestCellsThatHaveBorrowedFromEachOtherBothStop(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		size   int
		within time.Duration
	}{{2, 40 * time.Second}, {3, 40 * time.Second}, {cellWorkers, 40 * time.Second}} {
		size := c.size
		f := newLargeFleet(57, 2, func(f *LargeFleet) {
			f.addCell(1, size, cellGateways)
			f.addCell(2, size, cellGateways)
		})
		f.openRooms(2 * size * roomsEach * 80 / 100)
		f.silence(f.workers[:size]...)
		f.Run(3 * time.Second)
		f.replaceWorkers(1, size)
		f.Run(15 * time.Second)
		f.Require(f.Shards[0].RoomsAway() > 0 && f.Shards[1].RoomsAway() > 0, "schedule", "the loans of cells of %d are not mutual", size)
		f.requireAllHome(c.within)
		f.Verdict(t)
	}
}

func TestVisitorsConfirmTheLossOfAWholeCell(t *testing.T) {
	t.Parallel()
	f := openCells(85)
	for _, g := range f.gatewaysOf(2) {
		g.dead = true
	}
	for _, g := range f.gatewaysOf(3) {
		g.visit(f.Shards[2])
	}
	f.silence(f.workersOf(2)...)
	f.Run(2 * time.Second)
	f.Require(f.Orphans() == 0, "P6", "%d rooms have no owner 2 s after the loss of their cell", f.Orphans())
	f.Verdict(t)
}

func TestAFullCellBorrowsOnlyWhatOthersCanSpare(t *testing.T) {
	t.Parallel()
	f := openCells(85)
	s := f.Shards[2]
	f.Require(s.RoomsAway() == 0, "cells", "%d rooms are away from a cell that has space", s.RoomsAway())
	f.Crowd(s, cellWorkers*roomsEach/4)
	f.Require(f.Orphans() == 0 && s.RoomsAway() > 0, "cells", "%d rooms were refused, with %d away", f.Orphans(), s.RoomsAway())

	f.Crowd(s, cellWorkers*roomsEach)
	f.Require(f.Orphans() > 0, "cells", "three cells took the rooms of four")
	f.requireUntouched(f.Shards[3])
	for _, other := range f.Shards {
		f.Require(other.term.Placer.Census().Load < 0.8, "P6", "shard %d refuses joins", other.position)
	}
	f.Verdict(t)
}
