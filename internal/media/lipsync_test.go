package media_test

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/linktest"
)

// The picture leaves the talker 120 ms behind the sound, so only sender reports can align them.
func TestSenderReportsKeepLipsInSync(t *testing.T) {
	linktest.EachSeed(t, seeds, func(t *testing.T, seed uint64) {
		c := newCall(seed)
		v, talker := c.join(0.01), c.join(0.01).publish(true, false)
		talker.encoding = 120 * ms
		v.watch(0, talker, 2)
		sub := v.logged.Subscriptions[0]
		for _, step := range []struct {
			name string
			do   func()
			// A successor to a crash has to hear the talker's next report, and then send its own.
			after time.Duration
		}{
			{"the start", func() {}, 3*time.Second + time.Duration(seed)*300*ms},
			{"a switch", func() { sub.Layer = 0; v.member.Subscribe(sub) }, 0},
			{"a drain", func() { c.handOff(true) }, 0},
			{"a crash", func() { c.handOff(false) }, 2 * time.Second},
			{"another switch", func() { sub.Layer = 1; v.member.Subscribe(sub) }, 0},
		} {
			step.do()
			c.run(step.after)
			var astray time.Duration
			for range 300 {
				c.run(10 * ms)
				if apart := v.slots[index.FirstVideo].misplaced - v.slots[index.FirstAudio].misplaced; apart.Abs() > 20*ms {
					astray += 10 * ms
				}
			}
			// Timestamps never go back, so a slot that was ahead takes a few frames to lose its lead.
			if astray > talker.encoding+30*ms {
				t.Errorf("seed %d, after %s: lips were out of step for %v", seed, step.name, astray)
			}
			if v.tiles()[0].layer != int(sub.Layer) {
				t.Errorf("seed %d, after %s: %+v", seed, step.name, v.tiles())
			}
		}
	})
}
