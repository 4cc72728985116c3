package load

import (
	"sync"
	"time"
)

const (
	keyframeThrottle = 300 * time.Millisecond
	// forcingKeyframe is how long a browser takes to act on the page's call for a keyframe.
	forcingKeyframe = 30 * time.Millisecond
)

// encoder decides, as a browser's does, which layers are encoded and when they
// get a keyframe.
type encoder struct {
	mu sync.Mutex
	// In these, bit n stands for layer n.
	demanded, encoded uint32
	wanted            bool // The next frame is a keyframe.
	// There is no keyframe before notBefore.
	lastKey, notBefore time.Duration
}

// restart is for a new stream or a crash, when the browser SDK too forces a keyframe.
func (e *encoder) restart(at time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.wanted, e.notBefore = true, at
}

// request takes a PLI.
func (e *encoder) request(now time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.wanted = e.wanted || now-e.lastKey >= keyframeThrottle
}

// demand sets the layers that anybody watches.
func (e *encoder) demand(layers uint32) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.demanded = layers
	e.encoded &= layers
}

// next says what the frame that is captured now is to be. It returns the share of its bitrate that each layer
// gets, given the layers' bitrates and that of them all. A layer that was off comes back on a keyframe.
func (e *encoder) next(now time.Duration, rates []int, available int) (shares [3]float64, key bool) {
	// With less than this share of its bitrate a layer is not sent, unless it is the lowest.
	const leastShare = 0.4
	e.mu.Lock()
	defer e.mu.Unlock()
	var layers uint32
	for layer, rate := range rates {
		share := min(float64(available)/float64(rate), 1)
		if e.demanded&(1<<layer) == 0 {
			continue
		} else if share < leastShare && layers != 0 {
			break
		}
		shares[layer], layers, available = share, layers|1<<layer, available-rate
	}
	if key = e.wanted && now >= e.notBefore || layers&^e.encoded != 0; key {
		e.wanted, e.lastKey = false, now
	}
	e.encoded = layers
	return shares, key
}
