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
	request := func(now time.Duration) { e.request(1, now) }
	for _, step := range []struct {
		what   string
		at     time.Duration
		do     func(now time.Duration)
		layers uint32
		key    bool
	}{
		{"the start", 1000 * ms, func(now time.Duration) { e.restart(now, 0) }, 0b111, true},
		{"a request within the throttle", 1299 * ms, request, 0b111, false},
		{"the end of the throttle, since that request was dropped", 1333 * ms, func(time.Duration) {}, 0b111, false},
		{"a request after the throttle", 1366 * ms, request, 0b111, true},
		{"less demand", 1400 * ms, func(time.Duration) { e.demand(0b001) }, 0b001, false},
		{"more demand, even within the throttle", 1433 * ms, func(time.Duration) { e.demand(0b011) }, 0b011, true},
		{"a request soon after that", 1700 * ms, request, 0b011, false},
	} {
		step.do(step.at)
		if _, key, _ := e.next(step.at, hd, math.MaxInt); e.encoded != step.layers || (key == allLayers) != step.key {
			t.Errorf("after %s: layers %03b, keyframe %v", step.what, e.encoded, key)
		}
	}
}

func TestChromiumsEncoderKeysAndThrottlesEachLayerByItself(t *testing.T) {
	e := encoder{demanded: allLayers, perLayer: true}
	want := func(at time.Duration, keys uint32) {
		t.Helper()
		if _, got, _ := e.next(at, hd, math.MaxInt); got != keys {
			t.Errorf("at %v: keyframes on %03b, and not %03b", at, got, keys)
		}
	}
	want(1000*ms, allLayers)
	e.request(1, 1400*ms)
	want(1400*ms, 0b010)
	e.request(0, 1433*ms)
	e.request(1, 1433*ms)
	want(1433*ms, 0b001)
	e.restart(1460*ms, 1490*ms)
	want(1466*ms, 0)
	want(1500*ms, 0b011)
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
		if _, key, _ := e.next(step.at, hd, estimate(uplink, 2_414_000, step.at)-64_000); e.encoded != step.layers || (key == allLayers) != step.key {
			t.Errorf("at %v: layers %03b, keyframe %v", step.at, e.encoded, key)
		}
	}
}

func TestFrameSizes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	mean := frameSizes(scenario.Media{Kind: scenario.HD})[2]
	for key, factor := range map[uint32]float64{0: 1, allLayers: 8} {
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
