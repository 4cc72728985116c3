package worker

import "testing"

func TestHeavyCapacityFollowsWhatIsScarcest(t *testing.T) {
	for _, c := range []struct {
		loops            int
		cores, bandwidth float64
		want             uint32
	}{{2, 32, 0, 300}, {8, 0.5, 0, 75}, {8, 8, 1e9, 250}, {1, 1, 1e6, 1}} {
		if got := heavyCapacity(c.loops, c.cores, c.bandwidth); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
