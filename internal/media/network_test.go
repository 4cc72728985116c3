package media_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/media/linktest"
)

const seeds = 3

var chosen = []int{2, 1, 1}

// meeting has three people who talk and film, and a fourth who watches one of
// them large and two small.
func meeting(seed uint64, loss float64, temporal bool) (*call, *peer) {
	c := newCall(seed)
	v := c.join(loss)
	for slot, layer := range chosen {
		v.watch(slot, c.join(loss).publish(true, temporal), uint32(layer))
	}
	return c, v
}

// eachSeed runs a test on a meeting with and without temporal layers.
func eachSeed(t *testing.T, loss float64, test func(t *testing.T, c *call, v *peer)) {
	linktest.EachSeed(t, seeds, func(t *testing.T, seed uint64) {
		for _, temporal := range []bool{false, true} {
			t.Run(fmt.Sprint("temporal=", temporal), func(t *testing.T) {
				t.Parallel()
				c, v := meeting(seed, loss, temporal)
				test(t, c, v)
			})
		}
	})
}

// summary returns the viewer's layers, its usable frames, and when its last tile settled.
func (p *peer) summary() (layers []int, usable int, settled time.Duration) {
	for _, t := range p.tiles() {
		layers, usable, settled = append(layers, t.layer), usable+t.usable, max(settled, t.switched, t.thawed)
	}
	return layers, usable, settled
}

func (c *call) keyframesSent() (n int) {
	for _, p := range c.peers {
		n += p.keyframes
	}
	return n
}

func TestTwoPercentLossIsRepaired(t *testing.T) {
	eachSeed(t, 0.02, func(t *testing.T, c *call, v *peer) {
		c.run(2 * time.Second)
		c.run(20 * time.Second)
		layers, usable, _ := v.summary()
		share := float64(usable) / (20 * 30 * 3)
		t.Logf("%.2f%% usable, %d keyframes", 100*share, c.keyframesSent())
		if share < 0.99 || !slices.Equal(layers, chosen) || v.padding > 0 {
			t.Errorf("layers %v, %d bytes of padding", layers, v.padding)
		}
	})
}

func TestDownlinkFallsAndComesBack(t *testing.T) {
	eachSeed(t, 0, func(t *testing.T, c *call, v *peer) {
		v.down.Rate = 5 * mbit
		c.run(time.Second)
		if layers, _, settled := v.summary(); !slices.Equal(layers, chosen) || settled > 400*ms {
			t.Errorf("a new viewer has layers %v after %v", layers, settled)
		}
		c.run(2*time.Second + time.Duration(c.random.IntN(100))*ms)

		v.down.Rate = mbit
		rest := 8*time.Second + time.Duration(c.random.IntN(5000))*ms
		c.run(2 * time.Second)
		layers, _, settled := v.summary()
		t.Logf("fall: layers %v after %v, audio gap %v, %d of 300 audio packets dropped", layers, settled, v.audioGap, v.audioDropped)
		v.check(t, 285)
		if v.audioGap >= 200*ms {
			t.Error("audio broke")
		}
		// From here nothing changes, freezes or is lost. The large tile has at least half its frames, and the others a quarter.
		c.run(rest)
		_, _, settled = v.summary()
		v.check(t, int(150*rest.Seconds())-15)
		slow := func(t tile) bool { return float64(t.usable) < 7*rest.Seconds() }
		if settled > 0 || v.down.Overflowed > 0 || slices.ContainsFunc(v.tiles(), slow) || float64(v.tiles()[0].usable) < 14*rest.Seconds() {
			t.Errorf("in %v: tiles %+v, %d overflowed", rest, v.tiles(), v.down.Overflowed)
		}

		v.down.Rate = 5 * mbit
		c.run(12 * time.Second)
		layers, _, settled = v.summary()
		t.Logf("rise: layers %v after %v, audio gap %v", layers, settled, v.audioGap)
		if !slices.Equal(layers, chosen) || settled > 10*time.Second || v.audioGap >= 200*ms || v.down.Overflowed > 0 {
			t.Errorf("%d datagrams overflowed", v.down.Overflowed)
		}
	})
}

func TestAFallDoesNotFillADeepQueue(t *testing.T) {
	linktest.EachSeed(t, 4*seeds, func(t *testing.T, seed uint64) {
		c := newCall(seed)
		v := c.join(0)
		v.watch(0, c.join(0).publish(true, false), 2)
		v.down.Rate, v.down.Queue = 5*mbit, 2*time.Second
		c.run(2*time.Second + time.Duration(c.random.IntN(100))*ms)
		v.down.Rate = mbit
		c.run(3 * time.Second)
		if layers, _, settled := v.summary(); v.audioQueue > 500*ms || layers[0] != 1 || settled > 2*time.Second {
			t.Errorf("seed %d: audio waited %v, tiles %+v", seed, v.audioQueue, v.tiles())
		}
	})
}

func TestALoneTileComesBack(t *testing.T) {
	// At the lower rate video is paused, and with nobody talking nothing is sent at all.
	for _, low := range []int{mbit, 160_000} {
		c := newCall(1)
		v := c.join(0)
		v.watch(1, c.join(0).publish(false, false), 2)
		c.run(time.Second)
		v.down.Rate = low
		c.run(10 * time.Second)
		v.down.Rate = 5 * mbit
		c.run(12 * time.Second)
		if v.tiles()[0].layer != 2 || v.tiles()[0].usable < 60 || v.tiles()[0].switched+v.tiles()[0].thawed == 0 {
			t.Errorf("from %d bit/s: %+v", low, v.tiles())
		}
	}
}

