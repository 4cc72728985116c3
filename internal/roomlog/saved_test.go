package roomlog

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"
)

// savedIn returns the settings of every saved room of a table.
func savedIn(t *testing.T, table *Table) map[string]string {
	t.Helper()
	all := map[string]string{}
	for _, page := range table.saved.pages {
		for room := range page.rooms.all() {
			all[string(room.Name)] = string(room.Settings)
		}
	}
	if table.SavedCount() != len(all) {
		t.Fatalf("the table counts %d saved rooms, and has %d", table.SavedCount(), len(all))
	}
	return all
}

// rewriteAll copies forward all that is older than a time.
func (s *shard) rewriteAll(cutoff int64) {
	_, stale := s.Survey(cutoff)
	for _, old := range stale {
		s.Rewrite(old.Name)
	}
}

// neighbours returns names that share a page.
func neighbours(count int) (names []string) {
	for i := 0; len(names) < count; i++ {
		if name := fmt.Sprint("r", i); pageOf(name) == pageOf("r0") {
			names = append(names, name)
		}
	}
	return names
}

func TestSavedRoomsComeBackFromTheBatchesSinceTheHorizon(t *testing.T) {
	names := append(neighbours(3), "a", "b", "c")
	for seed := range uint64(50) {
		s, random, want := newShard(t), rand.New(rand.NewPCG(seed, 0)), map[string]string{}
		for step := range 200 {
			switch name := names[random.IntN(len(names))]; random.IntN(5) {
			case 0:
				s.Unsave(name)
				delete(want, name)
			case 1:
				want[name] = fmt.Sprint(step)
				s.Save(name, []byte(want[name]))
			case 2:
				s.rewriteAll(s.Header.Time - 5_000_000)
			default:
				s.commitBehind(random.IntN(3))
			}
		}
		s.commit()
		horizon, _ := s.Survey(0)
		first, _ := slices.BinarySearch(s.times, horizon)
		if first < len(s.times)/2 {
			t.Errorf("seed %d: the horizon is stuck at batch %d of %d", seed, first, len(s.times))
		}
		reloaded := NewTable()
		for _, batch := range s.batches[first:] {
			s.expect(reloaded.Apply(batch), nil)
		}
		for _, table := range []*Table{s.table, reloaded} {
			if got := savedIn(t, table); !maps.Equal(got, want) {
				t.Fatalf("seed %d: got %v, want %v", seed, got, want)
			}
		}
	}
}

func TestANewEraKeepsSavedRoomsThatHaveNoLog(t *testing.T) {
	s := newShard(t)
	s.Save("r", []byte("locked"))
	s.commit()
	s.apply(Fence(s.table, 2, 0))
	if savedIn(t, s.table)["r"] != "locked" {
		t.Error("the room has gone")
	}
}

func TestASavedRoomGoesOnceItHasBeenUnusedForNinetyDays(t *testing.T) {
	const day = 24 * time.Hour
	s := newShard(t)
	start := s.Header.Time
	expectOn := func(age time.Duration, want ...string) {
		t.Helper()
		s.Begin(start + age.Microseconds())
		s.rewriteAll(math.MaxInt64)
		s.commit()
		if !slices.Equal(slices.Sorted(maps.Keys(savedIn(t, s.table))), want) {
			t.Fatalf("after %v the saved rooms are %v, want %v", age, savedIn(t, s.table), want)
		}
	}
	for _, name := range []string{"running", "unused", "used"} {
		s.Save(name, nil)
	}
	s.claim("running", 7)
	used := s.claim("used", 7)
	s.commit()
	expectOn(10*day, "running", "unused", "used")
	s.expect(s.Delete(used), nil)
	s.commit()
	expectOn(90*day-time.Minute, "running", "unused", "used")
	expectOn(90*day+time.Minute, "running", "used")
	expectOn(100*day+time.Minute, "running")
}

// BenchmarkAMillionSavedRooms reports what they cost a node. Each has a name like a UUID, and a policy.
func BenchmarkAMillionSavedRooms(b *testing.B) {
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc) / 1e6
	}
	for b.Loop() {
		before, table := heap(), NewTable()
		batch, written := NewPendingBatch(table), 0
		commit := func() {
			encoded := batch.Batch()
			written += len(encoded)
			if table.Apply(encoded) != nil {
				b.Fatal("a batch does not apply")
			}
			batch.Begin(time.Now().UnixMicro())
		}
		commit()
		for i := range 1_000_000 {
			batch.Save(fmt.Sprintf("%018x%018x", rand.Uint64(), rand.Uint64()), make([]byte, 8))
			if i%100 == 99 {
				commit()
			}
		}
		b.ReportMetric(heap()-before, "heap-MB")
		began := time.Now()
		batch.Survey(0)
		b.ReportMetric(time.Since(began).Seconds()*1000, "survey-ms")
		began, written = time.Now(), 0
		_, stale := batch.Survey(math.MaxInt64)
		b.ReportMetric(time.Since(began).Seconds()*1000, "full-survey-ms")
		for _, old := range stale {
			batch.Rewrite(old.Name)
			if batch.Size() > 128<<10 {
				commit()
			}
		}
		b.ReportMetric(time.Since(began).Seconds()*1000, "copy-ms")
		b.ReportMetric(float64(written)/1e6, "copy-MB")
	}
}
