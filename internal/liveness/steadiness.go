package liveness

import (
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/shirou/gopsutil/v4/cpu"

	"github.com/lanternwork/lantern/internal/health"
)

const (
	sampleEvery = 500 * time.Millisecond
	// A hypervisor stops a machine for 100 ms or more with no shorter stalls as a warning, but its
	// stolen time is one. A worker asks for stealFactor times what a core has lately lost in one
	// sample, up to the slow rules' wait. Observers on its own machine would stop with it, and
	// report nothing. Then only a single core's stall matters, and the factor is 1.
	stealFactor = 2
	// stolenInertia averages the stolen share over about 6 s. Most bursts are over before a drain would be.
	stolenInertia = 12
	// While a machine has under minIdle to spare, and for crowdedFor afterwards, the slow rules apply.
	minIdle    = 0.1
	crowdedFor = 2 * time.Second

	// A worker stutters if its stalls of felt or more, in stutterWindow, add up to
	// stutterLimit. The longest is left out, so that one stall is never enough.
	felt          = 60 * time.Millisecond
	stutterWindow = 2 * time.Second
	stutterLimit  = 180 * time.Millisecond

	// A neighbour that holds up a forwarding loop hardly delays the heartbeats, whose thread mostly sleeps.
	// So a worker also stutters if its loops were harmfulDelay late maxDelays times in delayWindow.
	harmfulDelay           = 150 * time.Millisecond
	maxDelays, delayWindow = 3, 5 * time.Minute
	// Fewer are reported for loneDelayMemory only, or they would hide another worker's stutter.
	loneDelayMemory = time.Minute
	// Delays within sameDelay of each other, or of a failure, have one cause.
	sameDelay = time.Second
)

var (
	stallSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "lantern_worker_standstill_seconds", Help: "Times for which the worker sent no UDP heartbeat, from 30 ms up.",
		Buckets: []float64{0.05, 0.07, 0.1, 0.15, 0.2, 0.3, 0.45, 1},
	})
	timeoutSeconds = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "lantern_worker_patience_seconds", Help: "How long a silence the worker asks to be excused. At 0.07 its failure is noticed soonest.",
	})
)

// Steadiness is how far a worker's machine can be counted on to run it.
type Steadiness struct {
	// Timeout is how long the worker may stand still without having failed.
	Timeout time.Duration
	// Longest is the longest that it, or one of its loops, lately has.
	Longest  time.Duration
	Stutters bool
	// Stolen is the share of the machine's time that a hypervisor takes.
	Stolen float32
}

// steadiness works that out from the gaps between the agent's ticks, and from the kernel's counters.
type steadiness struct {
	ticked time.Time
	// longest is the worker's longest stall, and steal the most that a core has lost in a sample.
	longest, steal health.RecentMax
	stalls, delays []stall
	// counted is when the last delay or failure ended.
	counted time.Time

	sampled, crowded time.Time
	last             cpu.TimesStat
	stolen           float64
}

type stall struct {
	ended  time.Time
	length time.Duration
}

func machineTimes() cpu.TimesStat {
	if times, err := cpu.Times(false); err == nil && len(times) > 0 {
		return times[0]
	}
	return cpu.TimesStat{}
}

// tick notes that the worker is running, and the longest delay of a loop that has ended since the last.
func (s *steadiness) tick(now time.Time, delay time.Duration, watchedFromAfar bool, machine func() cpu.TimesStat) Steadiness {
	if gap := now.Sub(s.ticked); !s.ticked.IsZero() && gap >= health.SuspectAfter {
		s.stalled(now, gap)
	}
	if delay >= harmfulDelay && now.Sub(s.counted) >= sameDelay {
		slog.Info("a forwarding loop was held up", "for", delay)
		s.delays, s.counted = append(s.delays, stall{now, delay}), now
	}
	s.ticked = now
	if now.Sub(s.sampled) >= sampleEvery {
		s.sample(now, machine())
	}
	steal := s.steal.At(now)
	if watchedFromAfar {
		steal *= stealFactor
	}
	timeout := max(health.QuickAfter, min(steal, health.FailAfter), min(health.StallFactor*s.longest.At(now), health.MaxTimeout))
	if now.Sub(s.crowded) < crowdedFor {
		timeout = max(timeout, health.FailAfter)
	}
	timeoutSeconds.Set(timeout.Seconds())
	_, longestDelay := recent(&s.delays, now, delayWindow)
	sum, longestStall := recent(&s.stalls, now, stutterWindow)
	stutters := sum-longestStall >= stutterLimit || len(s.delays) >= maxDelays
	if !stutters && now.Sub(s.counted) > loneDelayMemory {
		longestDelay = 0
	}
	return Steadiness{timeout, max(s.longest.At(now), longestDelay), stutters, float32(s.stolen)}
}

func (s *steadiness) stalled(now time.Time, length time.Duration) {
	stallSeconds.Observe(length.Seconds())
	if length < health.MaxTimeout { // A longer one was a failure, and excuses no other.
		s.longest.Note(now, length)
	} else {
		s.counted = now
	}
	if length >= felt {
		slog.Info("the worker stood still", "for", length)
		s.stalls = append(s.stalls, stall{now, length})
	}
}

// recent drops the stalls that ended before a window, and measures the rest.
func recent(stalls *[]stall, now time.Time, window time.Duration) (sum, longest time.Duration) {
	*stalls = slices.DeleteFunc(*stalls, func(x stall) bool { return now.Sub(x.ended) > window })
	for _, x := range *stalls {
		sum, longest = sum+x.length, max(longest, x.length)
	}
	return sum, longest
}

// sample takes the machine's counters. The first covers all the time since it started.
func (s *steadiness) sample(now time.Time, t cpu.TimesStat) {
	total := func(t cpu.TimesStat) float64 {
		return t.User + t.Nice + t.System + t.Idle + t.Iowait + t.Irq + t.Softirq + t.Steal
	}
	if elapsed := total(t) - total(s.last); elapsed > 0 {
		stolen := (t.Steal - s.last.Steal) / elapsed
		s.stolen += (stolen - s.stolen) / stolenInertia
		s.steal.Note(now, time.Duration(stolen*float64(sampleEvery)))
		if t.Idle+t.Iowait-s.last.Idle-s.last.Iowait < minIdle*elapsed {
			s.crowded = now
		}
	}
	s.sampled, s.last = now, t
}
