package media_test

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
)

// Her link carries all three tiles, so it has no estimate. See journal/bugs/821-new-tiles-hold-up-audio.md.
func TestTilesThatStartFromTheCacheDoNotHoldUpAudio(t *testing.T) {
	knownbug.Expect(t, "her audio stopped for")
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
