package load

import (
	"math"
	"testing"
	"time"
)

func TestTimersFireOnceAndInOrder(t *testing.T) {
	var fired string
	ts := timers{now: func() time.Duration { return time.Hour }}
	set := func(name string, wait time.Duration) *timer { return ts.after(wait, func() { fired += name }) }
	set("c", 3*ms)
	set("stopped", 2*ms).Stop()
	set("a", math.MaxInt64).Reset(-ms)
	set("later", ms).Reset(5 * ms)
	set("never", math.MaxInt64)
	set("b", 2*ms)
	for range 2 {
		for _, f := range ts.appendDue(nil, time.Hour+4*ms) {
			f()
		}
	}
	if fired != "abc" {
		t.Errorf("these fired: %s", fired)
	}
}
