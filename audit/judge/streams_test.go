package judge

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/audit/record"
)

// The room is drained at 10 s, and the stream is silent from 9 s to 15 s.
func TestAHoleAtADrainIsExcusedOnlyIfTheWorkerWasHinderedMeanwhile(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		action  record.Action
		from    moment
		owners  []int
		excused bool
	}{
		"the successor is hindered in the silence": {record.Hinder, 14 * s, []int{0}, true},
		"it is hindered after the silence":         {record.Hinder, 16 * s, []int{0}, false},
		"it is paused in the silence":              {record.Pause, 14 * s, []int{0}, false},
		"another worker is hindered":               {record.Hinder, 14 * s, nil, false},
	} {
		fault := record.Fault{Span: span{From: c.from, To: c.from + s}, Action: c.action, Role: record.Worker, Node: "w2"}
		moved := &room{epochSpans: []epochSpan{
			{span: span{To: 10 * s}, epoch: 100},
			{span: span{From: 10 * s, To: 20 * s}, epoch: 101, cause: "drained", faults: c.owners},
		}}
		r := &receiver{trial: &trial{Verdict: newVerdict(&record.Record{Faults: []record.Fault{fault}})}, s: &session{room: moved}}
		if excused := r.failed(100, 101, span{From: 9 * s, To: 15 * s}); excused != c.excused {
			t.Errorf("%s: excused is %t", name, excused)
		}
	}
}
