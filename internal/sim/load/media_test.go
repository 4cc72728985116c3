package load

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/sim/scenario"
)

const ms = time.Millisecond

var hd = scenario.Media{Kind: scenario.HD}.Bitrates()

func TestEncoderFollowsABrowsersRules(t *testing.T) {
	e := encoder{demanded: 0b111}
	for _, step := range []struct {
		what   string
		at     time.Duration
		do     func(now time.Duration)
		layers uint32
		key    bool
	}{
		{"the start", 1000 * ms, func(time.Duration) { e.restart(0) }, 0b111, true},
		{"a request within the throttle", 1299 * ms, e.request, 0b111, false},
		{"the end of the throttle, since that request was dropped", 1333 * ms, func(time.Duration) {}, 0b111, false},
		{"a request after the throttle", 1366 * ms, e.request, 0b111, true},
		{"less demand", 1400 * ms, func(time.Duration) { e.demand(0b001) }, 0b001, false},
		{"more demand, even within the throttle", 1433 * ms, func(time.Duration) { e.demand(0b011) }, 0b011, true},
		{"a request soon after that", 1700 * ms, e.request, 0b011, false},
	} {
		step.do(step.at)
		if _, key := e.next(step.at, hd, math.MaxInt); e.encoded != step.layers || key != step.key {
			t.Errorf("after %s: layers %03b, keyframe %v", step.what, e.encoded, key)
		}
	}
}

// The rates and the times are those that Chromium showed behind the same link.
func TestAPublisherFollowsItsUplink(t *testing.T) {
	uplink := scenario.Link{Changes: []scenario.RateChange{
		{At: 10 * time.Second, Rate: 1_000_000}, {At: 22 * time.Second, Rate: 400_000}, {At: 34 * time.Second},
	}}
	e := encoder{demanded: 0b111}
	for _, step := range []struct {
		at     time.Duration
		layers uint32
		key    bool
	}{
		{-time.Minute, 0b111, true},
		{10500 * ms, 0b111, false},
		{11500 * ms, 0b011, false},
		{24 * time.Second, 0b001, false},
		{36 * time.Second, 0b001, false},
		{40 * time.Second, 0b011, true},
		{time.Minute, 0b111, true},
	} {
		if _, key := e.next(step.at, hd, estimate(uplink, 2_414_000, step.at)-64_000); e.encoded != step.layers || key != step.key {
			t.Errorf("at %v: layers %03b, keyframe %v", step.at, e.encoded, key)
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
			size := sizeOf(mean, plainScene{}.next(key, random)[2])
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
