package gateway

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/tick"
)

func TestAPauseNeitherBeginsNorEndsAnOverload(t *testing.T) {
	now := time.Now()
	w := &watch{g: new(gateway), keptUp: now}
	w.g.backlog = func() tick.Backlog { return tick.Backlog{Waiting: 1000, Longest: overloadedAt, General: overloadedAt} }
	measure := func(judging bool) bool {
		now = now.Add(overloadedAfter)
		w.measureBacklog(now, judging)
		return w.g.health.overloaded.Load()
	}
	if measure(false) {
		t.Error("a pause was taken for an overload")
	}
	if !measure(true) || !measure(false) {
		t.Error("a gateway that is too short of CPU to keep its own clock refuses nobody")
	}
}
