package check_test

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
)

func TestARunIsVoidUnlessItsPlantedGapsAreFound(t *testing.T) {
	for name, c := range map[string]struct {
		packets   int
		late, gap time.Duration
		want      check.Plants
		exit      int
	}{
		"it is found":                 {12, 0, check.PlantedGap, check.Plants{Planted: 1, Found: 1}, 0},
		"the controls excuse it":      {12, 150 * ms, check.PlantedGap, check.Plants{Planted: 1}, 3},
		"no gap is measured":          {12, 0, 0, check.Plants{Planted: 1}, 3},
		"nobody had a steady stream":  {2, 0, 0, check.Plants{}, 3},
		"the servers add a long time": {12, 0, 1500 * ms, check.Plants{Planted: 1, Found: 1}, 1},
	} {
		s := newStage(t)
		s.scenario.Plant = true
		s.fault(scenario.Kill, scenario.Worker, "w9", time.Second)
		s.play(100 * ms)
		s.timeline.Late.Clients = check.Cores{s.ahead(0, c.late)}
		for range c.packets {
			s.people[bob].Withheld(s.now)
		}
		freeze(s, c.gap)
		s.play(15 * time.Second)
		if r := s.report(); r.Plants != c.want || r.ExitCode() != c.exit {
			t.Errorf("%s: %+v, and the exit code is %d: %s %v", name, r.Plants, r.ExitCode(), r.Void, r.Examples)
		}
	}
}
