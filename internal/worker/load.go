package worker

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/usage"
)

// loadMeter finds the resource that the worker is shortest of. The loops' share of
// their time is not enough: they may be more than the cores, and do not do all the work.
type loadMeter struct {
	cpu, bandwidth usage.Meter
}

func (m *loadMeter) read(now time.Time, load plane.Load) float32 {
	bits := func() float64 { return 8 * float64(max(load.SentBytes, load.ReceivedBytes)) }
	return max(load.Busy, m.cpu.Share(now, usage.CPUSeconds), m.bandwidth.Share(now, bits))
}
