package plane

import (
	"testing"
	"time"
)

func TestARoomOfTwoPartitionsIsOneRoomThatSuffers(t *testing.T) {
	var all tally
	all.add(20, 20, true)
	if all.add(20, 20, false); all != (tally{people: 40, measured: 40, rooms: 1}) {
		t.Errorf("it counts as %+v", all)
	}
}

func TestAWorkerIsImpairedOnlyIfMostOfSeveralRoomsSuffer(t *testing.T) {
	for name, c := range map[string]struct {
		rooms [][2]int // people who suffer, of those measured
		want  bool
	}{
		"most of most rooms":       {[][2]int{{4, 4}, {5, 6}, {3, 4}, {0, 4}}, true},
		"one large room":           {[][2]int{{200, 200}, {0, 4}, {1, 4}}, false},
		"two offices among others": {[][2]int{{8, 8}, {8, 8}, {0, 30}}, false},
		"a handful":                {[][2]int{{2, 2}, {2, 2}, {3, 3}}, false},
	} {
		var all tally
		for _, room := range c.rooms {
			all.add(room[0], room[1], true)
		}
		w, now := &Plane{}, time.Hour
		i := &w.impairment
		for end := now + impairmentPatience; now <= end; now += surveyInterval {
			if w.impaired(now) {
				t.Errorf("%s: impaired at once", name)
			}
			i.judge(all, now)
		}
		if i.judge(tally{}, now); w.impaired(now+time.Second) != c.want || w.impaired(now+impairmentMemory) {
			t.Errorf("%s: impaired is not %v, or lasts for good", name, c.want)
		}
	}
}
