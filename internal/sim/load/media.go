package load

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
)

const (
	frameRate   = 30
	videoPeriod = time.Second / frameRate
	audioPeriod = 20 * time.Millisecond
	audioSize   = 80

	keyframeFactor   = 8
	keyframeThrottle = 300 * time.Millisecond
	sizeSpread       = 0.2
)

// frameSizes returns the mean size of a delta frame in each video layer.
func frameSizes(media scenario.Media) (sizes []int) {
	for _, rate := range media.Bitrates() {
		sizes = append(sizes, rate/8/frameRate)
	}
	return sizes
}

// frameSize draws the size of one video frame.
func frameSize(mean int, key bool, random *rand.Rand) int {
	size := float64(mean) * (1 + sizeSpread*(2*random.Float64()-1))
	if key {
		size *= keyframeFactor
	}
	return min(max(int(size), check.MinFrame), check.MaxFrame)
}

// encoder decides, as a browser's does, which layers are encoded and when they
// get a keyframe.
type encoder struct {
	mu      sync.Mutex
	layers  uint32 // Bit n stands for layer n.
	wanted  bool   // The next frame is a keyframe.
	lastKey time.Duration
}

// restart is for a new stream or a crash, when the browser SDK too forces a keyframe.
func (e *encoder) restart() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.wanted = true
}

// request takes a PLI.
func (e *encoder) request(now time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.wanted = e.wanted || now-e.lastKey >= keyframeThrottle
}

// demand sets the layers. One that was off comes back on a keyframe.
func (e *encoder) demand(layers uint32) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.wanted = e.wanted || layers&^e.layers != 0
	e.layers = layers
}

// next says what the frame that is captured now is to be.
func (e *encoder) next(now time.Duration) (layers uint32, key bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if key = e.wanted; key {
		e.wanted, e.lastKey = false, now
	}
	return e.layers, key
}
