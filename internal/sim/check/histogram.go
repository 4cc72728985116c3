package check

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// precision is how many leading bits of a value in microseconds are kept, so a
// quantile is at most 0.4% too high.
const precision = 9

// Histogram counts durations in buckets that add up across processes.
type Histogram struct {
	// Counts are by each bucket's highest value, in microseconds.
	Counts map[uint64]uint64
	Max    time.Duration
}

// Distribution is a histogram as the report shows it, in milliseconds.
type Distribution struct {
	Count uint64  `json:"count"`
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
}

// Add counts one duration. A negative one counts as 0.
func (h *Histogram) Add(d time.Duration) { h.addRounded(d, precision) }

// addRounded keeps some leading bits of a duration.
func (h *Histogram) addRounded(d time.Duration, kept int) {
	if h.Counts == nil {
		h.Counts = map[uint64]uint64{}
	}
	micros := uint64(max(0, d.Microseconds()))
	h.Counts[micros|(1<<max(0, bits.Len64(micros)-kept)-1)]++
	h.Max = max(h.Max, d)
}

// Merge adds another histogram's counts.
func (h *Histogram) Merge(other Histogram) {
	if h.Counts == nil {
		h.Counts = map[uint64]uint64{}
	}
	for bucket, n := range other.Counts {
		h.Counts[bucket] += n
	}
	h.Max = max(h.Max, other.Max)
}

func (h Histogram) count() (n uint64) {
	for _, c := range h.Counts {
		n += c
	}
	return n
}

// atLeast counts the samples of a length or more.
func (h Histogram) atLeast(d time.Duration) (n uint64) {
	for bucket, c := range h.Counts {
		if time.Duration(bucket)*time.Microsecond >= d {
			n += c
		}
	}
	return n
}

// quantile is the least value that the share q of the samples do not exceed.
func (h Histogram) quantile(q float64) time.Duration {
	rank := uint64(math.Ceil(q * float64(h.count())))
	var below uint64
	for _, bucket := range slices.Sorted(maps.Keys(h.Counts)) {
		below += h.Counts[bucket]
		if below >= rank {
			return min(time.Duration(bucket)*time.Microsecond, h.Max)
		}
	}
	return 0
}

// Distribution sums the histogram up.
func (h Histogram) Distribution() Distribution {
	return Distribution{
		Count: h.count(),
		P50:   millis(h.quantile(0.5)),
		P90:   millis(h.quantile(0.9)),
		P99:   millis(h.quantile(0.99)),
		P999:  millis(h.quantile(0.999)),
		Max:   millis(h.Max),
	}
}

func millis(d time.Duration) float64 {
	return float64(d.Round(10*time.Microsecond).Microseconds()) / 1000
}
