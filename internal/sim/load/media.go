package load

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
)

const (
	frameRate   = 30
	videoPeriod = time.Second / frameRate
	audioPeriod = 20 * time.Millisecond
	audioSize   = 80
)

// frameSizes returns the mean size of a frame in each of a camera's layers.
func frameSizes(media scenario.Media) (sizes []int) {
	for _, rate := range media.Bitrates() {
		sizes = append(sizes, rate/8/frameRate)
	}
	return sizes
}

// A scene decides the sizes of a video track's frames.
type scene interface {
	// next draws one frame. It returns each layer's size as a multiple of that layer's mean, smallest layer first.
	// A track with fewer layers takes the last ones. Bit n of keys says that the frame is a keyframe on layer n.
	next(keys uint32, random *rand.Rand) [3]float64
}

func sizeOf(mean int, factor float64) int {
	return min(max(int(float64(mean)*factor), check.MinFrame), check.MaxFrame)
}

// vary draws a factor that is at most a share away from 1.
func vary(share float64, random *rand.Rand) float64 { return 1 + share*(2*random.Float64()-1) }

// plainScene is a steady load, and no model of a real encoder.
type plainScene struct{}

func (plainScene) next(keys uint32, random *rand.Rand) (factors [3]float64) {
	const keyframe, spread = 8, 0.2
	for layer := range factors {
		factors[layer] = vary(spread, random)
		if keys&(1<<layer) != 0 {
			factors[layer] *= keyframe
		}
	}
	return factors
}

// A browser's keyframe is rough, and the four frames after it sharpen the picture. The smaller the keyframe is, the larger
// they are. These are the two ends of what Chromium made of the sharpest film in testdata, for each layer.
var (
	roughKeyframe = [3][5]float64{{4.6, 2.1, 2.1, 1, 2.6}, {3.3, 5.2, 4.6, 0.6, 5.2}, {2.6, 5.6, 5.2, 0.6, 6.5}}
	fineKeyframe  = [3][5]float64{{8.9, 0.4, 0.4, 0.6, 1}, {7.3, 0.8, 0.5, 0.6, 1.2}, {5.1, 1.6, 1.3, 0.8, 2.1}}
	// temporalLayers make every fourth frame, counted from the keyframe, twice as large as the others.
	temporalLayers = [4]float64{1.6, 0.8, 0.8, 0.8}
)

// cameraScene follows a browser's VP8 encoder.
type cameraScene struct {
	sinceKeyframe [3]int
	fineness      [3]float64 // Of the last keyframe, from 0 to 1.
	// excess is how far each layer is ahead of its bitrate, in frames. The encoder makes up for it.
	excess [3]float64
}

func (s *cameraScene) next(keys uint32, random *rand.Rand) (factors [3]float64) {
	const spread, repaidOver, mostExcess = 0.3, 24, 16
	fineness := 0.0
	if keys != 0 {
		fineness = math.Pow(random.Float64(), 1.5)
	}
	motion := vary(spread, random)
	for layer := range factors {
		s.sinceKeyframe[layer]++
		if keys&(1<<layer) != 0 {
			s.sinceKeyframe[layer], s.fineness[layer] = 0, fineness
		}
		if n := s.sinceKeyframe[layer]; n < len(roughKeyframe[layer]) {
			factors[layer] = (1-s.fineness[layer])*roughKeyframe[layer][n] + s.fineness[layer]*fineKeyframe[layer][n]
		} else {
			factors[layer] = motion * temporalLayers[n%len(temporalLayers)] * (1 - s.excess[layer]/repaidOver)
		}
		s.excess[layer] = min(s.excess[layer]+factors[layer]-1, mostExcess)
	}
	return factors
}

const (
	// screenPeriod is Chromium's for a tab in which little moves.
	screenPeriod = time.Second
)

// pageTurn has the frames that Chromium sent for a new page of dense text at 1080p, every 8 s: the page, and then
// those that sharpened it. A keyframe was as large as a page.
var pageTurn = [8]float64{2.9, 0.01, 0.13, 0.6, 0.5, 0.5, 0.6, 0.5}

// screenScene is a shared document whose pages are turned.
type screenScene struct{ frame int }

func (s *screenScene) next(keys uint32, random *rand.Rand) [3]float64 {
	const spread = 0.2
	s.frame++
	if keys != 0 {
		s.frame = 0
	}
	return [3]float64{2: pageTurn[s.frame%len(pageTurn)] * vary(spread, random)}
}
