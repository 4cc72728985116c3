package standstill

import (
	"testing"
	"time"
)

func TestAQueueIsMeasuredWithNoCommonClock(t *testing.T) {
	const ms = time.Millisecond
	var q queue
	now := time.Hour
	// The receiver's clock runs 200 ppm fast, and the path itself takes 30 ms.
	probe := func(process uint64, began, queued, lasts time.Duration) time.Duration {
		for end := now + lasts; now < end; now += probeEvery {
			q.observe(process, now-began, now+now/5000+30*ms+queued)
		}
		return q.delay
	}
	for _, step := range []struct {
		what                      string
		process                   uint64
		began, queued, lasts, got time.Duration
	}{
		{"ten quiet minutes", 1, 0, 0, 10 * time.Minute, 0},
		{"a short queue", 1, 0, 19 * ms, time.Second, 0},
		{"a long one", 1, 0, 310 * ms, 10 * time.Second, 300 * ms},
		{"its end", 1, 0, 0, probeEvery, 0},
		{"the sender's restart", 2, time.Hour, 0, probeEvery, 0},
	} {
		if got := probe(step.process, step.began, step.queued, step.lasts); got != step.got {
			t.Errorf("after %s the delay is %v, want %v", step.what, got, step.got)
		}
	}
}
