package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// sharded is one set of workers under three shards, which know of each other only through heartbeats.
type sharded []*fleet

func newSharded(t testing.TB, workers, roomsEach, size int) sharded {
	s := sharded{newFleet(t, 0), newFleet(t, 0), newFleet(t, 0)}
	for _, f := range s {
		f.shards = s
	}
	for range workers {
		s.add()
	}
	s.run(time.Second)
	for room := range workers * roomsEach {
		s[room%len(s)].create(fmt.Sprint(room), size, 0)
		if room%workers == 0 {
			s.run(200 * time.Millisecond)
		}
	}
	s.run(2 * restTime)
	return s
}

func (s sharded) add() { s.addOn("") }

func (s sharded) addOn(host string) {
	for shard, f := range s {
		f.add(func(h *clusterpb.Hello) { h.Host, h.Shard, h.Shards = host, uint32(shard), uint32(len(s)) })
	}
}

func (s sharded) run(d time.Duration) {
	for range d / TickEvery {
		for _, f := range s {
			f.tick()
		}
	}
}

// away counts the rooms that are on a worker whose home is another shard.
func (s sharded) away() (away int) {
	for shard, f := range s {
		for _, owner := range f.owners {
			if int(owner.id())%len(s) != shard {
				away++
			}
		}
	}
	return away
}

func TestShardsDoNotStartTheirAllHandsOnOneWorker(t *testing.T) {
	owners := map[uint64]bool{}
	for _, f := range newSharded(t, 12, 30, 20) {
		f.create("all-hands", 1, 1500)
		owners[f.owners["all-hands"].id()] = true
	}
	if len(owners) != 3 {
		t.Errorf("three of them went to the workers %v", owners)
	}
}

func TestLargeRoomsThatShareAWorkerAreSeparated(t *testing.T) {
	s := newSharded(t, 1, 0, 0)
	for _, f := range s {
		f.create("first", 1, 0)
		f.create("second", 1, 0)
	}
	for range 8 {
		s.add()
	}
	for _, f := range s {
		f.resize("first", LargeRoom)
		f.resize("second", LargeRoom)
	}
	s.run(15 * time.Second)
	moves := len(s[0].moves) + len(s[1].moves) + len(s[2].moves)
	if _, large := s[0].whole(); slices.Max(large) > 1 || moves > 7 {
		t.Errorf("after %d moves, the workers have %v large rooms", moves, large)
	}
}

func TestMostOfAWorkersRoomsAreInOneShard(t *testing.T) {
	s := newSharded(t, 12, 60, 10)
	away := s.away()
	people, _ := s[0].whole()
	t.Logf("%d of 720 rooms are away from home; people: %v", away, people)
	if 5*away > 720 || 10*slices.Max(people) > 12*slices.Min(people) {
		t.Fail()
	}
}

// Every other worker has rooms to spare for it, in every shard.
func TestAnEmptyWorkerIsFilledGently(t *testing.T) {
	s := newSharded(t, 30, 60, 25)
	s.add()
	var history []int
	for range 100 {
		s.run(100 * time.Millisecond)
		people, _ := s[0].whole()
		history = append(history, people[30])
	}
	steepest := 0
	for i := 1; i < len(history); i++ {
		steepest = max(steepest, history[i]-history[i-1])
	}
	t.Logf("at most %d people came in 100 ms, and %d in all", steepest, history[99])
	if steepest > 100 || history[99] < 600 {
		t.Fail()
	}
}

// Each shard counts its own new rooms ahead of themselves, and sees the others' only as they are.
func TestRoomsThatAllOpenAtOnceStayAtHome(t *testing.T) {
	s := newSharded(t, 12, 0, 0)
	for room := range 1200 {
		s[room%len(s)].create(fmt.Sprint(room), 1, 0)
		if room%12 == 11 {
			s.run(TickEvery)
		}
	}
	if away := s.away(); 5*away > 1200 {
		t.Errorf("%d of 1,200 rooms are away from home", away)
	}
}

// Twelve waves must fit in three minutes. Each worker is replaced half a second after it has drained, and a wave ends with its last replacement.
func TestWavesOfAnUpgradeDoNotQueueForOneFreshWorker(t *testing.T) {
	const workers, wave = 75, 25
	t.Parallel()
	s := newSharded(t, workers, 33, 60)
	for i := range 9 {
		s[i%len(s)].create(fmt.Sprint("all-hands-", i), 600, 600)
	}
	s.run(2 * restTime)
	for first := 0; first < workers; first += wave {
		began, returns := s[0].time, map[int]time.Time{}
		for back := 0; back < wave; s.run(TickEvery) {
			people, large := s[0].whole()
			if slices.Max(large) > 1 || s[0].time.Sub(began) > 12*time.Second {
				t.Fatalf("%v into a wave, %d workers are back, and one has %d large rooms", s[0].time.Sub(began), back, slices.Max(large))
			}
			for i := first; i < first+wave; i++ {
				for _, f := range s {
					f.members[i].stopping = true
					if people[i] == 0 {
						f.kill(f.members[i])
					}
				}
				if people[i] == 0 && returns[i].IsZero() {
					returns[i] = s[0].time.Add(500 * time.Millisecond)
				} else if returns[i].Equal(s[0].time) {
					s.add()
					back++
				}
			}
		}
		t.Logf("a wave took %v; %d moves so far", s[0].time.Sub(began), len(s[0].moves)+len(s[1].moves)+len(s[2].moves))
	}
}

func TestFreshWorkersOnOneHostAreFilledAtThePaceOfOne(t *testing.T) {
	s := newSharded(t, 40, 30, 50)
	for range 4 {
		s.addOn("fresh")
	}
	for _, f := range s {
		for _, m := range f.members[:8] {
			m.stopping = true
		}
	}
	var taken []int
	for range 16 {
		s.run(250 * time.Millisecond)
		people, _ := s[0].whole()
		taken = append(taken, people[40]+people[41]+people[42]+people[43])
	}
	for i := 1; i < len(taken); i++ {
		if taken[2] > 0 || taken[i]-taken[i-1] > 900 || taken[15] < 2000 {
			t.Fatalf("every 250 ms, the host had %v people", taken)
		}
	}
}

func TestShardsTogetherFillANewWorkerOnlyOnce(t *testing.T) {
	s := newSharded(t, 60, 20, 60)
	s.add()
	for range 12 {
		s.run(time.Second)
		if people, _ := s[0].whole(); people[60] > 1300 {
			t.Fatalf("it has %d people, and the others had 1,200 each", people[60])
		}
	}
	if moves := len(s[0].moves) + len(s[1].moves) + len(s[2].moves); moves < 12 {
		t.Errorf("it was given only %d rooms", moves)
	}
}

func TestShardsTogetherDoNotOverfillTheOnlyFreshWorkerOfAnUpgrade(t *testing.T) {
	s := newSharded(t, 60, 20, 60)
	s.add()
	for _, f := range s {
		for _, m := range f.members[:12] {
			m.stopping = true
		}
	}
	for range 12 {
		s.run(time.Second)
		if people, _ := s[0].whole(); people[60] > maxLoad*testCapacity {
			t.Fatalf("it has %d people", people[60])
		}
	}
	if people, _ := s[0].whole(); slices.Max(people[:12]) > 0 || people[60] < 1200 {
		t.Errorf("the workers have %v people", people)
	}
}
