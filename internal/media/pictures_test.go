package media_test

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
)

// Each crash here skips about 7,200 ids, so the third would take a silent slot past half of 15 bits.
func TestASilentSlotRotatesBeforeItsPictureIDSeemsToGoBack(t *testing.T) {
	for _, silent := range []bool{true, false} {
		c := newCall(1)
		v, publisher := c.join(0), c.join(0).publish(false, false)
		v.watch(0, publisher, 0)
		c.run(2 * time.Second)
		publisher.scripted = silent
		crashes, rotated := 0, false
		for ; crashes < 3 && !rotated; crashes++ {
			c.run(25 * time.Second)
			c.handOff(true)
			c.run(25 * time.Second)
			c.handOff(false)
			ssrcs, _ := v.member.SSRCs()
			rotated = ssrcs[index.FirstVideo-index.FirstAudio] != index.InitialSSRC(index.FirstVideo)
		}
		if rotated != silent || crashes < 3 {
			t.Errorf("silent: %v; rolled: %v, after %d crashes", silent, rotated, crashes)
		}
	}
}
