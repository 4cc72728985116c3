package judge

import (
	"testing"

	"github.com/lanternwork/lantern/audit/record"
)

func TestAHoleIsExcusedOnlyIfAnothersWasFilledAfterItsStreamEnded(t *testing.T) {
	here := &room{}
	two := hole{room: here, epoch: 3, packets: 2}
	for name, c := range map[string]struct {
		filled hole
		at     moment
		broken bool
	}{
		"after its end":    {two, 500, false},
		"before its end":   {two, 300, true},
		"a smaller one":    {hole{room: here, epoch: 3, packets: 1}, 500, true},
		"in another drain": {hole{room: here, epoch: 4, packets: 2}, 500, true},
		"in another room":  {hole{room: &room{}, epoch: 3, packets: 2}, 500, true},
	} {
		judged := &trial{Verdict: newVerdict(&record.Record{})}
		judged.noteHole(openHole{hole: two, span: span{To: 350}})
		judged.noteFill(c.filled, c.at)
		judged.checkHoles()
		if judged.Broken() != c.broken {
			t.Errorf("%s: found %v", name, judged.Findings)
		}
	}
}
