//go:build faults

package stock

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
)

// BenchmarkKill fails if any client's sound stops for more than 150 ms.
func BenchmarkKill(b *testing.B) {
	measure(b, (*cluster.Process).Kill, func(stream string, s span) bool {
		return !strings.HasSuffix(stream, sound("")) || s.longestGap <= 150*time.Millisecond
	})
}

// BenchmarkPause has no limit of its own, as most of its gap is the wait for the verdict.
func BenchmarkPause(b *testing.B) {
	measure(b, (*cluster.Process).Pause, func(string, span) bool { return true })
}

// BenchmarkDrain fails if any stream loses a packet.
func BenchmarkDrain(b *testing.B) {
	measure(b, (*cluster.Process).Drain, func(_ string, s span) bool { return s.lost == 0 })
}

// measure prints each stream's longest time without a frame around a fault of the room's owner.
func measure(b *testing.B, fault func(*cluster.Process) error, good func(stream string, s span) bool) {
	s, gaps := broadcast(b), map[string][]time.Duration{}
	s.flows("before the first fault", 3*settled)
	for b.Loop() {
		// A fault must not keep step with frames or keyframes.
		time.Sleep(max(time.Until(s.handedOff.Add(unrelated)), 0) + rand.N(time.Second/2))
		from := time.Now()
		owner := s.handOff(fault)
		s.flows("after the fault", 2*settled)
		for _, stream := range s.expected {
			span := s.since(stream, from)
			gaps[stream] = append(gaps[stream], span.longestGap)
			if !good(stream, span) {
				b.Errorf("%s stopped for %v, and lost %d packets", stream, span.longestGap, span.lost)
			}
		}
		_ = owner.Kill() // Only a paused one is still there.
		s.revive(owner)
		s.flows("once the worker is back", settled)
	}
	for _, stream := range s.expected {
		sorted := slices.Sorted(slices.Values(gaps[stream]))
		b.Logf("%-24s median %4d ms, worst %4d ms", stream, sorted[len(sorted)/2].Milliseconds(), slices.Max(sorted).Milliseconds())
	}
	b.ReportMetric(0, "ns/op")
}
