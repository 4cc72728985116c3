package media_test

import (
	"testing"
	"time"
)

// rescue cuts the ways from the worker, and perhaps those to it, until the room has been drained.
func (c *call) rescue(outage time.Duration, uplinkLoss float64) {
	c.run(3 * time.Second)
	for _, p := range c.peers {
		p.down.Loss, p.up.Loss = 1, uplinkLoss
	}
	c.run(outage)
	c.handOff(true)
	for _, p := range c.peers {
		p.down.Loss, p.up.Loss = 0, 0
	}
}

func TestAfterAWorkerLostItsClientsVideoGoesOnFromAKeyframe(t *testing.T) {
	eachSeed(t, 0, func(t *testing.T, c *call, v *peer) {
		c.rescue(600*ms, 1)
		c.run(2 * time.Second)
		if _, usable, settled := v.summary(); settled > 300*ms || usable < 3*50 {
			t.Errorf("the last tile was back after %v, and %d frames of 180 were usable", settled, usable)
		}
		for _, p := range c.peers {
			if repaired := p.member.Quality().Repaired; repaired > 10 {
				t.Errorf("%d old packets were sent again, which a keyframe has to wait behind", repaired)
			}
		}
	})
}

func TestAViewerWhoLacksWhatADrainLeftBehindGetsAKeyframeAtOnce(t *testing.T) {
	eachSeed(t, 0, func(t *testing.T, c *call, v *peer) {
		for _, outage := range []time.Duration{320 * ms, 400 * ms, 600 * ms} {
			c.rescue(outage, 0)
			c.run(2 * time.Second)
			if _, usable, settled := v.summary(); settled > 400*ms || usable < 3*47 {
				t.Errorf("after an outage of %v the last tile took %v, and %d frames of 180 were usable", outage, settled, usable)
			}
		}
	})
}

// Each dropped frame ends a segment, and a drain hands over only the newest segments.
func TestAViewerAtALowFrameRateWhoLacksWhatADrainLeftBehindGetsAKeyframe(t *testing.T) {
	c := newCall(1)
	v, camera := c.join(0), c.join(0)
	camera.rates = []uint32{mbit}
	v.watch(0, camera.publish(false, true), 0)
	v.down.Rate = 700_000
	c.run(10 * time.Second)
	c.run(time.Second)
	if _, usable, _ := v.summary(); usable == 0 || usable > 15 {
		t.Fatalf("she gets %d frames a second", usable)
	}
	c.rescue(400*ms, 0)
	c.run(300 * ms)
	if camera.keyframes != 1 {
		t.Errorf("%d keyframes were made", camera.keyframes)
	}
}