func TestACrashOnALossyLinkFreezesForUnderASecond(t *testing.T) {
	eachSeed(t, 0.01, func(t *testing.T, c *call, v *peer) {
		c.run(3 * time.Second)
		c.handOff(false)
		c.run(time.Second)
		if slices.ContainsFunc(v.tiles(), func(t tile) bool { return t.usable < 10 }) {
			t.Errorf("tiles %+v", v.tiles())
		}
	})
}

func TestAThinLinkKeepsAudioAndTheLargeTile(t *testing.T) {
	eachSeed(t, 0, func(t *testing.T, c *call, v *peer) {
		v.down.Rate = 480_000
		c.run(6 * time.Second)
		c.run(10 * time.Second)
		tiles := v.tiles()
		t.Logf("tiles %+v, audio gap %v", tiles, v.audioGap)
		if tiles[0].usable < 70 || tiles[0].usable < max(tiles[1].usable, tiles[2].usable) || v.down.Overflowed > 0 || c.keyframesSent() > 1 {
			t.Errorf("%d datagrams overflowed, %d keyframes", v.down.Overflowed, c.keyframesSent())
		}
	})
}

func TestASuccessorKnowsTheLink(t *testing.T) {
	eachSeed(t, 0, func(t *testing.T, c *call, v *peer) {
		v.down.Rate = 1_500_000
		c.run(6 * time.Second)
		c.run(3 * time.Second)
		before, frames, _ := v.summary()

		c.handOff(true)
		c.run(3 * time.Second)
		if _, usable, settled := v.summary(); usable < frames*9/10 || settled > 0 || c.keyframesSent() > 0 || v.down.Overflowed > 0 {
			t.Errorf("drain: tiles %+v, %d keyframes, %d overflowed", v.tiles(), c.keyframesSent(), v.down.Overflowed)
		}

		c.handOff(false)
		c.run(3 * time.Second)
		hurt := func(t tile) bool { return t.switched > 0 || t.thawed > 500*ms || t.usable < 40 }
		if layers, usable, _ := v.summary(); !slices.Equal(layers, before) || usable < frames*5/6 || slices.ContainsFunc(v.tiles(), hurt) || v.down.Overflowed > 0 {
			t.Errorf("crash: tiles %+v, %d overflowed", v.tiles(), v.down.Overflowed)
		}
	})
}

func TestOneHopelessLinkCostsTheOthersLittle(t *testing.T) {
	c, v := meeting(1, 0, false)
	for range 5 {
		bad := c.join(0)
		bad.down.Loss = 0.3
		bad.watch(0, c.peers[1], 2)
	}
	c.run(2 * time.Second)
	c.run(30 * time.Second)
	t.Logf("%d keyframes", c.keyframesSent())
	if _, usable, settled := v.summary(); usable < 30*30*3-3 || settled > 0 || c.keyframesSent() > 15 {
		t.Errorf("tiles %+v", v.tiles())
	}
}

func TestATalkerIsToldOfItsListenersLoss(t *testing.T) {
	c, v := meeting(1, 0, false)
	v.down.Loss = 0.5
	c.run(4 * time.Second)
	if got := c.peers[1].audioLoss; got != 25 {
		t.Errorf("told of %d/256 lost, want the cap", got)
	}
	v.down.Loss = 0
	c.run(11 * time.Second)
	if got := c.peers[1].audioLoss; got != 0 {
		t.Errorf("still told of %d/256 lost", got)
	}
}

func TestSheddingTakesLayersFromTheTopAndGivesThemBack(t *testing.T) {
	c, v := meeting(1, 0, true)
	lowest := []int{0, 0, 0}
	for _, step := range []struct {
		shed, frames int // in two seconds
		layers       []int
	}{
		{1, 180, []int{1, 1, 1}}, {2, 180, lowest}, {3, 90, lowest}, {4, 75, lowest}, {5, 60, lowest}, {6, 15, lowest},
		{forward.MaxShed, 0, lowest}, {0, 180, chosen},
	} {
		c.room.Shed(step.shed, c.now)
		c.run(2 * time.Second)
		c.run(2 * time.Second)
		layers, usable, _ := v.summary()
		if !slices.Equal(layers, step.layers) || max(usable-step.frames, step.frames-usable) > 2 || v.audioGap > 30*ms || usable > 0 && v.tiles()[0].usable == 0 {
			t.Errorf("shedding %d: tiles %+v, audio gap %v", step.shed, v.tiles(), v.audioGap)
		}
	}
}

// Loss starts most tiles on a lower layer, and jitter lets a keyframe's second packet overtake its first.
func TestTilesReturnToTheirLayersAtTheFirstKeyframeAfterACrash(t *testing.T) {
	const calls, mostLate = 30, 4
	late := 0
	for seed := range uint64(calls) {
		c, v := meeting(seed, 0.02, true)
		c.run(time.Second)
		c.checkpoint()
		for _, p := range c.peers {
			p.up.Jitter = 3 * ms
		}
		c.handOff(false)
		c.run(1500 * ms)
		if layers, _, _ := v.summary(); !slices.Equal(layers, chosen) {
			late++
		}
	}
	t.Logf("%d of %d viewers had a tile on another layer", late, calls)
	if late > mostLate {
		t.Errorf("that is more than %d", mostLate)
	}
}
