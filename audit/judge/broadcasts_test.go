package judge

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/audit/record"
)

func TestAPlayersSilencesAndRepeatsAreCaught(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		planned bool
		heard   []record.Heard
		want    []Check
	}{
		"short waits":     {false, []record.Heard{{At: second, Number: 1}, {At: 2 * second, Number: 2}}, nil},
		"in a drain":      {true, []record.Heard{{At: 2900 * time.Millisecond}}, []Check{Drain}},
		"nothing at all":  {false, nil, []Check{Recovery}},
		"nothing in time": {false, []record.Heard{{At: 2500 * time.Millisecond}}, []Check{Recovery}},
		"a frame twice":   {false, []record.Heard{{At: second, Number: 1}, {At: 2 * second, Number: 1}}, []Check{Media}},
	} {
		v := newVerdict(new(record.Record))
		v.checkListening(record.Listening{Span: span{To: 3 * second}, Planned: c.planned, Heard: c.heard})
		var got []Check
		for _, f := range v.Findings {
			got = append(got, f.Check)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: found %v, want %v", name, got, c.want)
		}
	}
}
