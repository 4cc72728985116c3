package summary

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/version"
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
	meter, lastWrite := NewMeter(nil, 0), 0
	for second := 1; second <= seconds; second++ {
		now, bytes := time.Duration(second)*time.Second, next()
		truth += bytes
		if crashes[second] {
			logged = AfterCrash(logged, now.Milliseconds())
			meter = NewMeter(logged.GetUsage(), now)
			continue
		}
		meter.Count(Bytes{Downlink: bytes}, now)
		if second-lastWrite >= 2 && meter.ForecastIsWrong(logged.GetUsage()) {
			logged, lastWrite, writes = Replay(logged, &logpb.Tally{Usage: meter.Total()}, version.Current), second, writes+1
		}
	}
	return truth, meter.Total().Downlink, writes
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

func TestARateDoesNotDependOnHowOftenBytesAreCounted(t *testing.T) {
	for _, every := range []time.Duration{25 * time.Millisecond, 250 * time.Millisecond, time.Second} {
		meter := NewMeter(nil, 0)
		for now := every; now <= 2*time.Second; now += every {
			meter.Count(Bytes{Uplink: uint64(80 * every.Milliseconds())}, now)
		}
		if rate := meter.Total().UplinkRate; rate != 80_000 {
			t.Errorf("80,000 bytes a second, counted every %v, have a rate of %d", every, rate)
		}
	}
}

func TestTotalsAndIncrementsLeaveTheSameLog(t *testing.T) {
	const totals, increments = version.RunningTotals, version.RunningTotals - 1
	var byTotals, byIncrements *logpb.Tally
	meter := NewMeter(nil, time.Second)
	for now := 2 * time.Second; now <= 6*time.Second; now += time.Second {
		meter.Count(Bytes{Uplink: 3000, Downlink: 50_000}, now)
		total := &logpb.Tally{Usage: meter.ToLog(byTotals.GetUsage(), totals)}
		byTotals = Replay(Replay(byTotals, total, totals), total, totals) // A repeat does no harm.
		byIncrements = Replay(byIncrements, &logpb.Tally{Usage: meter.ToLog(byIncrements.GetUsage(), increments)}, increments)
	}
	if !proto.Equal(byTotals, byIncrements) || !proto.Equal(byTotals.Usage, meter.Total()) {
		t.Errorf("totals come to {%v}, and increments to {%v}", byTotals, byIncrements)
	}
}
