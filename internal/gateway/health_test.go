package gateway

import (
	"testing"
	"time"
)

func TestAPauseNeitherBeginsNorEndsAnOverload(t *testing.T) {
	now := time.Now()
	w := &watch{g: new(gateway), keptUp: now}
	w.g.backlog = func() (int, time.Duration) { return 1000, overloadedAt }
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
