package worker

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/usage"
)

// Somebody who watches a page of HD video takes heavyBits a second, and a core forwards to heavyPerCore of them.
const heavyBits, heavyPerCore = 4e6, 150

// heavyCapacity is how many such people a worker could carry. A bandwidth of 0 is no limit.
func heavyCapacity(loops int, cores, bandwidth float64) uint32 {
	people := heavyPerCore * min(float64(loops), cores)
	if bandwidth > 0 {
		people = min(people, bandwidth/heavyBits)
	}
	return uint32(max(people, 1))
}

// loadMeter finds the resource that the worker is shortest of. The loops' share of
// their time is not enough: they may be more than the cores, and do not do all the work.
type loadMeter struct {
	cpu, bandwidth usage.Meter
}

func (m *loadMeter) read(now time.Time, load plane.Load) float32 {
	bits := func() float64 { return 8 * float64(max(load.SentBytes, load.ReceivedBytes)) }
	return max(load.Busy, m.cpu.Share(now, usage.CPUSeconds), m.bandwidth.Share(now, bits))
}
