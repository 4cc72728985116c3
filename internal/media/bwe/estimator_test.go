package bwe

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/linktest"
)

const seeds = 20

var chosen = [3]int{2, 1, 1}

// spread gives the least, the median and the most.
func spread[T int | time.Duration](values []T) string {
	slices.Sort(values)
	return fmt.Sprintf("%v / %v / %v", values[0], values[len(values)/2], values[len(values)-1])
}

func TestDownlinkFallsAndComesBack(t *testing.T) {
	t.Parallel()
	for _, loss := range []float64{0, 0.02} {
		var gaps, settled, back []time.Duration
		for seed := range linktest.Seeds(seeds) {
			c := newCall(seed)
			c.Loss = loss
			c.run(5*time.Second + time.Duration(seed)*7*ms)
			c.Rate = mbit
			fall := c.run(15*time.Second + time.Duration(seed)*250*ms)
			low := c.steps()
			c.Rate = 5 * mbit
			rise := c.run(20 * time.Second)
			if fall.audioGap > 100*ms || fall.lastChange > 2*time.Second || slices.Contains(low[:], Paused) {
				t.Errorf("loss %v, seed %d: fell to steps %v with %+v", loss, seed, low, fall)
			}
			if c.steps() != chosen || rise.lastChange > 10*time.Second || rise.overflowed > 0 {
				t.Errorf("loss %v, seed %d: rose to steps %v with %+v", loss, seed, c.steps(), rise)
			}
			gaps, settled, back = append(gaps, fall.audioGap), append(settled, fall.lastChange), append(back, rise.lastChange)
		}
		t.Logf("loss %v: audio gap %s, settled %s, back %s", loss, spread(gaps), spread(settled), spread(back))
	}
}

func TestAFastEnoughLinkKeepsItsLayers(t *testing.T) {
	t.Parallel()
	for name, eachSecond := range map[string]func(c *call, second int){
		"clean":            func(*call, int) {},
		"2% loss":          func(c *call, _ int) { c.Loss = 0.02 },
		"5% loss":          func(c *call, _ int) { c.Loss = 0.05 },
		"30 ms of jitter":  func(c *call, _ int) { c.Jitter = 30 * ms },
		"bunching":         func(c *call, _ int) { c.Jitter, c.InOrder = 30*ms, true },
		"300 ms stalls":    func(c *call, _ int) { c.Stalled = c.now + 300*ms },
		"a longer route":   func(c *call, second int) { c.Delay = time.Duration(40+150*min(second/5, 1)) * ms },
		"a drifting clock": func(c *call, _ int) { c.Delay += ms / 2 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range linktest.Seeds(seeds) {
				c := newCall(seed)
				c.keyframes = true
				for second := range 30 {
					eachSecond(c, second)
					if got := c.run(time.Second); c.steps() != chosen || got.changes > 0 {
						t.Fatalf("seed %d, second %d: steps %v, estimate %d", seed, second, c.steps(), c.Estimate())
					}
				}
			}
		})
	}
}

func TestFindsTheCapacity(t *testing.T) {
	t.Parallel()
	for _, queue := range []time.Duration{50 * ms, 200 * ms, 2 * time.Second} {
		for _, rate := range []int{400_000, mbit, 2 * mbit, 2_750_000} {
			for seed := range linktest.Seeds(5) {
				c := newCall(seed)
				c.Rate, c.Queue = rate, queue
				c.run(10 * time.Second)
				steady := c.run(20 * time.Second)
				if c.Estimate() < rate*3/4 || c.Estimate() > rate*21/20 || steady.changes > 2 || steady.audioQueue > 120*ms {
					t.Errorf("%d bit/s, %v queue, seed %d: estimate %d, then %+v", rate, queue, seed, c.Estimate(), steady)
				}
			}
		}
	}
}

