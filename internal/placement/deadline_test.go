package placement

import (
	"testing"
	"time"
)

func TestADrainMeetsItsWorkersDeadline(t *testing.T) {
	for name, c := range map[string]struct {
		deadline, least, most time.Duration
		stopping              int
		upgrade               bool
	}{
		"none":                     {0, 2500 * time.Millisecond, 5 * time.Second, 1, false},
		"one that is far off":      {30 * time.Second, 2500 * time.Millisecond, 5 * time.Second, 1, false},
		"2 s":                      {2 * time.Second, 500 * time.Millisecond, 2*time.Second - lastMoment, 1, false},
		"2 s, for half the fleet":  {2 * time.Second, 500 * time.Millisecond, 2*time.Second - lastMoment, 4, false},
		"2 s, with a young worker": {2 * time.Second, 500 * time.Millisecond, 2*time.Second - lastMoment, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 8)
			f.populate(8*500, 2)
			f.run(30 * time.Second)
			if c.upgrade {
				f.add()
				f.run(warmUp)
			}
			for _, m := range f.members[:c.stopping] {
				m.stopping = true
				if c.deadline > 0 {
					m.killedAt = f.time.Add(c.deadline)
				}
			}
			f.expectWithin(f.emptied(f.members[:c.stopping]...), c.least, c.most)
		})
	}
}

func TestADeadlineIsMetThoughAZoneIsLost(t *testing.T) {
	const deadline = 4 * time.Second
	f := laidOut(t, 9, 1, 3)
	f.populate(900, 13)
	leaving := f.members[8]
	leaving.stopping, leaving.killedAt = true, f.time.Add(deadline)
	for _, m := range f.members[:3] {
		f.kill(m)
	}
	f.expectWithin(f.emptied(leaving), settleTime, deadline-lastMoment)
}

func TestRoomsSpreadOutAfterAllWorkersHaveRestarted(t *testing.T) {
	f := newFleet(t, 4)
	f.populate(90, 2)
	f.run(10 * time.Second)
	for _, m := range f.members {
		f.kill(m)
	}
	f.run(5 * time.Second)
	var back []*member
	for range 4 {
		back = append(back, f.add())
		f.run(8 * time.Second)
	}
	f.run(time.Minute)
	for i, m := range back {
		if rooms := f.roomsOn(m); rooms < 18 || rooms > 27 {
			t.Errorf("worker %d to return has %d of 90 rooms", i+1, rooms)
		}
	}
	f.moves = nil
	f.run(time.Minute)
	if len(f.moves) > 0 {
		t.Errorf("%d rooms still move", len(f.moves))
	}
}
