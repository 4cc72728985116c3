package judge

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/audit/record"
)

func TestOnlyALossOfEveryGatewayExcusesAWait(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		dead    int
		wait    span
		excused bool
	}{{3, span{From: 9 * s, To: 20 * s}, true}, {2, span{From: 9 * s, To: 20 * s}, false}, {3, span{From: 9 * s, To: 22 * s}, false}, {3, span{From: s, To: 9 * s}, false}} {
		killed := record.Fault{Span: span{From: 10 * s, To: 17 * s}, Struck: 10 * s, Action: record.Kill, Role: record.Gateway}
		if newVerdict(&record.Record{Faults: slices.Repeat([]record.Fault{killed}, c.dead)}).awaitedGateways(c.wait) != c.excused {
			t.Errorf("want %+v", c)
		}
	}
}

func TestARecoveryThatNeedsAGatewayCountsFromTheFirstOnesReturn(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		dead int
		gap  gap
		want moment
	}{
		"she has no standby":    {3, gap{}, 17 * s},
		"she has one":           {3, gap{paired: true}, 0},
		"she has only now keys": {3, gap{paired: true, keyed: 11 * s}, 17 * s},
		"a gateway runs":        {2, gap{}, 0},
	} {
		killed := record.Fault{Span: span{From: 10 * s, To: 17 * s}, Struck: 10 * s, Action: record.Kill, Role: record.Gateway}
		if got := newVerdict(&record.Record{Faults: slices.Repeat([]record.Fault{killed}, c.dead)}).signallingBack(c.gap, 12*s); got != c.want {
			t.Errorf("if %s, it counts from %v", name, got)
		}
	}
}
