package media_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/linktest"
)

// Each jam follows a probe that passed, as a policer's losses do.
func TestATileIsBackSoonAfterEachOfSeveralJams(t *testing.T) {
	const step = 250 * ms
	// A jam with a bucket has no queue, and so looks just like a policer.
	for _, jam := range []struct{ rate, bucket int }{{100_000, 0}, {220_000, 0}, {220_000, 4000}} {
		c := newCall(1)
		v := c.join(0)
		v.watch(0, c.join(0).publish(true, false), 2)
		for round := range 6 {
			c.run(time.Second)
			v.down.Rate, v.down.Bucket = jam.rate, jam.bucket
			c.run(1500 * ms)
			v.down.Rate, v.down.Bucket = 0, 0
			still := step
			for c.run(step); v.tiles()[0].usable == 0 && still < time.Minute; still += step {
				c.run(step)
			}
			if still > 5*time.Second {
				t.Errorf("after jam %d of %+v, the tile stayed still for %v on a free link", round+1, jam, still)
			}
		}
	}
}

// Light video has little to give up, so any cut of the estimate pauses tiles.
func TestTilesAreBackWithinASecondOfAJamThatPasses(t *testing.T) {
	jams := map[string]func(link *linktest.Link, passed time.Duration){
		"heavy loss": func(link *linktest.Link, _ time.Duration) { link.Loss = 0.6 },
		"another's queue that fills and spills": func(link *linktest.Link, passed time.Duration) {
			link.Delay = 40*ms + min(passed*6/10, 150*ms)
			if passed > 200*ms {
				link.Loss = 0.4
			}
		},
	}
	for name, jam := range jams {
		t.Run(name, func(t *testing.T) {
			linktest.EachSeed(t, seeds, func(t *testing.T, seed uint64) {
				c := newCall(seed)
				v := c.join(0)
				v.down.InOrder = true
				for slot, layer := range chosen {
					p := c.join(0)
					p.rates = cameras[0]
					v.watch(slot, p.publish(slot == 0 && seed%2 == 0, false), uint32(layer))
				}
				for round := range 5 {
					c.run(3 * time.Second)
					for passed, length := 0*ms, time.Duration(200+c.random.IntN(1300))*ms; passed < length; passed += 10 * ms {
						jam(&v.down, passed)
						c.run(10 * ms)
					}
					v.down.Loss, v.down.Delay = 0, 40*ms
					c.run(time.Second)
					c.run(200 * ms)
					if slices.ContainsFunc(v.tiles(), func(t tile) bool { return t.usable == 0 }) {
						t.Errorf("a second after jam %d the tiles are %+v, and %v are paused", round+1, v.tiles(), v.member.Paused())
					}
				}
			})
		})
	}
}

// Each probe costs her a little sound, which limits how often one may look for the end of a jam.
func TestAViewerBehindANarrowPolicerKeepsHerSound(t *testing.T) {
	c := newCall(1)
	v := c.join(0)
	v.down.Rate, v.down.Bucket = 220_000, 4000
	v.watch(0, c.join(0).publish(true, false), 2)
	c.run(30 * time.Second)
	c.run(time.Minute)
	v.check(t, 2985)
}

// Wi-Fi loses everything for some tens of milliseconds, and now and then several times in a row.
func TestOutagesInQuickSuccessionAreNotTakenForANarrowLink(t *testing.T) {
	eachSeed(t, 0, func(t *testing.T, c *call, v *peer) {
		v.down.InOrder = true
		for range 10 {
			for range 3 {
				v.down.Loss = 1
				c.run(time.Duration(20+c.random.IntN(60)) * ms)
				v.down.Loss = 0
				c.run(time.Duration(20+c.random.IntN(100)) * ms)
			}
			c.run(2 * time.Second)
			if estimate := v.member.Quality().Estimate; estimate != 0 {
				t.Fatalf("the link is taken to carry %d bit/s", estimate)
			}
		}
	})
}