// A queue that fills in one step and stays level looks like a longer route, until it spills.
func TestABarelyFullLinkIsNoticedAtItsFirstLosses(t *testing.T) {
	t.Parallel()
	for seed := range linktest.Seeds(seeds) {
		c := newCall(seed)
		c.run(3 * time.Second)
		c.Rate, c.Drained = 2_950_000, c.now+160*ms
		c.run(1500 * ms)
		c.Rate = 2_880_000
		if got := c.run(10 * time.Second); c.Estimate() == 0 || got.overflowed > 25 {
			t.Errorf("seed %d: estimate %d after %+v", seed, c.Estimate(), got)
		}
	}
}

func TestPacingKeepsKeyframesOutOfAudiosWay(t *testing.T) {
	t.Parallel()
	for _, queue := range []time.Duration{100 * ms, 200 * ms} {
		var overflowed, audioLost [2]int
		var audioQueue [2][]time.Duration
		for i, unpaced := range []bool{false, true} {
			for seed := range linktest.Seeds(seeds) {
				c := newCall(seed)
				c.Rate, c.Queue, c.unpaced, c.keyframes = 1_200_000, queue, unpaced, true
				c.run(5 * time.Second)
				got := c.run(30 * time.Second)
				overflowed[i], audioLost[i] = overflowed[i]+got.overflowed, audioLost[i]+got.audioLost
				audioQueue[i] = append(audioQueue[i], got.audioQueue.Round(ms))
			}
		}
		t.Logf("%v queue, paced and not: overflowed %v, audio lost %v, audio queued %s and %s",
			queue, overflowed, audioLost, spread(audioQueue[0]), spread(audioQueue[1]))
		if 4*overflowed[0] >= overflowed[1] {
			t.Errorf("%v queue: pacing does not prevent overflow", queue)
		}
	}
}

func TestASuccessorKeepsWithinTheEstimateAndThenProbes(t *testing.T) {
	c := newCall(1)
	c.Rate = mbit
	c.Start(mbit)
	// The client still reports on its predecessor's packets, and on the jump as loss.
	for _, sequence := range []uint16{64000, 64990, 100, 900} {
		c.arrivals.Record(sequence, 0)
	}
	for p := range feedback.Packets(c.arrivals.AppendFeedback(nil, 1, 2)) {
		c.Feedback(p, c.now)
	}
	c.arrivals = feedback.Arrivals{}
	if got := c.run(5 * time.Second); got.overflowed > 0 || c.Estimate() < mbit*9/10 {
		t.Errorf("estimate %d after %+v", c.Estimate(), got)
	}
	c.Rate = 5 * mbit
	c.run(10 * time.Second)
	if c.steps() != chosen {
		t.Errorf("steps %v with estimate %d", c.steps(), c.Estimate())
	}
	if got := c.run(10 * time.Second); got.padding > 0 {
		t.Errorf("%d bytes of padding with nothing more to gain", got.padding)
	}
}

func TestAllocate(t *testing.T) {
	for _, c := range []struct {
		budget     int
		sizes      [3]int
		from, want [3]int
	}{
		{6 * mbit, [3]int{1, 2, 1}, [3]int{0, 0, 0}, [3]int{2, 2, 2}},
		{2_200_000, [3]int{1, 2, 1}, [3]int{2, 2, 2}, [3]int{0, 2, 0}},
		{2_200_000, [3]int{1, 2, 1}, [3]int{1, 1, 1}, [3]int{1, 1, 1}}, // rising costs a tenth more
		{2_200_000, [3]int{1, 1, 1}, [3]int{2, 2, 2}, [3]int{1, 1, 1}},
		{1_000_000, [3]int{1, 1, 1}, [3]int{0, 0, 1}, [3]int{0, 0, 1}},
		{920_000, [3]int{1, 2, 1}, [3]int{1, 0, 0}, [3]int{0, 0, 0}},
		{300_000, [3]int{1, 2, 1}, [3]int{2, 2, 2}, [3]int{Paused, 0, Paused}},
		{200_000, [3]int{1, 2, 1}, [3]int{2, 2, 2}, [3]int{Paused, Paused, Paused}},
	} {
		var got call
		for i := range 3 {
			got.tiles = append(got.tiles, Tile{Steps: layers, Size: c.sizes[i], Step: c.from[i]})
		}
		Allocate(c.budget, 100_000, got.tiles)
		if got.steps() != c.want {
			t.Errorf("%+v: got %v", c, got.steps())
		}
	}
}

