package media_test

import (
	"testing"
	"time"
)

// Each jam follows a probe that passed, as a policer's losses do.
func TestATileIsBackSoonAfterEachOfSeveralJams(t *testing.T) {
	const step = 250 * ms
	for _, jammed := range []int{100_000, 220_000} {
		c := newCall(1)
		v := c.join(0)
		v.watch(0, c.join(0).publish(true, false), 2)
		for jam := range 6 {
			c.run(time.Second)
			v.down.Rate = jammed
			c.run(1500 * ms)
			v.down.Rate = 0
			still := step
			for c.run(step); v.tiles()[0].usable == 0 && still < time.Minute; still += step {
				c.run(step)
			}
			if still > 5*time.Second {
				t.Errorf("after jam %d at %d bit/s, the tile stayed still for %v on a free link", jam+1, jammed, still)
			}
		}
	}
}
