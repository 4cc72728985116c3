package judge

import (
	"testing"
	"time"
)

func TestAPositionMayBeAsOldAsTheSilenceThatItWasSeenAfter(t *testing.T) {
	const s = time.Second
	// There is news every second, except from 13 s to 20 s.
	r := &room{seen: []moment{0, 10 * s, 11 * s, 12 * s, 13 * s, 20 * s, 21 * s, 22 * s, 23 * s}}
	for _, c := range []struct {
		position uint64
		keptTo   moment
	}{{4, 61 * s}, {5, 63 * s}, {6, 63 * s}, {7, 70 * s}, {8, 71 * s}} {
		if !r.owesHistory(c.position, c.keptTo-1) || r.owesHistory(c.position, c.keptTo) {
			t.Errorf("want %+v", c)
		}
	}
}
