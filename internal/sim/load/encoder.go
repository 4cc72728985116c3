package load

import (
	"sync"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	keyframeThrottle = 300 * time.Millisecond
	// forcingKeyframe is how long a browser takes to act on the page's call for a keyframe.
	forcingKeyframe = 30 * time.Millisecond
	// restartingScreen is how long Chromium takes to start a screen's encoder again.
	restartingScreen = 350 * time.Millisecond
	// One in this many paced cameras encodes as Firefox does, and the others as Chromium does for the SDK.
	firefoxEvery = 5

	allLayers = 0b111
)

// encoder decides, as a browser's does, which layers are encoded and when they
// get a keyframe.
type encoder struct {
	// perLayer is Chromium's way: each layer has keyframes of its own, and the smallest layer's
	// frame leaves first. Otherwise a keyframe is made on all of them, and the largest leaves first.
	perLayer bool

	mu sync.Mutex
	// In these, bit n stands for layer n. The next frame is a keyframe on those that are wanted.
	demanded, encoded, wanted uint32
	// A layer has no keyframe before notBefore.
	lastKey, notBefore [3]time.Duration
	vp9                bool
}

// vp9Shares is how much of VP8's bitrate the browser SDK gives VP9, for each layer. A test compares the two.
var vp9Shares = [3]float64{0.85, 0.83, 0.69}

// changeCodec begins every layer again.
func (e *encoder) changeCodec(codec signalpb.Codec) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.vp9, e.encoded = codec == signalpb.Codec_CODEC_VP9, 0
}

// restart is for a new stream or a crash, when the browser SDK too forces a keyframe. The client then asks for one on each layer.
func (e *encoder) restart(now, at time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for layer, last := range e.lastKey {
		if !e.perLayer || now-last < keyframeThrottle {
			e.wanted, e.notBefore[layer] = e.wanted|1<<layer, at
		}
	}
}

// request takes a PLI.
func (e *encoder) request(layer int, now time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if now-e.lastKey[layer] >= keyframeThrottle {
		e.wanted |= 1 << layer
	}
}

// demand sets the layers that anybody watches.
func (e *encoder) demand(layers uint32) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.demanded = layers
	e.encoded &= layers
}

// next says what the frame that is captured now is to be. It returns the share of its bitrate that each layer gets, given
// the layers' bitrates and that of them all, and the layers on which it is a keyframe. A layer that comes back brings one on all.
func (e *encoder) next(now time.Duration, rates []int, available int) (shares [3]float64, keys uint32, vp9 bool) {
	// With less than this share of its bitrate a layer is not sent, unless it is the lowest.
	const leastShare = 0.4
	e.mu.Lock()
	defer e.mu.Unlock()
	var layers uint32
	for layer, rate := range rates {
		most := 1.0
		if e.vp9 {
			most = vp9Shares[layer]
		}
		share := min(float64(available)/float64(rate), most)
		if e.demanded&(1<<layer) == 0 {
			continue
		} else if share < leastShare*most && layers != 0 {
			break
		}
		shares[layer], layers, available = share, layers|1<<layer, available-int(float64(rate)*most)
	}
	for layer, notBefore := range e.notBefore {
		if now >= notBefore {
			keys |= e.wanted & (1 << layer)
		}
	}
	if keys != 0 && !e.perLayer || layers&^e.encoded != 0 {
		keys = allLayers
	}
	for layer := range e.lastKey {
		if keys&(1<<layer) != 0 {
			e.lastKey[layer] = now
		}
	}
	e.encoded, e.wanted = layers, e.wanted&^keys
	return shares, keys, e.vp9
}
