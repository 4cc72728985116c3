package plane

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
)

func TestARoomOfTwoPartitionsIsOneRoomThatSuffers(t *testing.T) {
	var all tally
	all.add(20, 20, true)
	all.add(20, 20, false)
	if all != (tally{people: 40, measured: 40, rooms: 1, measuredRooms: 1}) {
		t.Errorf("it counts as %+v", all)
	}
}

func TestAWorkerIsImpairedOnlyIfMostOfItsRoomsSuffer(t *testing.T) {
	for name, c := range map[string]struct {
		rooms [][2]int // people who suffer, of those measured
		want  bool
	}{
		"most of most rooms":             {[][2]int{{4, 4}, {5, 6}, {3, 4}, {0, 4}}, true},
		"one large room":                 {[][2]int{{200, 200}, {0, 4}, {1, 4}}, false},
		"two offices among others":       {[][2]int{{8, 8}, {8, 8}, {0, 30}}, false},
		"one large office":               {[][2]int{{100, 100}, {4, 4}, {0, 4}, {0, 5}, {0, 4}}, false},
		"a lone room":                    {[][2]int{{30, 40}}, true},
		"a lone room beside silent ones": {[][2]int{{30, 40}, {0, 0}}, true},
		"a few of a lone room":           {[][2]int{{12, 40}}, false},
		"a handful":                      {[][2]int{{2, 2}, {2, 2}, {3, 3}}, false},
	} {
		var all tally
		for _, room := range c.rooms {
			all.add(room[0], room[1], true)
		}
		w, now := &Plane{}, time.Hour
		i := &w.impairment
		for end := now + impairmentTimeout; now <= end; now += surveyInterval {
			if w.impaired(now) {
				t.Errorf("%s: impaired at once", name)
			}
			i.judge(all, now)
		}
		i.judge(tally{}, now)
		if w.impaired(now+time.Second) != c.want || w.impaired(now+impairmentMemory) {
			t.Errorf("%s: impaired is not %v, or lasts for good", name, c.want)
		}
	}
}

// These counts are from a run on real processes, in which a link outside the machine dropped at the tail of its queue.
func TestAFullLinkThatAlwaysDropsTheSameVoicesImpairsItsWorker(t *testing.T) {
	knownbug.Expect(t, "the worker is not impaired")
	var all tally
	for _, suffering := range []int{2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 0} {
		all.add(suffering, 2, true)
	}
	w, now := &Plane{}, time.Hour
	for end := now + impairmentMemory; now < end; now += surveyInterval {
		w.impairment.judge(all, now)
	}
	if !w.impaired(now) {
		t.Errorf("the worker is not impaired, though %d of its %d people have long suffered", all.people, all.measured)
	}
}

func TestEveryRoomKeepsToItsLowestLayersOnlyIfTheLinkIsKnownToBeFull(t *testing.T) {
	for name, c := range map[string]struct {
		suffering int
		drops     float64
		layers    uint32
	}{"a full link": {8, 1, 1}, "their own links": {8, 0, 3}, "another program's drops": {1, 1, 3}} {
		s, dropped := newSlowLoop(), 100.0
		s.plane.impairment.queueDrops = func() float64 { dropped += c.drops; return dropped }
		all := s.open(3, 7, 1, false)
		s.run(time.Second)
		var partitions []*partition
		for _, m := range all {
			part := m.placements[0].partition
			part.gauge.last.suffering, part.gauge.last.measured, partitions = c.suffering, 8, append(partitions, part)
		}
		s.plane.impairment.survey(partitions, s.now+surveyInterval)
		s.plane.impairment.survey(partitions, s.now+2*surveyInterval)
		s.run(2 * time.Second)
		if all[0].Layers() != c.layers {
			t.Errorf("with %s, publishers are asked for %d layers", name, all[0].Layers())
		}
		expect(t, name, all, 0.99, 0.99, 0.99)
		s.run(impairmentMemory)
		if all[0].Layers() != 3 {
			t.Errorf("after %s, publishers are asked for %d layers", name, all[0].Layers())
		}
	}
}

func TestALinkThatStaysTooSmallIsTriedEverMoreSeldom(t *testing.T) {
	var dropped float64
	var tries []time.Duration
	i := impairment{queueDrops: func() float64 { dropped++; return dropped }}
	for now := time.Second; now < 4*time.Minute; now += time.Second {
		if i.steps(now) == 0 {
			tries = append(tries, now/time.Second)
		}
		i.checkLink(now)
	}
	if want := []time.Duration{1, 11, 31, 71, 151, 231}; !slices.Equal(tries, want) {
		t.Errorf("it was tried at %d s, want %d", tries, want)
	}
}

// Bug 4760.
func TestAWorkerSaysEarlyThatItsClientsSufferAndLateThatItIsChoked(t *testing.T) {
	for name, c := range map[string]struct {
		people            int32
		lasts             time.Duration
		suffering, choked bool
	}{
		"a third":             {33, time.Minute, false, false},
		"most, after a burst": {60, 2200 * time.Millisecond, true, false},
		"most, for seconds":   {60, 3 * time.Second, true, true},
	} {
		all := tally{people: c.people, measured: 100, rooms: c.people / 5, measuredRooms: 20}
		i, now := new(impairment), time.Hour
		for end := now + c.lasts; now < end; now += surveyInterval {
			i.judge(all, now)
			i.noteSuffering(all, now)
		}
		if suffering, choked := now < i.sufferingUntil.get(), now < i.chokedUntil.get(); suffering != c.suffering || choked != c.choked {
			t.Errorf("%s: suffering is %v, and choked %v", name, suffering, choked)
		}
	}
}
