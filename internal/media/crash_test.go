package media_test

import (
	"testing"
	"time"
)

// These links carry the lowest layer at half its frame rate.
func TestACrashDoesNotPauseATileThatOnlyJustFits(t *testing.T) {
	for _, rate := range []int{210_000, 230_000} {
		c := newCall(1)
		v := c.join(0)
		v.watch(0, c.join(0).publish(true, true), 0)
		v.down.Rate = rate
		c.run(15 * time.Second)
		c.run(3 * time.Second)
		before := v.tiles()[0]
		c.handOff(false)
		c.run(3 * time.Second)
		if after := v.tiles()[0]; before.usable < 20 || after.thawed > time.Second || after.usable < 15 || v.down.Overflowed > 0 {
			t.Errorf("at %d bit/s: %+v, then %+v, and %d datagrams overflowed", rate, before, after, v.down.Overflowed)
		}
	}
}
