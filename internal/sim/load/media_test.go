package load

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/sim/scenario"
)

const ms = time.Millisecond

func TestEncoderFollowsABrowsersRules(t *testing.T) {
	e := encoder{layers: 0b111}
	for _, step := range []struct {
		what   string
		at     time.Duration
		do     func(now time.Duration)
		layers uint32
		key    bool
	}{
		{"the start", 1000 * ms, func(time.Duration) { e.restart() }, 0b111, true},
		{"a request within the throttle", 1299 * ms, e.request, 0b111, false},
		{"the end of the throttle, since that request was dropped", 1333 * ms, func(time.Duration) {}, 0b111, false},
		{"a request after the throttle", 1366 * ms, e.request, 0b111, true},
		{"less demand", 1400 * ms, func(time.Duration) { e.demand(0b001) }, 0b001, false},
		{"more demand, even within the throttle", 1433 * ms, func(time.Duration) { e.demand(0b011) }, 0b011, true},
		{"a request soon after that", 1700 * ms, e.request, 0b011, false},
	} {
		step.do(step.at)
		if layers, key := e.next(step.at); layers != step.layers || key != step.key {
			t.Errorf("after %s: layers %03b, keyframe %v", step.what, layers, key)
		}
	}
}

func TestFrameSizes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	mean := frameSizes(scenario.Media{Kind: scenario.HD})[2]
	for key, factor := range map[bool]float64{false: 1, true: 8} {
		const frames = 30_000
		total, least, most := 0, math.MaxInt, 0
		for range frames {
			size := frameSize(mean, key, random)
			total, least, most = total+size, min(least, size), max(most, size)
		}
		kbit := func(bytes float64) float64 { return bytes * 8 * 30 / 1000 / factor }
		for want, got := range map[float64]float64{1700: float64(total) / frames, 1360: float64(least), 2040: float64(most)} {
			if math.Abs(kbit(got)-want) > 10 {
				t.Errorf("keyframe %v: %.0f kbit/s, want %.0f", key, kbit(got), want)
			}
		}
	}
}
