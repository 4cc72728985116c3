package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Bug 4113. Rooms are claimed for workers that are about to die, and so meet one death after another.
func TestTheLossOfManyWorkersAtOnceQuarantinesNoRoom(t *testing.T) {
	for _, c := range []struct {
		lost, rooms int
		spread      time.Duration
	}{
		{30, 60, 300 * time.Millisecond},
		{30, 1000, 300 * time.Millisecond},
		{30, 200, 2 * time.Second},
		{9, 18, 100 * time.Millisecond},
	} {
		f := newFleet(t, c.lost)
		f.populate(c.rooms, 3)
		f.run(2 * clearAfter)
		for _, m := range f.members {
			f.kill(m)
			f.run(max(c.spread/time.Duration(c.lost), TickEvery))
		}
		f.run(time.Second)
		if len(f.alerts) > 0 {
			t.Errorf("%+v: %d innocent rooms were quarantined", c, len(f.alerts))
		}
	}
}

// Each of them sees deaths that it cannot have caused, as in a mass loss.
func TestSeveralRoomsThatKillTheirOwnersAreAllQuarantined(t *testing.T) {
	for _, count := range []int{2, 5} {
		f := newFleet(t, 30)
		f.populate(600, 5)
		var guilty []string
		for i := range count {
			guilty = append(guilty, fmt.Sprint("room-", i))
		}
		deaths := 0
		for began := f.time; f.time.Sub(began) < time.Minute; f.run(100 * time.Millisecond) {
			for _, name := range guilty {
				if owner := f.owners[name]; !owner.dead {
					deaths++
					f.kill(owner)
					f.add()
				}
			}
		}
		t.Logf("%d rooms: %d deaths in a minute", count, deaths)
		slices.Sort(f.alerts)
		if !slices.Equal(f.alerts, guilty) || deaths > 12*count {
			t.Errorf("quarantined %v after %d deaths", f.alerts, deaths)
		}
	}
}
