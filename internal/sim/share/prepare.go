package share

import (
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
)

// traceAhead leaves time to find out who dialled each link, before some are cut.
const traceAhead = 2 * time.Second

// cpuSample is the CPU time of this host's processes at one moment.
type cpuSample struct {
	at  time.Time
	cpu map[*cluster.Process]time.Duration
}

// prepareFaults plans what must be done a little ahead of some faults.
func (s *Share) prepareFaults() {
	at := func(moment time.Duration, prepare func()) {
		go func() {
			if Sleep(s.playing, moment-s.now()) {
				prepare()
			}
		}()
	}
	for i, fault := range s.cfg.Scenario.Faults {
		if fault.CutsLinks() {
			at(fault.At-traceAhead, func() { _ = s.cluster.TraceLinks() }) // The isolation itself would fail likewise.
		} else if fault.Do == scenario.Throttle {
			at(fault.At-check.Baseline, func() { s.sampleCPU(i) })
		}
	}
}

func (s *Share) sampleCPU(fault int) {
	sample := cpuSample{time.Now(), map[*cluster.Process]time.Duration{}}
	for _, p := range s.cluster.Local() {
		usage, _ := p.Usage() // One that is exiting still has the time of its earlier runs.
		sample.cpu[p] = usage.CPU
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cpuBefore[fault] = sample
}

// coresUsed returns how many cores a process has kept busy in the time before a throttle.
func (s *Share) coresUsed(fault int, p *cluster.Process) float64 {
	s.mu.Lock()
	before := s.cpuBefore[fault]
	s.mu.Unlock()
	usage, _ := p.Usage() // The throttle finds that it has exited.
	return float64(usage.CPU-before.cpu[p]) / float64(time.Since(before.at))
}
