package health

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

func TestANewLeaderKnowsWhenItLastHeardAWorkerThatItHadForgotten(t *testing.T) {
	died := time.Unix(1e9, 0)
	o, now := NewObserver(died.Add(-time.Minute)), died
	o.Expect(now, slices.Values([]uint64{}))
	o.Tick(now)
	o.Heard(now, 1, &clusterpb.Heartbeat{})
	for ; now.Sub(died) < 2*ForgetAfter; now = now.Add(RestEvery) {
		o.Tick(now)
	}
	o.Expect(now, slices.Values([]uint64{1}))
	if view := o.Tick(now); len(view) != 1 || view[0].Silence < 2*ForgetAfter-time.Second {
		t.Errorf("it sees %+v", view)
	}
}
