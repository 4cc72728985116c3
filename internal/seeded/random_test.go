// A run is one goroutine, so the race detector would only make it slow.
//go:build !race

package seeded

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

// To repeat a failure: go test ./internal/seeded -run TestRandomSchedules -seed N -seeds 1.
func TestRandomSchedules(t *testing.T) { playFaults(t, (*World).Inject) }

func TestRandomSchedulesUnderStrain(t *testing.T) { playFaults(t, (*World).Strain) }

func TestRandomSchedulesOfLateCopies(t *testing.T) { playFaults(t, (*World).LateCopy) }

func TestRandomSchedulesWithStandbys(t *testing.T) {
	playSeeds(t, func(seed uint64) *World { return RandomRunWithStandbys(seed, (*World).StrikeStandby) }, "checks of P6")
}

func TestRandomSchedulesAcrossRegions(t *testing.T) {
	playSeeds(t, func(seed uint64) *World { return RandomRunAcrossRegions(seed, (*World).Inject) }, "checks of P6", "changes acknowledged")
}

func TestRandomSchedulesOfMeetings(t *testing.T) { playSeeds(t, RandomMeetings, "meetings") }

// These are the random meetings, with a policy that changes while copies of joins are on their way.
func TestRandomSchedulesOfPolicies(t *testing.T) {
	playSeeds(t, func(seed uint64) *World { return playMeetings(seed, (*venue).lapseAtTheDoor) }, "meetings")
}

// These add tokens that expire within the run, and an app that repeats its calls under a key.
func TestRandomSchedulesOfRepeats(t *testing.T) {
	playSeeds(t, func(seed uint64) *World { return playMeetings(seed, (*venue).lapseOfTheApp) }, "meetings")
}

// These add hidden viewers, joins that are given up, and guests who come back with an expired token.
func TestRandomSchedulesOfOnlookers(t *testing.T) {
	playSeeds(t, func(seed uint64) *World { return playMeetings(seed, (*venue).lapseOfOnlookers) }, "meetings")
}

// These add a store that goes back to an earlier moment, or loses everything, and begins a new era.
func TestRandomSchedulesOfEras(t *testing.T) {
	playSeeds(t, func(seed uint64) *World { return playMeetings(seed, (*venue).lapseOfTheStore) }, "meetings")
}

// These add wall clocks that are seconds apart, and that step.
func TestRandomSchedulesOfWrongClocks(t *testing.T) { playSeeds(t, playWrongClocks, "meetings") }

func playFaults(t *testing.T, inject func(*World)) {
	playSeeds(t, func(seed uint64) *World { return RandomRun(seed, inject) }, "checks of P6", "changes acknowledged")
}

func playSeeds(t *testing.T, play func(seed uint64) *World, reached ...string) {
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
			w.Verdict(t, reached...)
			mu.Lock()
			defer mu.Unlock()
			total["virtual seconds"] += int(w.Now.Seconds())
			for what, count := range w.Seen {
				total[what] += count
			}
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if a, b := RandomRun(seed, (*World).Strain), RandomRun(seed, (*World).Strain); a.digest.Sum64() != b.digest.Sum64() {
				t.Errorf("two runs differ:\n%s\n\n%s", a.Transcript(), b.Transcript())
			}
			if a, b := RandomMeetings(seed), RandomMeetings(seed); a.digest.Sum64() != b.digest.Sum64() {
				t.Errorf("two runs of meetings differ:\n%s\n\n%s", a.Transcript(), b.Transcript())
			}
		})
	}
}