func FuzzFeedback(f *testing.F) {
	var arrivals feedback.Arrivals
	for i := range 100 {
		arrivals.Record(uint16(3*i), time.Duration(i)*40*ms)
	}
	f.Add(arrivals.AppendFeedback(nil, 1, 2))
	f.Fuzz(func(t *testing.T, data []byte) {
		var e Estimator
		e.Start(mbit)
		e.Want(maxEstimate, start)
		for i := range 300 {
			e.Sent(uint16(i), 1000, false, start+time.Duration(i)*5*ms)
		}
		for p := range feedback.Packets(data) {
			e.Feedback(p, start+2*time.Second)
		}
		if e.Estimate() < minEstimate || e.Estimate() > maxEstimate {
			t.Errorf("estimate %d", e.Estimate())
		}
	})
}

// BenchmarkPacket is the cost of a packet, sent and then reported, among 2,000 subscribers. It
// includes the receiver's work of recording the arrival and writing the report.
func BenchmarkPacket(b *testing.B) {
	estimators, arrivals := make([]Estimator, 2000), make([]feedback.Arrivals, 2000)
	buf := make([]byte, 0, 1024)
	b.ReportAllocs()
	for n := 0; b.Loop(); n++ {
		i, sequence := n%len(estimators), n/len(estimators)
		now := start + time.Duration(sequence)*4*ms
		estimators[i].Sent(uint16(sequence), 1000, false, now)
		arrivals[i].Record(uint16(sequence), now)
		if sequence%25 == 24 {
			for p := range feedback.Packets(arrivals[i].AppendFeedback(buf, 1, 2)) {
				estimators[i].Feedback(p, now)
			}
		}
	}
}

// A machine that is short of CPU, at either end, makes delay grow for a moment and loses nothing.
func TestPassingDelayPausesNoTile(t *testing.T) {
	t.Parallel()
	for seed := range linktest.Seeds(seeds) {
		c := newCall(seed)
		c.tiles[0].Steps, c.tiles[0].Step = layers[:1], 0
		c.tiles[1], c.tiles[2] = Tile{Step: Paused}, Tile{Step: Paused}
		changes := 0
		for range 4 {
			c.Delay = 40 * ms
			changes += c.run(4 * time.Second).changes
			for range 6 {
				c.Delay += time.Duration(20+c.Random.IntN(50)) * ms
				changes += c.run(70 * ms).changes
			}
		}
		if changes > 0 {
			t.Errorf("seed %d: %d changes, estimate %d", seed, changes, c.Estimate())
		}
	}
}

func TestFramesAreSpreadOutForAPolicerWithASmallBucket(t *testing.T) {
	t.Parallel()
	for _, bucket := range []int{6000, 7000} {
		for seed := range linktest.Seeds(5) {
			c := newCall(seed)
			c.Rate, c.Bucket, c.InOrder = 10*mbit, bucket, true
			c.run(15 * time.Second)
			// That is about 6,000 packets.
			if got := c.run(14 * time.Second); got.overflowed > 15 || c.steps() != chosen {
				t.Errorf("a bucket of %d bytes, seed %d: steps %v after %+v", bucket, seed, c.steps(), got)
			}
		}
	}
}

func TestRandomLossLimitsNoBurst(t *testing.T) {
	t.Parallel()
	for seed := range linktest.Seeds(seeds) {
		c := newCall(seed)
		c.Rate, c.Loss, c.InOrder = 0, 0.05, seed%2 == 0
		c.run(25 * time.Second)
		if c.bursts.limit > 0 {
			t.Errorf("seed %d: bursts are limited to %d bytes", seed, c.bursts.limit)
		}
	}
}
