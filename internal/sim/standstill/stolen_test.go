package standstill

import (
	"testing"
	"time"
)

func TestOnlyHeavyTheftThatCoversAMissExplainsIt(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		excess, unseen time.Duration
		want           bool
	}{{50 * ms, 300 * ms, true}, {50 * ms, 200 * ms, false}, {400 * ms, 300 * ms, false}, {0, 0, false}} {
		if theftExplains(c.excess, c.unseen, 2*time.Second) != c.want {
			t.Errorf("in 2 s, want %+v", c)
		}
	}
}
