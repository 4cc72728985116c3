package media_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/linktest"
)

func TestSufferingIsSeenSoon(t *testing.T) {
	for name, c := range map[string]struct {
		rate int
		loss float64
		want bool
	}{"a clean link": {}, "2% loss": {loss: 0.02}, "20% loss": {loss: 0.2, want: true}, "80% of the rate": {rate: 2_200_000, want: true}} {
		t.Run(name, func(t *testing.T) {
			linktest.EachSeed(t, seeds, func(t *testing.T, seed uint64) {
				call, v := meeting(seed, 0, false)
				call.run(2 * time.Second)
				v.down.Rate, v.down.Loss = c.rate, c.loss
				call.run(800 * ms)
				// One sample can mislead, which does no harm among a worker's many people.
				suffered := 0
				for range 10 {
					call.run(100 * ms)
					people, measured := call.room.Suffering(call.now)
					suffered += people
					if measured != len(call.peers) {
						t.Fatalf("%d people are measured", measured)
					}
				}
				if suffered > 5 != c.want {
					t.Errorf("the viewer suffered at %d looks of 10", suffered)
				}
			})
		})
	}
}

func TestLossOnTheWayToTheWorkerIsSeenInSendersAndInViewers(t *testing.T) {
	for loss, want := range map[float64]bool{0.02: false, 0.2: true} {
		linktest.EachSeed(t, seeds, func(t *testing.T, seed uint64) {
			call, _ := meeting(seed, 0, false)
			call.run(2 * time.Second)
			for _, p := range call.peers {
				p.up.Loss = loss
			}
			call.run(8 * time.Second)
			suffered, looked := 0, 0
			for range 50 {
				call.run(200 * ms)
				people, measured := call.room.Suffering(call.now)
				suffered, looked = suffered+people, looked+measured
			}
			if share := float64(suffered) / float64(looked); want && share < 0.7 || !want && share > 0.1 {
				t.Errorf("with a loss of %v, people suffered at %d looks of %d", loss, suffered, looked)
			}
		})
	}
}

func TestVideoIsWholeAtOnceAfterLeavingAnImpairedWorker(t *testing.T) {
	eachSeed(t, 0, func(t *testing.T, c *call, v *peer) {
		for _, drain := range []bool{true, false} {
			c.run(2 * time.Second)
			v.down.Rate = 400_000
			c.run(2 * time.Second)
			c.room.SetImpaired(true)
			if !drain {
				c.checkpoint()
			}
			v.down.Rate = 0
			c.handOff(drain)
			c.run(1500 * ms)
			if layers, _, _ := v.summary(); !slices.Equal(layers, chosen) || v.member.Paused() != nil {
				t.Errorf("drain %v: tiles %+v", drain, v.tiles())
			}
		}
	})
}
