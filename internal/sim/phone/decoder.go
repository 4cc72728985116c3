package phone

import (
	"maps"
	"time"
)

// frameTimeout is how long libwebrtc's decoder goes without a frame before it asks for a keyframe.
const frameTimeout = 3 * time.Second

// decoder follows how far a video stream is whole since its last keyframe.
type decoder struct {
	// next is the index that it needs, and ahead has the later ones that have come.
	next  uint64
	ahead map[uint64]bool
	// fed is when it last got further.
	fed time.Duration
}

func (d *decoder) take(index uint64, beginsKeyframe bool, now time.Duration) {
	if beginsKeyframe && index > d.next {
		d.next = index
		maps.DeleteFunc(d.ahead, func(other uint64, _ bool) bool { return other <= index })
	}
	if index > d.next {
		if d.ahead == nil {
			d.ahead = map[uint64]bool{}
		}
		d.ahead[index] = true
	} else if index == d.next {
		for d.next, d.fed = index+1, now; d.ahead[d.next]; d.next++ {
			delete(d.ahead, d.next)
		}
	}
}

// starved reports that packets come, and that none has been of use for frameTimeout.
func (d *decoder) starved(now time.Duration) bool {
	return len(d.ahead) > 0 && now-d.fed >= frameTimeout
}
