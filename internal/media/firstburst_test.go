package media_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/linktest"
)

// Her link carries all three tiles, so it has no estimate. See journal/bugs/821-new-tiles-hold-up-audio.md.
func TestTilesThatStartFromTheCacheDoNotHoldUpAudio(t *testing.T) {
	c := newCall(1)
	v := c.join(0)
	v.down.Rate = 4 * mbit
	var publishers []*peer
	for range chosen {
		publishers = append(publishers, c.join(0).publish(true, false))
	}
	c.run(380 * ms)
	for slot, layer := range chosen {
		v.watch(slot, publishers[slot], uint32(layer))
	}
	c.run(time.Second)
	if v.audioGap >= 200*ms {
		t.Errorf("her audio stopped for %v", v.audioGap)
	}
}

// Bug 4154. A link with room to spare must not be taken for a full one, and no link may lose a picture to the wait.
func TestANewViewersBurstIsFittedToHerLink(t *testing.T) {
	linktest.EachSeed(t, 10, func(t *testing.T, seed uint64) {
		for _, link := range []struct {
			rate            int
			audio, pictures time.Duration
		}{{4 * mbit, 150 * ms, 1200 * ms}, {10 * mbit, 80 * ms, 350 * ms}, {100 * mbit, 50 * ms, 300 * ms}} {
			c := newCall(seed)
			v := c.join(0)
			v.down.Rate = link.rate
			var publishers []*peer
			for range chosen {
				publishers = append(publishers, c.join(0).publish(true, false))
			}
			c.run(time.Duration(100+c.random.IntN(280)) * ms)
			for slot, layer := range chosen {
				v.watch(slot, publishers[slot], uint32(layer))
			}
			c.run(2 * time.Second)
			layers, _, settled := v.summary()
			if v.audioGap > link.audio || v.down.Overflowed > 0 {
				t.Errorf("at %d bit/s her audio stopped for %v, and %d datagrams overflowed", link.rate, v.audioGap, v.down.Overflowed)
			}
			limited := v.member.Quality().Estimate > 0
			if !slices.Equal(layers, chosen) || settled > link.pictures || limited && link.rate >= 10*mbit {
				t.Errorf("at %d bit/s she has layers %v after %v, and an estimate: %v", link.rate, layers, settled, limited)
			}
		}
	})
}
