package health

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

func TestObserverMissesAnOwnerThatItNeverHeard(t *testing.T) {
	now := time.Unix(0, 0)
	w := NewObserver(now)
	w.Expect(now, slices.Values([]uint64{9}))
	for len(Lost(w.Tick(now))) == 0 {
		now = now.Add(10 * time.Millisecond)
	}
	if took := now.Sub(time.Unix(0, 0)); took != dialGrace+FailAfter {
		t.Errorf("it took %v", took)
	}
}

func TestAnOwnerThatNeverDialsIsSilentWhileTheRoomsLoadButNotWhileTheObserverStalls(t *testing.T) {
	for tick, lost := range map[time.Duration]bool{RestEvery: true, 2 * time.Second: false} {
		now := time.Unix(1e9, 0)
		w := NewObserver(now)
		for range 2 * time.Second / tick {
			now = now.Add(tick)
			w.Tick(now)
		}
		w.Expect(now, slices.Values([]uint64{9}))
		if view := w.Tick(now); view[0].Lost() != lost {
			t.Errorf("with a tick every %v, its silence is %v", tick, view[0].Silence)
		}
		for range FailAfter / RestEvery {
			now = now.Add(RestEvery)
			w.Tick(now)
		}
		if len(Lost(w.Tick(now))) == 0 {
			t.Errorf("with a tick every %v, it is still not lost %v after the load", tick, FailAfter)
		}
	}
}

func TestAnObserverThatIsAlwaysLateStillLosesASilentWorker(t *testing.T) {
	for _, late := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond} {
		began := time.Unix(1e9, 0)
		now, w := began, NewObserver(began)
		w.Heard(now, 1, &clusterpb.Heartbeat{})
		var lost []uint64
		for len(lost) == 0 && now.Sub(began) < time.Second {
			w.Heard(now, 2, &clusterpb.Heartbeat{})
			now = now.Add(RestEvery + late)
			lost = Lost(w.Tick(now))
		}
		if !slices.Equal(lost, []uint64{1}) {
			t.Errorf("with each tick %v late, it has lost %v after %v", late, lost, now.Sub(began))
		}
	}
}
