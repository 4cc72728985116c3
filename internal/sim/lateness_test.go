package sim

import (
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
		worker := share.Controls{Workers: map[string]check.Cores{"w1": nil}, Silences: map[int][]check.Span{0: c.silent}}
		for at, packets := time.Duration(0), uint64(0); at < 15*time.Second; at += 250 * time.Millisecond {
			worker.Traffic = append(worker.Traffic, share.Traffic{At: at, Packets: packets})
			packets += 1000
			if at >= c.doubledFrom {
				packets += 1000
			}
		}
		if got := (evidence{[]share.Controls{{}, worker}, c.faults}).lateness(0).Workers["w1"].Path; !slices.Equal(got, c.wants) {
			t.Errorf("%s: %v are excused, want %v", name, got, c.wants)
		}
	}
}
