package refusedjoins

import (
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAFloodIsCountedWholeAndHidesNoOtherCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tally, series := New("test"), refused.WithLabelValues("test", "unauthenticated")
		before, logged := testutil.ToFloat64(series), 0
		for range 3 * logBurst {
			if tally.Add(signalpb.Error_CODE_UNAUTHENTICATED) {
				logged++
			}
		}
		if counted := testutil.ToFloat64(series) - before; counted != 3*logBurst || logged != logBurst {
			t.Errorf("%v were counted, and %d logged", counted, logged)
		}
		if !tally.Add(signalpb.Error_CODE_FULL) || !tally.Add(1000) {
			t.Error("another code is not logged")
		}
	})
}
