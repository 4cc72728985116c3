// A run is one goroutine, so the race detector would only make it slow.
//go:build !race

package worker

import (
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed of TestRandomSchedules")
	seeds     = flag.Uint64("seeds", 24, "how many seeds TestRandomSchedules runs")
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

// verdict fails the test if a promise broke, or the run missed what it was for.
func (w *world) verdict(t *testing.T, reached ...string) {
	t.Helper()
	if w.broken != "" {
		t.Fatalf("%s\n%s", w.broken, w.transcript())
	}
	for _, what := range reached {
		if w.seen[what] == 0 {
			t.Fatalf("the schedule had no %s\n%s", what, w.transcript())
		}
	}
}

// To repeat a failure: go test ./internal/worker -run TestRandomSchedules -seed N -seeds 1.
func TestRandomSchedules(t *testing.T) { playFaults(t, (*world).inject) }

func TestRandomSchedulesUnderStrain(t *testing.T) { playFaults(t, (*world).strain) }

func TestRandomSchedulesOfLateCopies(t *testing.T) { playFaults(t, (*world).lateCopy) }

func TestRandomSchedulesOfMeetings(t *testing.T) { playSeeds(t, randomMeetings, "meetings") }

// These are the random meetings, with a policy that changes while copies of joins are on their way.
func TestRandomSchedulesOfPolicies(t *testing.T) {
	playSeeds(t, func(seed uint64) *world { return playMeetings(seed, (*venue).lapseAtTheDoor) }, "meetings")
}

// These add tokens that expire within the run, and an app that repeats its calls under a key.
func TestRandomSchedulesOfRepeats(t *testing.T) {
	playSeeds(t, func(seed uint64) *world { return playMeetings(seed, (*venue).lapseOfTheApp) }, "meetings")
}

// These add a store that goes back to an earlier moment, or loses everything, and begins a new era.
func TestRandomSchedulesOfEras(t *testing.T) {
	playSeeds(t, func(seed uint64) *world { return playMeetings(seed, (*venue).lapseOfTheStore) }, "meetings")
}

func playFaults(t *testing.T, inject func(*world)) {
	playSeeds(t, func(seed uint64) *world { return randomRun(seed, inject) }, "checks of P6", "changes acknowledged")
}

func playSeeds(t *testing.T, play func(seed uint64) *world, reached ...string) {
	var mu sync.Mutex
	total := map[string]int{}
	t.Cleanup(func() {
		for _, what := range slices.Sorted(maps.Keys(total)) {
			t.Logf("%10d %s", total[what], what)
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := play(seed)
			w.verdict(t, reached...)
			mu.Lock()
			defer mu.Unlock()
			total["virtual seconds"] += int(w.now.Seconds())
			for what, count := range w.seen {
				total[what] += count
			}
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if a, b := randomRun(seed, (*world).strain), randomRun(seed, (*world).strain); a.digest.Sum64() != b.digest.Sum64() {
				t.Errorf("two runs differ:\n%s\n\n%s", a.transcript(), b.transcript())
			}
			if a, b := randomMeetings(seed), randomMeetings(seed); a.digest.Sum64() != b.digest.Sum64() {
				t.Errorf("two runs of meetings differ:\n%s\n\n%s", a.transcript(), b.transcript())
			}
		})
	}
}
