package summary

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

// streams give the bytes of each next second.
var streams = map[string]func(*rand.Rand) func() uint64{
	"a steady camera": func(r *rand.Rand) func() uint64 {
		return func() uint64 { return uint64(150_000 * (0.9 + 0.2*r.Float64())) }
	},
	"a viewer who changes layers every few seconds": func(r *rand.Rand) func() uint64 {
		tiles := []float64{20_000, 60_000, 190_000}
		shown := []float64{190_000, 20_000, 20_000}
		return func() uint64 {
			if r.IntN(3) == 0 {
				shown[r.IntN(3)] = tiles[r.IntN(3)]
			}
			return uint64(shown[0] + shown[1] + shown[2])
		}
	},
	"somebody who talks now and then": func(r *rand.Rand) func() uint64 {
		talking := true
		return func() uint64 {
			talking = talking != (r.IntN(20) == 0)
			return map[bool]uint64{true: 6000, false: 100}[talking]
		}
	},
}

// playSession has owners count a stream as they do, and crash at some seconds. It returns the true bytes, the counted ones, and the number of writes.
func playSession(next func() uint64, seconds int, crashes map[int]bool) (truth, counted uint64, writes int) {
	var logged *logpb.Tally
	unlogged, lastWrite := new(logpb.Tally), 0
	for second := 1; second <= seconds; second++ {
		now, bytes := time.Duration(second)*time.Second, next()
		truth += bytes
		if crashes[second] {
			logged, unlogged = AfterCrash(logged, now.Milliseconds()), new(logpb.Tally)
			continue
		}
		CountBytes(logged, unlogged, Bytes{Downlink: bytes}, Span{now - time.Second, now})
		if second-lastWrite >= 2 && ForecastIsWrong(logged.GetUsage(), unlogged.Usage) {
			logged, unlogged, lastWrite, writes = Sum(logged, unlogged), new(logpb.Tally), second, writes+1
		}
	}
	return truth, Sum(logged, unlogged).Usage.Downlink, writes
}

func TestASessionOfTenMinutesIsCountedWithinOnePercentThroughCrashes(t *testing.T) {
	const seconds, sessions = 600, 1000
	for name, stream := range streams {
		worst, allWrites := 0.0, 0
		for seed := range uint64(sessions) {
			r := rand.New(rand.NewPCG(seed, 1))
			truth, counted, writes := playSession(stream(r), seconds, map[int]bool{1 + r.IntN(seconds): true, 1 + r.IntN(seconds): true})
			miss := math.Abs(float64(counted) - float64(truth))
			if miss > 0.01*float64(truth) && miss > 30_000 {
				t.Fatalf("%s, seed %d: %d bytes are counted as %d", name, seed, truth, counted)
			}
			worst, allWrites = max(worst, miss/float64(truth)), allWrites+writes
		}
		t.Logf("%s: the worst stay is %.2f%% out, and a stay takes %d writes", name, 100*worst, allWrites/sessions)
	}
}

func TestNoTimeIsEstimatedTwiceOrWithoutAnOwner(t *testing.T) {
	logged := &logpb.Tally{Usage: &logpb.Usage{Downlink: 500, DownlinkRate: 100, ToMs: 5000}}
	if got := AfterCrash(AfterCrash(logged, 8000), 3600e3).Usage; got.Downlink != 800 || got.Estimated != 300 {
		t.Errorf("after two crashes it has {%v}", got)
	}
	if got := AfterCrash(AfterCrash(logged, 0), 3600e3).Usage; got.Downlink != 500 {
		t.Errorf("after a crash at an unknown time it has {%v}", got)
	}
}

func TestReportsAloneAreNeverLogged(t *testing.T) {
	if _, _, writes := playSession(func() uint64 { return 200 }, 3600, nil); writes > 0 {
		t.Errorf("an hour without media takes %d writes", writes)
	}
}
