package sim

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/internal/sim/share"
)

func TestWhichSilencesOfAPathAreTheNetworks(t *testing.T) {
	silence := func(second int) check.Span {
		from := time.Duration(second) * time.Second
		return check.Span{From: from, To: from + 300*time.Millisecond}
	}
	loss := check.Fault{Do: scenario.Lose, Hit: []string{"w1"}, At: 5 * time.Second, Until: 6 * time.Second}
	for name, c := range map[string]struct {
		doubledFrom   time.Duration
		silent, wants []check.Span
		faults        []check.Fault
	}{
		"steady traffic":               {check.Never, []check.Span{silence(5), silence(6)}, []check.Span{silence(5), silence(6)}, nil},
		"a surge comes first":          {4 * time.Second, []check.Span{silence(5)}, nil, nil},
		"a stall sets off a long jam":  {5 * time.Second, []check.Span{silence(5), silence(7), silence(9), silence(11)}, []check.Span{silence(5)}, nil},
		"the load had risen long ago":  {2 * time.Second, []check.Span{silence(9)}, []check.Span{silence(9)}, nil},
		"the scenario loses that host": {check.Never, []check.Span{silence(5), silence(9)}, []check.Span{silence(9)}, []check.Fault{loss}},
	} {
		worker := share.Controls{Workers: map[string]check.Cores{"w1": nil}, Silences: map[int][]check.Span{0: c.silent}, Traffic: traffic(c.doubledFrom)}
		if got := (evidence{[]share.Controls{{}, worker}, c.faults}).lateness(0, []int{1}).Workers["w1"].Path; !slices.Equal(got, c.wants) {
			t.Errorf("%s: %v are excused, want %v", name, got, c.wants)
		}
	}
}

func TestWhichDelaysOfAPathAreTheNetworks(t *testing.T) {
	const s, ms = time.Second, time.Millisecond
	up, down := check.Delays{{At: 5 * s, By: 100 * ms}, {At: 9 * s}}, check.Delays{{At: 7 * s, By: 300 * ms}, {At: 8 * s}, {At: 12 * s, By: s}}
	for name, c := range map[string]struct {
		doubledFrom time.Duration
		// These are at 6 s, 7.5 s and 13 s.
		want     [3]time.Duration
		unusable []check.Span
	}{
		"steady traffic":             {check.Never, [3]time.Duration{100 * ms, 400 * ms}, []check.Span{{From: 7 * s, To: 8 * s}}},
		"a surge comes first":        {4 * s, [3]time.Duration{}, nil},
		"a queue sets off the surge": {5 * s, [3]time.Duration{100 * ms}, nil},
	} {
		worker := share.Controls{Workers: map[string]check.Cores{"w1": nil}, Delays: map[int]check.Delays{0: up}, Traffic: traffic(c.doubledFrom)}
		late := (evidence{hosts: []share.Controls{{Delays: map[int]check.Delays{1: down}}, worker}}).lateness(0, []int{1}).Workers["w1"]
		got := [3]time.Duration{late.Delays.At(6 * s), late.Delays.At(7500 * ms), late.Delays.At(13 * s)}
		if got != c.want || !slices.Equal(late.Path, c.unusable) {
			t.Errorf("%s: the delays are %v, and %v count as silences", name, got, late.Path)
		}
	}
}

func traffic(doubledFrom time.Duration) (samples []share.Traffic) {
	for at, packets := time.Duration(0), uint64(0); at < 15*time.Second; at += 250 * time.Millisecond {
		samples = append(samples, share.Traffic{At: at, Packets: packets})
		packets += 1000
		if at >= doubledFrom {
			packets += 1000
		}
	}
	return samples
}

// BenchmarkLatenessOnNoisyHosts is what host 0 does for one host of clients, whose paths to 12 hosts of three workers are silent ten times a second.
func BenchmarkLatenessOnNoisyHosts(b *testing.B) {
	var stops []check.Span
	var delays check.Delays
	for at := time.Duration(0); at < 240*time.Second; at += 100 * time.Millisecond {
		stops = append(stops, check.Span{From: at, To: at + 25*time.Millisecond})
		delays = append(delays, check.Delay{At: at, By: 20 * time.Millisecond}, check.Delay{At: at + 30*time.Millisecond})
	}
	measured, hosts := evidence{hosts: []share.Controls{{}}}, []int{}
	for host := 1; host <= 12; host++ {
		own := share.Controls{Workers: map[string]check.Cores{}, Silences: map[int][]check.Span{0: stops}, Delays: map[int]check.Delays{0: delays}}
		for i := range 3 {
			own.Workers[fmt.Sprint("w", 3*host+i)] = check.Cores{stops, stops}
		}
		measured.hosts, hosts = append(measured.hosts, own), append(hosts, host)
	}
	var sent bytes.Buffer
	for b.Loop() {
		sent.Reset()
		if err := gob.NewEncoder(&sent).Encode(measured.lateness(0, hosts)); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(sent.Len())/1e6, "MB")
}
